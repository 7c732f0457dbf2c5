package peers_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// newWatchlist returns the reconciled watches of a session that needs the peer id.
func newWatchlist(table *peers.Table, id wire.MemberID) *peers.Watchlist {
	var list peers.Watchlist
	table.SetWatches(&list, []peers.Watch{{Peer: id, Level: peers.LevelIdle, IsProtecting: true}})
	table.WatchPeers()
	table.MarkReconciled(&list)
	table.TakeChanges()
	return &list
}

func TestCrashConcernsOnlySessionsThatWatchThePeer(t *testing.T) {
	table := nodetest.NewNode(4).Peers
	affected, other := newWatchlist(table, 2), newWatchlist(table, 3)
	table.GetPeer(4).RecordRefusal()
	table.WatchPeers()
	nodetest.RequireEqual(t, "a change after the crash of an unwatched peer", table.TakeChanges(), false)

	table.HandleRefused(2)
	table.NoteSuspicion(table.GetPeer(2))
	actual := []bool{table.TakeChanges(), table.HasChangedPeer(affected), table.HasChangedPeer(other)}
	nodetest.RequireEqual(t, "changes of the table and of both sessions", actual, []bool{true, true, false})
	nodetest.RequireEqual(t, "exposed sessions", table.CountExposedSessions(), 1)

	table.SetWatches(affected, nil)
	nodetest.RequireEqual(t, "exposed sessions after the repair", table.CountExposedSessions(), 0)
}

func TestLostFramesAreReportedOnceAtTheNextTick(t *testing.T) {
	table := nodetest.NewNode(2).Peers
	list := newWatchlist(table, 2)
	table.NoteLoss(table.GetPeer(2))
	nodetest.RequireEqual(t, "lossy peers before the tick", table.ListLossyPeers(list), nil)
	table.WatchPeers()
	nodetest.RequireEqual(t, "lossy peers", table.ListLossyPeers(list), []wire.MemberID{2})
	table.MarkReconciled(list)
	table.WatchPeers()
	nodetest.RequireEqual(t, "lossy peers after the reconcile", table.ListLossyPeers(list), nil)
}

func TestSilentPeerIsDownAfterItsRegistration(t *testing.T) {
	n := nodetest.NewNode(2)
	newWatchlist(n.Peers, 2)
	peer := n.Peers.GetPeer(2)
	for !peers.IsDown(peer) && peer.GetSilence() < 2*wire.RegistrationTTL {
		n.AdvanceClocks(link.TickInterval)
		n.Peers.SetTime(n.Now.Monotonic)
		n.Peers.WatchPeers()
	}
	nodetest.RequireEqual(t, "silence", peer.GetSilence(), wire.RegistrationTTL)
	nodetest.RequireEqual(t, "end of the process", peer.HasEnded(), false)
}
