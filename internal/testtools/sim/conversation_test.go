package sim

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestLateBlockOfReplacedAnswer delays the blocks of an answer until the next turn has replaced
// its tokens by those of its text. The buddy then takes over.
func TestLateBlockOfReplacedAnswer(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 0)
	w.config.LinkGbps, w.unreliableShare, w.workload.isStopped = 10, 0, false
	result := w.execute(func() {
		w.startCluster()
		w.newConversation(workload.Session{Turns: []workload.Turn{{MaxTokens: 64}, {HistoryLength: 1, MaxTokens: 400}}}, fake.RandomModel).startTurn()
		f := &fault{world: w, duration: 400 * time.Millisecond}
		w.faults.count++
		f.addNetworkFault(networkFault{isStalled: true, matches: func(_, _ *wire.Member, kind channel) bool { return kind == blockChannel }})
		w.runFor(time.Second)
		w.processes[w.workload.calls[0].history.record.Owner].terminate(false)
		w.waitUntil("call hangs", w.findOpenCall)
	})
	if result.Violation != nil || w.counts["turns continued"] != 1 || w.counts["event resumed "] != 1 {
		t.Errorf("expected one continued turn that resumes: violation %v, %v", result.Violation, w.counts)
	}
}
