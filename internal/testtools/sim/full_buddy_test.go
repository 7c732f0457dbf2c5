package sim

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestFullBuddyRefusesCreateWithoutItsLog sends a burst of creates, for which owners select buddies by an outdated wire.Load.
func TestFullBuddyRefusesCreateWithoutItsLog(t *testing.T) {
	t.Parallel()
	w := newSlowLinkWorld(0, 10)
	w.nodeCount, w.rackCount, w.config.MaxStreams, w.allowsRefusals, w.isScripted = 2, 2, 8, true, true
	var trace strings.Builder
	w.trace = &trace
	w.networkDelay, w.minPadding = 20*time.Millisecond, 2000
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.runFor(time.Second)
		for index := range 40 {
			w.startCallAt(w.gateways[index%len(w.gateways)], wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 200})
			w.runFor(5 * time.Millisecond)
		}
		w.runFor(2 * time.Second)
	})
	for _, refusal := range regexp.MustCompile(`PrepareReply\{(UID:\d+) .*Resource:slots`).FindAllStringSubmatch(trace.String(), -1) {
		if !strings.Contains(trace.String(), "Fetch{"+refusal[1]) {
			return
		}
	}
	t.Error("no buddy has refused a create for lack of slots before it fetched the log")
}
