package llama

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

var (
	faultModel      = flag.String("model", llamatest.RandomModel, "model of the fault tests")
	exactFaultCount = flag.Int("faults", 100, "number of faults in TestRandomFaultsChangeNoByte")
	faultSeed       = flag.Uint64("seed", 1, "seed of the faults")
)

const (
	faultNodeCount = 4
	clientCount    = 12
	maxPause       = 3 * time.Second
)

var faults = []struct {
	name   string
	inject func(c *testCluster, node *cluster.Member, duration time.Duration)
}{
	{"kill node", func(c *testCluster, node *cluster.Member, _ time.Duration) { c.restartNode(node) }},
	{"drain node", func(c *testCluster, node *cluster.Member, _ time.Duration) { c.drainAndRestartNode(node) }},
	{"freeze node", func(c *testCluster, node *cluster.Member, duration time.Duration) {
		mustSucceed(c.t, c.Signal(node, syscall.SIGSTOP))
		time.Sleep(duration)
		mustSucceed(c.t, c.Signal(node, syscall.SIGCONT))
	}},
	{"kill engine", func(c *testCluster, node *cluster.Member, _ time.Duration) { c.signalEngine(node, syscall.SIGKILL) }},
	{"freeze engine", func(c *testCluster, node *cluster.Member, _ time.Duration) { c.signalEngine(node, syscall.SIGSTOP) }},
}

// signalEngine returns when the node has replaced the engine process.
func (c *testCluster) signalEngine(node *cluster.Member, signal syscall.Signal) {
	var pid int
	waitUntil(c.t, node.Name+" has an engine", func() bool {
		pid = c.getEnginePID(node)
		return pid > 0
	})
	mustSucceed(c.t, syscall.Kill(pid, signal))
	waitUntil(c.t, node.Name+" has a new engine", func() bool { return !slices.Contains([]int{0, pid}, c.getEnginePID(node)) })
}

// load runs numbered conversations from clientCount clients.
type load struct {
	clients errgroup.Group
	// endNumber is the first number that no client starts.
	nextNumber, endNumber atomic.Int64
	mutex                 sync.Mutex
	answers               map[int][]*answer
}

func startLoad(c *testCluster, endNumber int) *load {
	l := &load{answers: map[int][]*answer{}}
	l.endNumber.Store(int64(endNumber))
	for range clientCount {
		l.clients.Go(func() error {
			for number := l.nextNumber.Add(1) - 1; number < l.endNumber.Load(); number = l.nextNumber.Add(1) - 1 {
				answers, err := runConversation(c.t.Context(), c.url, *faultModel, int(number))
				if err != nil {
					l.endNumber.Store(0)
					return err
				}
				l.mutex.Lock()
				l.answers[int(number)] = answers
				l.mutex.Unlock()
			}
			return nil
		})
	}
	return l
}

// countChangedTurns runs conversations through faultCount faults, and again on a new
// cluster without any. It fails the test if a stream breaks or pauses too long.
func countChangedTurns(t *testing.T, faultCount int, nodeArguments ...string) int {
	nodeArguments = append(nodeArguments, "--llama-threads=1", "--llama-context=4096")
	c := startCluster(t, repeatModel(t, *faultModel, faultNodeCount), nodeArguments...)
	actual := startLoad(c, 1<<30)
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	for index := 0; index < faultCount && actual.endNumber.Load() > 0; index++ {
		time.Sleep(time.Duration(100+random.IntN(200)) * time.Millisecond)
		c.waitForProtection()
		fault := faults[random.IntN(len(faults))]
		node := c.Nodes[random.IntN(len(c.Nodes))]
		t.Logf("%s: fault %d: %s %s", time.Now().Format(time.StampMilli), index, fault.name, node.Name)
		fault.inject(c, node, time.Duration(100+random.IntN(900))*time.Millisecond)
	}
	endNumber := actual.nextNumber.Load()
	actual.endNumber.Store(endNumber)
	mustSucceed(t, actual.clients.Wait())
	c.Stop()

	expected := startLoad(startCluster(t, repeatModel(t, *faultModel, faultNodeCount), append(nodeArguments, "--token-rate=0")...), int(endNumber))
	mustSucceed(t, expected.clients.Wait())
	var changedCount, eventCount int
	var longestPause time.Duration
	for number, answers := range expected.answers {
		for turn, result := range actual.answers[number] {
			if difference := cmp.Diff(answers[turn].record, result.record); difference != "" {
				t.Logf("conversation %d, turn %d (-expected +actual):\n%.600s", number, turn, difference)
				changedCount++
			}
			eventCount += len(result.record)
			longestPause = slices.Max(append(result.listGaps(), longestPause))
		}
	}
	t.Logf("%d faults changed %d of %d turns with %d events; the longest pause was %v", faultCount, changedCount, turnCount*endNumber, eventCount, longestPause)
	if longestPause > maxPause {
		t.Errorf("a stream paused for %v, expected at most %v", longestPause, maxPause)
	}
	return changedCount
}

func TestRandomFaultsChangeNoByte(t *testing.T) {
	t.Parallel()
	if changedCount := countChangedTurns(t, *exactFaultCount); changedCount > 0 {
		t.Errorf("%d turns differ from those without faults", changedCount)
	}
}

// This shows that the comparison above can fail, and that inexact streams still survive.
func TestDefaultKernelsChangeBytes(t *testing.T) {
	t.Parallel()
	if countChangedTurns(t, 10, "--llama-inexact") == 0 {
		t.Error("no turn differs with llama.cpp's default settings")
	}
}

// The engine closes a sequence for which it has no slot, and the node logs that.
func TestAdmissionKeepsSlotsForATakeover(t *testing.T) {
	t.Parallel()
	const slotCount, nodeCount = 4, 3
	c := startCluster(t, repeatModel(t, llamatest.RandomModel, nodeCount), "--llama-threads=1", fmt.Sprint("--llama-slots=", slotCount))
	var clients errgroup.Group
	var kill sync.Once
	for index := range 2 * slotCount * nodeCount {
		clients.Go(func() error {
			result, err := readAnswer(t.Context(), c.url+"/v1/sessions", newLongRequest(llamatest.RandomModel, index+1, 40), func(partial *answer) {
				if len(partial.record) == 10 {
					kill.Do(func() { _ = c.Signal(c.Nodes[0], syscall.SIGKILL) })
				}
			})
			if err == nil && len(result.tokens) != 40 {
				return fmt.Errorf("a stream ended after %d of 40 tokens", len(result.tokens))
			}
			return err
		})
	}
	mustSucceed(t, clients.Wait())
	if c.IsRunning(c.Nodes[0]) {
		t.Error("no node was killed")
	}
	for _, node := range c.Nodes {
		log, err := os.ReadFile(node.LogPath)
		mustSucceed(t, err)
		if bytes.Contains(log, []byte("slots are in use")) {
			t.Errorf("%s started more sequences than it has slots", node.Name)
		}
	}
}
