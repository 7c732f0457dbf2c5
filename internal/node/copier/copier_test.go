package copier

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// fixture is a Copier with one session of 40 blocks, with UID 1 and in epoch 1.
type fixture struct {
	*nodetest.Node
	*nodetest.Session
	*Copier
	copy        Copy
	missing     []Range
	sentBlocks  []wire.BlockHeader
	receivedLog string
	reportCount int
}

func newFixture(missing ...Range) *fixture {
	f := &fixture{Node: nodetest.NewNode(3), missing: missing}
	f.Session = f.AddSession("tenant/id", wire.RoleBuddy)
	f.StartTurn(1, 40, 1)
	f.copy = NewCopy(f, f.UID, &f.Log, &f.Blocks)
	f.Copier = New(Services{
		Settings: f.Settings, Now: &f.Now, Peers: f.Peers, Index: f.Index, Counters: &f.Recorder.Counters, Network: f,
		FindCopy: func(uid wire.UID) *Copy { return map[wire.UID]*Copy{f.UID: &f.copy}[uid] },
	})
	return f
}

func (f *fixture) GetEpoch() uint64                           { return 1 }
func (f *fixture) AppendMissingRanges(ranges []Range) []Range { return append(ranges, f.missing...) }
func (f *fixture) AcceptsLog() bool                           { return true }
func (f *fixture) ReportBlocks()                              { f.reportCount++ }
func (f *fixture) QueueReconcile()                            {}

func (f *fixture) ExtendLog(_ int, data []byte) error {
	f.receivedLog += string(data)
	return nil
}

func (f *fixture) SendBlock(_ wire.MemberID, header wire.BlockHeader, _ blockstore.Handle) {
	f.sentBlocks = append(f.sentBlocks, header)
}

func (f *fixture) requireFetches(t *testing.T, expected ...string) {
	t.Helper()
	f.ExpireRequests()
	f.RequestMissingData(&f.copy)
	f.RunTransfers()
	f.RequireMessages(t, expected...)
}

// newHeader returns the correct header of the block at index, in the answer to ticket 1.
func (f *fixture) newHeader(index int, isLast bool) *wire.BlockHeader {
	key := f.Index.GetKey(f.Blocks.GetList(), index)
	return &wire.BlockHeader{UID: f.UID, Key: key, Checksum: nodetest.NewBlock(index).Checksum, Ticket: 1, Index: uint32(index), IsLast: isLast}
}

func TestMissingDataIsRequestedOnceUntilTheRequestFails(t *testing.T) {
	f := newFixture(Range{2, wire.ObjectLog, wire.TransferTail, 10, 30, 0}, Range{2, wire.ObjectBlocks, wire.TransferRepair, 0, 4, 0})
	f.StoreBlocks(0, 1)
	f.requireFetches(t,
		"2: Fetch UID=1 Epoch=1 Ticket=1 Object=log Priority=tail First=10 Count=20",
		"2: Fetch UID=1 Epoch=1 Ticket=2 Object=blocks Priority=repair First=1 Count=3")
	f.requireFetches(t)
	f.CancelSource(2, wire.ObjectLog)
	f.requireFetches(t, "2: Fetch UID=1 Epoch=1 Ticket=3 Object=log Priority=tail First=10 Count=20")

	f.missing = f.missing[1:]
	f.AdvanceClocks(time.Second)
	f.ExpireRequests()
	f.HandleBlock(2, f.newHeader(1, false), nodetest.NewBlock(1)) // a late block still counts
	f.requireFetches(t, "2: Fetch UID=1 Epoch=1 Ticket=4 Object=blocks Priority=repair First=2 Count=2")
	f.AdvanceClocks(time.Second)
	f.Peers.HandleRefused(2)
	f.requireFetches(t)
}

func TestOnlyAnIntactBlockWithTheExpectedKeyIsStored(t *testing.T) {
	f := newFixture()
	for name, change := range map[string]func(*wire.BlockHeader){
		"another checksum":         func(header *wire.BlockHeader) { header.Checksum++ },
		"another key":              func(header *wire.BlockHeader) { header.Key[0]++ },
		"a removed session":        func(header *wire.BlockHeader) { header.UID++ },
		"an index beyond the list": func(header *wire.BlockHeader) { header.Index = 40 },
	} {
		header := f.newHeader(0, true)
		change(header)
		f.Released = nil
		f.HandleBlock(2, header, nodetest.NewBlock(0))
		nodetest.RequireEqual(t, "released blocks after "+name, len(f.Released), 1)
	}
	f.HandleBlock(2, f.newHeader(0, false), nodetest.NewBlock(0))
	f.HandleBlock(2, f.newHeader(1, true), nodetest.NewBlock(1))
	nodetest.RequireEqual(t, "held blocks", f.Blocks.CountHeld(), 2)
	nodetest.RequireEqual(t, "reportCount", f.reportCount, 1)
}

func TestSourceDropsABlockThatArrivesTwiceWithTheSameDamage(t *testing.T) {
	f := newFixture()
	for _, checksum := range []uint64{100, 101, 100} {
		f.RequireMessages(t)
		f.HandleBlock(2, f.newHeader(3, true), blockstore.Block{Handle: 1, Checksum: checksum})
	}
	f.RequireMessages(t, "2: CorruptBlock UID=1 Index=3")
	source := newFixture()
	source.StoreBlocks(0, 40)
	source.HandleCorruptBlock(&wire.CorruptBlock{UID: 1, Index: 3})
	nodetest.RequireEqual(t, "held blocks", source.Blocks.CountHeld(), 3)
}

func TestOnlyBlocksPassBetweenEpochs(t *testing.T) {
	f := newFixture()
	for _, chunk := range []wire.Chunk{{UID: 1, Epoch: 2, Data: []byte("other")}, {UID: 1, Epoch: 1, Data: []byte("same")}} {
		nodetest.RequireEqual(t, "error", f.HandleChunk(2, &chunk), nil)
	}
	nodetest.RequireEqual(t, "receivedLog", f.receivedLog, "same")

	f.StoreBlocks(0, 2)
	for _, epoch := range []uint64{1, 2} {
		for _, object := range []wire.Object{wire.ObjectLog, wire.ObjectBlocks} {
			f.answerFetch(&transfer.Request{From: 2, Fetch: wire.Fetch{UID: 1, Epoch: epoch, Ticket: epoch, Object: object, Count: 20}})
		}
	}
	// The first answer extends to the end of the log, and the second ends at the first absent block.
	f.RequireMessages(t, fmt.Sprintf("2: Chunk UID=1 Epoch=1 Ticket=1 Data=(%d bytes)", f.Log.GetLength()), "2: Chunk UID=1 Epoch=2 Ticket=2")
	expected := []wire.BlockHeader{*f.newHeader(0, false), *f.newHeader(1, true), *f.newHeader(0, false), *f.newHeader(1, true)}
	expected[2].Ticket = 2
	expected[3].Ticket = 2
	nodetest.RequireEqual(t, "sentBlocks", f.sentBlocks, expected)
}

func TestBuddyDonatesAfterOwnerCrash(t *testing.T) {
	f := newFixture()
	donor := wire.Record{UID: 9, Epoch: 5, Owner: 3, Buddies: []wire.MemberID{2}}
	f.StartPrefixCopy(&f.copy, &wire.Request{Donor: donor, DonorBytes: 40, Signature: wire.Signature{Length: 40}})
	f.Peers.HandleRefused(3)
	f.requireFetches(t, "2: Fetch UID=9 Epoch=5 Ticket=1 Object=blocks Priority=input Count=40")
}

func TestPrefixCopyEndsWhenAPrefillIsFaster(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"slow donor":               func(f *fixture) { f.AdvanceClocks(maxDonorDelay) },
		"crashed donor":            func(f *fixture) { f.Peers.HandleRefused(2) },
		"complete copy":            func(f *fixture) { f.StoreBlocks(1, 40) },
		"end of the common prefix": func(f *fixture) { f.HandleBlock(2, &wire.BlockHeader{UID: 9, Index: 1}, blockstore.Block{Handle: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			request := &wire.Request{Donor: wire.Record{UID: 9, Epoch: 5, Owner: 2}, Signature: wire.Signature{Length: 40}}
			f.StartPrefixCopy(&f.copy, request)
			f.requireFetches(t) // the donor shares no further block
			request.DonorBytes++
			f.StartPrefixCopy(&f.copy, request)
			f.requireFetches(t, "2: Fetch UID=9 Epoch=5 Ticket=1 Object=blocks Priority=input Count=40")
			header := f.newHeader(0, false)
			header.UID = 9
			f.HandleBlock(2, header, nodetest.NewBlock(0))
			f.ReconcilePrefixCopy(&f.copy)
			nodetest.RequireEqual(t, "held blocks", f.Blocks.CountHeld(), 1)
			nodetest.RequireEqual(t, "HasPrefixCopy after one block", f.copy.HasPrefixCopy(), true)
			end(f)
			f.ReconcilePrefixCopy(&f.copy)
			nodetest.RequireEqual(t, "HasPrefixCopy", f.copy.HasPrefixCopy(), false)
		})
	}
}

// TestPrefixCopyOfSmallBlocksContinues uses a small part of the link budget, and is faster than a prefill.
func TestPrefixCopyOfSmallBlocksContinues(t *testing.T) {
	const blockInterval = time.Second * nodetest.TokensPerBlock / (2 * typicalPrefillRate)
	f := newFixture()
	f.StartPrefixCopy(&f.copy, &wire.Request{Donor: wire.Record{UID: 9, Epoch: 5, Owner: 2}, DonorBytes: 40, Signature: wire.Signature{Length: 40}})
	f.AdvanceClocks(maxDonorDelay - 2*blockInterval)
	for index := range 30 {
		f.AdvanceClocks(blockInterval)
		f.StoreBlocks(index, index+1)
		f.ReconcilePrefixCopy(&f.copy)
	}
	nodetest.RequireEqual(t, "HasPrefixCopy", f.copy.HasPrefixCopy(), true)
}

// The node's own stall shows CPU contention.
func TestPrefixCopyWaitsLongerUnderContention(t *testing.T) {
	f := newFixture()
	f.Peers.SetTime(f.Now.Monotonic)
	f.AdvanceClocks(maxDonorDelay)
	f.Peers.SetTime(f.Now.Monotonic)
	f.StartPrefixCopy(&f.copy, &wire.Request{Donor: wire.Record{UID: 9, Epoch: 5, Owner: 2}, DonorBytes: 40, Signature: wire.Signature{Length: 40}})
	f.AdvanceClocks(maxDonorDelay)
	f.ReconcilePrefixCopy(&f.copy)
	nodetest.RequireEqual(t, "HasPrefixCopy after maxDonorDelay", f.copy.HasPrefixCopy(), true)
	f.AdvanceClocks(time.Second)
	f.ReconcilePrefixCopy(&f.copy)
	nodetest.RequireEqual(t, "HasPrefixCopy after the longest adaptive timeout", f.copy.HasPrefixCopy(), false)
}
