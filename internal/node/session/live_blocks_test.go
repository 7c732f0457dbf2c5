package session

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func (*candidateFixture) CallDirectory(wire.DirectoryRequest) {}

func (*candidateFixture) Report(Event) {}

// TestLostRequestsFreeLiveBlockRoom ends a session while the requests for its offered
// blocks, which fill a second of the budget, are lost. Its owner remains a live peer.
func TestLostRequestsFreeLiveBlockRoom(t *testing.T) {
	f := newCandidateFixture()
	config := f.host.config
	config.Engine.BlockSize, config.MemoryBytes = int(0.3*config.GetLinkBudget()), 1<<40
	f.host = NewHost(config, f)
	receiveMessage := func(sent sentMessage) {
		if err := f.receiveMessage(sent); err != nil {
			t.Fatal(err)
		}
	}
	runFor := func(duration time.Duration) {
		for end := f.now + duration; f.now < end; f.now += link.TickInterval {
			for _, id := range []wire.MemberID{ownerID, buddyID} {
				receiveMessage(sentMessage{id, &wire.Grant{}})
			}
			f.host.Flush(f.now)
		}
	}
	offerBlocks := func(uid wire.UID, owner wire.MemberID, blockCount uint32) {
		record := newRecord(1, owner, 1)
		record.UID = uid
		receiveMessage(newPrepareMessage(wire.Record{}, record))
		receiveMessage(sentMessage{owner, &wire.Notice{Record: record}})
		receiveMessage(sentMessage{owner, &wire.BlockOffer{UID: uid, Epoch: 1, BlockCount: blockCount}})
	}
	countRequested := func(id wire.MemberID) uint64 { return f.host.links.GetPeer(id).State.inbound.issuedTicket }

	offerBlocks(1, ownerID, 3)
	if runFor(4 * link.TickInterval); countRequested(ownerID) != 3 {
		t.Fatalf("%d blocks of the first session were requested, expected 3", countRequested(ownerID))
	}
	receiveMessage(sentMessage{ownerID, &wire.Notice{Record: wire.Record{UID: 1, Epoch: 2, Failure: wire.CodeSessionDeleted}}})
	offerBlocks(2, buddyID, 1)
	if runFor(time.Second); countRequested(buddyID) == 0 {
		t.Fatal("the second session's offered block was not requested within 1s")
	}
}
