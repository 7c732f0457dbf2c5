package peers

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Level states how soon a session needs to know of a peer's failure.
type Level uint8

// The levels.
const (
	LevelGateway Level = iota
	LevelIdle
	LevelUrgent // a client would notice
	levelCount
)

// Watch is one session's interest in one peer.
type Watch struct {
	Peer  wire.MemberID
	Level Level
	// IsProtecting reports that the session counts as protected only while the peer works.
	IsProtecting bool
}

// Watchlist holds one session's watches. The zero value is empty.
type Watchlist struct {
	watches []Watch
	// reconciledSerial is Table.serial as of the last MarkReconciled.
	reconciledSerial uint64
}

// SetWatches copies watches into list.
func (t *Table) SetWatches(list *Watchlist, watches []Watch) {
	if !slices.Equal(watches, list.watches) {
		t.addWatches(watches, 1)
		t.addWatches(list.watches, -1)
		list.watches = append(list.watches[:0], watches...)
	}
}

func (t *Table) addWatches(watches []Watch, sign int) {
	for _, w := range watches {
		state := &t.GetPeer(w.Peer).State
		state.watchCounts[w.Level] += sign
		if w.IsProtecting {
			state.protectedCount += sign
		}
	}
}

// MarkReconciled records that the session of list has reacted to all changes so far.
func (t *Table) MarkReconciled(list *Watchlist) { list.reconciledSerial = t.serial }

// HasChangedPeer reports whether a peer in list has changed since MarkReconciled.
func (t *Table) HasChangedPeer(list *Watchlist) bool {
	return slices.ContainsFunc(list.watches, func(w Watch) bool { return t.GetPeer(w.Peer).State.changeSerial > list.reconciledSerial })
}

// ListLossyPeers returns the peers in list with which frames were lost since MarkReconciled.
func (t *Table) ListLossyPeers(list *Watchlist) (ids []wire.MemberID) {
	if list.reconciledSerial == t.serial {
		return nil
	}
	for _, w := range list.watches {
		if t.GetPeer(w.Peer).State.lossSerial > list.reconciledSerial && !slices.Contains(ids, w.Peer) {
			ids = append(ids, w.Peer)
		}
	}
	return ids
}
