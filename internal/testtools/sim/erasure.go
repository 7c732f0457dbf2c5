package sim

import (
	"fmt"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// loggedTurn is a turn in a replicatedLog.
type loggedTurn struct {
	*wire.Turn
	after uint64
	// erasureEnd is the position in the log after the entry that erases the turn, or 0.
	erasureEnd int
}

func (t loggedTurn) isVisible() bool { return t.erasureEnd == 0 }

func (t loggedTurn) isErased() bool { return t.erasureEnd != 0 }

// findTurn returns the turn that contains event after+1, or else the last turn.
func (l *replicatedLog) findTurn(after uint64) loggedTurn {
	return l.turns[sort.Search(len(l.turns), func(index int) bool { return l.turns[index].after > after })-1]
}

// releaseErasure notes that a client has learned that turn is erased, and reports whether it is.
func (w *world) releaseErasure(log *replicatedLog, turn loggedTurn) bool {
	h := w.histories[log.record.UID]
	if turn.erasureEnd > len(h.releasedData) {
		h.releasedData = log.data[:turn.erasureEnd]
		w.checkCommitted(h)
	}
	return turn.isErased()
}

// computeContext returns the context at the end of entries, which are turns and events.
func computeContext(entries [][]byte) (tokens []uint32) {
	var entry wire.Entry
	for _, encoded := range entries {
		_, err := entry.Decode(encoded)
		requireNoError(err)
		switch entry.Kind {
		case wire.EntryTurn:
			tokens = wire.DecodeTokens(tokens[:entry.Turn.Context.Keep], entry.Turn.Context.Suffix)
		case wire.EntryToken:
			tokens = append(tokens, entry.Token)
		}
	}
	return tokens
}

// listUsedBlocks identifies the blocks that a node may keep for the session. Those of its
// last stored turns are not among them once these are erased.
func (h *history) listUsedBlocks(log *replicatedLog) (hashes []uint64) {
	tokens := computeContext(log.entries)
	for _, turn := range slices.Backward(log.turns) {
		if turn.isVisible() || turn.Lifetime == wire.LifetimeEphemeral {
			break
		}
		tokens = tokens[:min(len(tokens), turn.Context.Keep)]
	}
	hash := xxh3.HashString(prefix.GetTenant(h.key) + "/" + log.turns[0].Model)
	for ; len(tokens) >= fake.TokensPerBlock; tokens = tokens[fake.TokensPerBlock:] {
		hash = xxh3.HashSeed(wire.EncodeTokens(tokens[:fake.TokensPerBlock]), hash)
		hashes = append(hashes, hash)
	}
	return hashes
}

// findUnusedBlocks returns an error if a node holds more than the distinct blocks of the
// sessions of which it is a member or the standby.
func (w *world) findUnusedBlocks() error {
	usedBlocks, snapshotBlocks := map[string][]uint64{}, map[string]int{}
	for key, record := range w.directory.records {
		if record.Owner == 0 {
			continue
		}
		summary, _ := w.processes[record.Owner].node.host.GetSession(key)
		hashes := w.histories[record.UID].listUsedBlocks(w.findLog(nil, record.UID, record.Epoch).findStarted())
		for _, name := range append(summary.Buddies, summary.Owner, summary.Standby) {
			usedBlocks[name] = append(usedBlocks[name], hashes...)
			snapshotBlocks[name] += min(len(hashes), maxKeptSnapshots) * w.config.Engine.NewLayout().CountMaxSnapshotBlocks()
		}
	}
	for _, n := range w.nodes {
		hashes := usedBlocks[n.member.Name]
		slices.Sort(hashes)
		if usedCount := len(slices.Compact(hashes)) + snapshotBlocks[n.member.Name]; n.heldCount > usedCount {
			return fmt.Errorf("%s holds %d blocks, and its sessions use %d", n.member.Name, n.heldCount, usedCount)
		}
	}
	return nil
}
