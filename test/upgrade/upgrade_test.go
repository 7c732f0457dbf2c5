// Package upgrade_test rolls a loaded cluster of real processes from the last release to
// this checkout and back. ".ci/run upgrade" builds that release and runs it.
package upgrade_test

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/operations/cli"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// clientCount is the number of active clients of each kind.
const clientCount = 8

// The session API and the compatible APIs have a tenant each.
const (
	sessionsKey    = "sessions-0123456789abcdef"
	completionsKey = "completions-0123456789abcdef"
	keyFile        = sessionsKey + " sessions streams=10000\n" + completionsKey + " completions context-bytes=10GiB\n"
)

var releasePath = flag.String("release", "", "absolute path of the last release's tandem executable")

// TestMain lets the test binary stand in for tandem when it is started as a member.
func TestMain(m *testing.M) {
	if len(os.Args) == 1 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
	} else if cli.NewCommand().Execute() != nil {
		os.Exit(1)
	}
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type turnRunner interface {
	runTurn(ctx context.Context) error
}

// rollout is a cluster and its clients.
type rollout struct {
	*cluster.Cluster
	t *testing.T
	// currentPath is the executable of this checkout.
	currentPath string
	gatewayURLs []string
	client      *client.Client
	chats       []*chatClient
	// idleClients are divided into groups, each of which has a turn only once in a while.
	idleClients [][]turnRunner
}

// startRelease starts six nodes without a store, in one cell.
func startRelease(t *testing.T) *rollout { return startConfiguredRelease(t, func(*cluster.Options) {}) }

// addStoreAndCell makes idle sessions leave their nodes during the rollout, so both releases restore them.
func addStoreAndCell(options *cluster.Options) {
	storeFlags := []string{"--store=" + filepath.Join(options.Directory, "store"), "--resident-timeout=5s"}
	options.NodeArguments, options.GatewayArguments = append(options.NodeArguments, storeFlags...), append(options.GatewayArguments, storeFlags...)
	options.CellCount, options.NodeCount, options.RackCount = 2, 8, 4
}

func startConfiguredRelease(t *testing.T, configureCluster func(*cluster.Options)) *rollout {
	if *releasePath == "" {
		t.Skip("needs -release")
	}
	currentPath, err := os.Executable()
	checkError(t, err)
	directory, err := os.MkdirTemp("", "tandem-upgrade-")
	checkError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the members' logs are in", directory)
		} else {
			os.RemoveAll(directory)
		}
	})
	keysPath := filepath.Join(directory, "keys")
	checkError(t, os.WriteFile(keysPath, []byte(keyFile), 0o600))
	options := cluster.Options{
		Executable: *releasePath, Directory: directory, NodeCount: 6, RackCount: 3, GatewayCount: 2, CoordinatorCount: 3,
		NodeMemoryBytes: 256 << 20, NodeArguments: []string{fmt.Sprint("--block-size=", blockSize), "--instant-prompts"},
		GatewayArguments: []string{"--api-keys=" + keysPath},
	}
	configureCluster(&options)
	local, err := cluster.Start(t.Context(), options)
	checkError(t, err)
	t.Cleanup(local.Stop)
	r := &rollout{Cluster: local, t: t, currentPath: currentPath, gatewayURLs: []string{local.Gateways[0].URL, local.Gateways[1].URL}}
	r.client, err = client.New(client.Config{Gateways: r.gatewayURLs, APIKey: sessionsKey})
	checkError(t, err)
	return r
}

// startLoad runs turns without interruption until the test ends, or stop is called.
func (r *rollout) startLoad() (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(r.t.Context())
	stop = func() { cancel(); group.Wait() }
	r.t.Cleanup(stop)
	repeatTurns := func(runner turnRunner) {
		for ctx.Err() == nil {
			if err := runner.runTurn(context.Background()); err != nil {
				r.t.Errorf("%s: %v", time.Now().Format(time.StampMilli), err)
				return
			}
		}
	}
	for index := range clientCount {
		chat := &chatClient{balancer: balancer{gateways: r.gatewayURLs}, messages: []engine.Message{{Role: engine.RoleUser, Text: fmt.Sprint(sharedPrompt, index)}}}
		r.chats = append(r.chats, chat)
		group.Go(func() { repeatTurns(chat) })
		group.Go(func() { repeatTurns(&sessionClient{client: r.client, maxTokens: 20 * (1 + index)}) })
	}
	return stop
}

func (r *rollout) runTurns(runners []turnRunner) {
	var group sync.WaitGroup
	for _, runner := range runners {
		group.Go(func() {
			if err := runner.runTurn(r.t.Context()); err != nil {
				r.t.Error(err)
			}
		})
	}
	group.Wait()
	if r.t.Failed() {
		r.t.FailNow()
	}
}

// advanceIdleClients adds a group, and continues an earlier one. So some idle sessions go
// through one restart without a request, and others through many.
func (r *rollout) advanceIdleClients() {
	var added []turnRunner
	for index := range clientCount {
		added = append(added, &sessionClient{client: r.client, maxTokens: 2}, &responseClient{balancer: balancer{r.gatewayURLs, index}})
	}
	var continued []turnRunner
	if count := len(r.idleClients); count%2 == 1 {
		continued = r.idleClients[count/2]
	}
	r.runTurns(slices.Concat(added, continued))
	r.idleClients = append(r.idleClients, added)
}

// continueIdleClients verifies every idle session with another turn.
func (r *rollout) continueIdleClients() {
	for groups := range slices.Chunk(r.idleClients, 4) {
		r.runTurns(slices.Concat(groups...))
	}
}

func (r *rollout) logStep(member *cluster.Member, signal syscall.Signal, executable string) {
	r.t.Logf("%s: %s is %s, and continues as %s", time.Now().Format(time.StampMilli), member.Name, signal, executable)
}

func (r *rollout) restartMember(member *cluster.Member, signal syscall.Signal, executable string) {
	t := r.t
	r.logStep(member, signal, executable)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	checkError(t, r.Signal(member, signal))
	checkError(t, r.WaitForExit(ctx, member))
	member.Command[0] = executable
	checkError(t, r.Restart(ctx, member))
	checkError(t, r.WaitUntilReady(ctx, member))
	r.advanceIdleClients()
}

// rollMembers uses an order in which each version's gateway meets both versions' nodes. Halfway,
// a node of each version crashes.
func (r *rollout) rollMembers(executable string) {
	half := len(r.Nodes) / 2
	for _, member := range slices.Concat(r.Gateways[:1], r.Nodes[:half]) {
		r.restartMember(member, syscall.SIGTERM, executable)
	}
	for _, node := range []*cluster.Member{r.Nodes[half], r.Nodes[0]} {
		r.waitForProtection()
		r.restartMember(node, syscall.SIGKILL, node.Command[0])
	}
	r.waitForProtection()
	for _, member := range slices.Concat(r.Nodes[half:], r.Gateways[1:]) {
		r.restartMember(member, syscall.SIGTERM, executable)
	}
}

func (r *rollout) rollCoordinators(executable string) {
	for _, member := range r.Coordinators {
		r.restartMember(member, syscall.SIGTERM, executable)
	}
}

func (r *rollout) waitForProtection() {
	for _, node := range r.Nodes {
		gatewaytest.WaitUntil(r.t, node.Name+" has no session under repair", func() bool {
			response, err := http.Get(node.AdminURL + "/metrics")
			checkError(r.t, err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			return err == nil && strings.Contains(string(metrics), "\ntandem_node_sessions_repairing 0\n")
		})
	}
}

func (r *rollout) checkCacheHits() {
	r.t.Helper()
	if count := r.countContinuedTurns(); count < clientCount {
		r.t.Errorf("%d turns continued their session, expected at least %d", count, clientCount)
	}
	for _, chat := range r.chats {
		count := chat.continuedCount.Load()
		gatewaytest.WaitUntil(r.t, "a resent history continues its session", func() bool { return chat.continuedCount.Load() > count })
	}
}

// countContinuedTurns returns how many of the next turns of r.chats, at least two of each, run in
// their previous session.
func (r *rollout) countContinuedTurns() int64 {
	waitForTurns := func() (continuedCount int64) {
		var targets []int64
		for _, chat := range r.chats {
			targets = append(targets, chat.turnCount.Load()+2)
		}
		for index, chat := range r.chats {
			gatewaytest.WaitUntil(r.t, "a chat has had two more turns", func() bool { return chat.turnCount.Load() >= targets[index] })
		}
		for _, chat := range r.chats {
			continuedCount += chat.continuedCount.Load()
		}
		return continuedCount
	}
	countBefore := waitForTurns()
	return waitForTurns() - countBefore
}

func TestRollForwardAndBack(t *testing.T) {
	t.Run("memory", func(t *testing.T) { startRelease(t).rollForwardAndBack() })
	t.Run("store_and_cells", func(t *testing.T) { startConfiguredRelease(t, addStoreAndCell).rollForwardAndBack() })
}

func (r *rollout) rollForwardAndBack() {
	r.startLoad()
	r.advanceIdleClients()

	r.rollCoordinators(r.currentPath)
	r.rollMembers(r.currentPath)
	r.checkCacheHits()

	r.rollMembers(*releasePath)
	r.rollCoordinators(*releasePath)
	r.checkCacheHits()
	r.continueIdleClients()
}
