// Package nodetest holds the fixtures for the tests of a node's modules: a Node with the modules
// on which the others build, and Sessions that have only a log and blocks.
package nodetest

import (
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/blockindex"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

// The sizes of a Node's engine. Its lag bound is 16 blocks.
const (
	BlockSize      = 1024
	TokensPerBlock = 16
)

// NewConfig returns the defaults for member, with memory for 1,000 blocks.
func NewConfig(member *wire.Member) nodeconfig.Config {
	config := nodeconfig.NewDefaultConfig()
	config.Self = *member
	config.MemoryBytes = 1000 * BlockSize
	config.Engine = engine.Info{
		NeedsPacing: true,
		Models:      []string{"model", "endless"}, EndlessModels: []string{"endless"}, Fingerprint: "test",
		BlockSize: BlockSize, TokensPerBlock: TokensPerBlock, StateSize: 8, IsExact: true,
	}
	return config
}

// NewMembers returns the nodes with the IDs from 1 to count, each on its own rack.
func NewMembers(count int) (members []*wire.Member) {
	for id := 1; id <= count; id++ {
		members = append(members, &wire.Member{ID: wire.MemberID(id), Kind: wire.KindNode, Name: fmt.Sprint("node-", id), Rack: fmt.Sprint("rack-", id)})
	}
	return members
}

// Node is the first of Members. Its engine is ready, and a test may change its Settings.
type Node struct {
	Settings  *nodeconfig.Settings
	Members   []*wire.Member
	Now       clock.Time
	Index     *blockindex.Index
	Ledger    *admission.Ledger
	Memory    *memory.Manager
	Peers     *peers.Table
	Scheduler *generation.Scheduler
	Recorder  telemetry.Recorder
	// Sessions[i] has the UID i+1.
	Sessions []*Session
	Events   []telemetry.Event
	Released []blockstore.Handle

	network network
}

// NewNode returns a Node without sessions, in a cluster of nodeCount.
func NewNode(nodeCount int) *Node {
	n := &Node{Members: NewMembers(nodeCount)}
	settings := nodeconfig.NewSettings(NewConfig(n.Members[0]))
	n.Settings = settings
	n.Recorder.Report = func(event telemetry.Event) { n.Events = append(n.Events, event) }
	n.Index = blockindex.New(TokensPerBlock, func(handle blockstore.Handle) { n.Released = append(n.Released, handle) })
	n.Ledger = admission.NewLedger(admission.Capacity{
		MemoryBytes: settings.MemoryBytes, BlockSize: BlockSize, BuddyCount: 1, SurvivorShare: 1, MemoryShare: 1,
		CountPinnedBlocks:   func() int { return n.Index.GetTotals().Pinned },
		CountRepeatedBlocks: func() int { return n.Index.GetTotals().Repeated },
	})
	n.Memory = memory.NewManager(settings, n.Index, diskcache.New(0, BlockSize, n.Index, nil), n.Ledger, n.visitContexts)
	n.Peers = peers.NewTable(&settings.Self, settings.SuspectTimeout, &n.network, &n.network)
	n.Peers.SetMembers(n.Members)
	n.AdvanceClocks(time.Hour)
	n.Peers.SetTime(n.Now.Monotonic)
	n.Scheduler = generation.NewScheduler(generation.Config{Engine: settings.Engine})
	_, _ = n.Scheduler.HandleOutput(n.Now.Running, &generation.Output{Event: engine.Event{Kind: engine.EventReady}})
	return n
}

func (n *Node) visitContexts(yield func(*memory.Context) bool) {
	for _, s := range n.Sessions {
		if !yield(&s.Blocks) {
			return
		}
	}
}

// AdvanceClocks adds duration to n.Now. The peers' silence does not grow.
func (n *Node) AdvanceClocks(duration time.Duration) {
	n.Now = clock.Time{Monotonic: n.Now.Monotonic.Add(duration), Running: n.Now.Running.Add(duration)}
}

// RequireMessages ends the test unless n.Peers has sent exactly expected since the last call.
// Each element is a receiver's ID, a colon and the result of transcript.FormatValue.
func (n *Node) RequireMessages(t *testing.T, expected ...string) {
	t.Helper()
	n.Peers.Flush()
	RequireEqual(t, "messages", n.network.messages, expected)
	n.network.messages = nil
}

// RequireEqual ends the test unless the value with name equals expected.
func RequireEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("%s (-expected +actual):\n%s", name, difference)
	}
}

// ReadMessages yields the messages of a valid frame.
func ReadMessages(frame []byte) iter.Seq[wire.Message] {
	return func(yield func(wire.Message) bool) {
		var reader wire.FrameReader
		_, headerErr := reader.ReadHeader(frame)
		for {
			message, err := reader.ReadMessage()
			if headerErr != nil || err != nil {
				panic(errors.Join(headerErr, err))
			}
			if message == nil || !yield(message) {
				return
			}
		}
	}
}

// network records what a peers.Table sends. It receives nothing, so its other methods are unused.
type network struct {
	link.Network
	link.Handler[peers.State]
	messages []string
}

func (*network) DescribeSelf(*peers.Peer) wire.Load          { return wire.Load{} }
func (*network) HandleSuspicion(*peers.Peer)                 {}
func (*network) IsSending(wire.MemberID, time.Duration) bool { return false }

func (n *network) SendFrame(to wire.MemberID, frame []byte) {
	for message := range ReadMessages(frame) {
		n.messages = append(n.messages, fmt.Sprintf("%d: %s", to, transcript.FormatValue(message)))
	}
}
