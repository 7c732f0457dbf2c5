package sessionstore

import (
	"math"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// newLog returns an empty log for durable entries, which do not depend on the size of a block.
func newLog() sessionlog.Log { return sessionlog.New(1) }

// visitDurableEntries calls visit with each entry that outlasts a residency, and with its encoding.
func visitDurableEntries(entries []byte, visit func(entry *wire.Entry, encoded []byte) error) error {
	var entry wire.Entry
	for len(entries) > 0 {
		rest, err := entry.Decode(entries)
		if err == nil && entry.Kind != wire.EntryChecksums && entry.Kind != wire.EntryFault && entry.Kind != wire.EntryStore {
			err = visit(&entry, entries[:len(entries)-len(rest)])
		}
		if err != nil {
			return err
		}
		entries = rest
	}
	return nil
}

// appendDurableEntries appends the stored form of entries, which must be a whole log if they have an erasure.
func appendDurableEntries(buffer, entries []byte) ([]byte, error) {
	start, isErased := len(buffer), map[int]bool{}
	err := visitDurableEntries(entries, func(entry *wire.Entry, encoded []byte) error {
		if entry.Kind == wire.EntryErase {
			isErased[entry.TurnIndex] = true
		}
		buffer = append(buffer, encoded...)
		return nil
	})
	if err != nil || len(isErased) == 0 {
		return buffer, err
	}
	c := compactor{isErased: isErased, original: newLog(), output: buffer[:start]}
	err = visitDurableEntries(entries, c.addEntry)
	return c.output, err
}

// compactor rewrites a log without the content of its erased turns. Turn indexes and event IDs stay, and
// so does all that the other turns return: what one of them has kept of an erased turn moves into its entry.
// The final context is the original's too, so the original's later entries can follow.
type compactor struct {
	isErased map[int]bool
	// original ends with the entry that is being rewritten.
	original sessionlog.Log
	output   []byte
	// keptSizes has the number of leading elements that the output has of the original's context,
	// parameters and source.
	keptSizes [3]int
}

func (c *compactor) addEntry(entry *wire.Entry, encoded []byte) error {
	if err := c.original.WriteAt(c.original.GetLength(), encoded); err != nil {
		return err
	}
	turnIndex := c.original.CountTurns() - 1
	switch {
	case entry.Kind == wire.EntryErase: // It now follows the done event of its turn.
	case entry.Kind == wire.EntryTurn && c.isErased[turnIndex]:
		c.addErasedTurn(entry.Turn)
	case entry.Kind == wire.EntryTurn:
		c.addVisibleTurn(entry, encoded)
	case !c.isErased[turnIndex]:
		c.output = append(c.output, encoded...)
	case entry.Kind == wire.EntryToken:
		c.output = (&wire.Entry{Kind: wire.EntryToken}).Encode(c.output)
	case entry.Kind == wire.EntryDone:
		entry.Done.State, entry.Done.Refusal = nil, ""
		c.output = (&wire.Entry{Kind: wire.EntryErase, TurnIndex: turnIndex}).Encode(entry.Encode(c.output))
	}
	return nil
}

func listPatches(turn *wire.Turn) [3]*wire.Patch {
	return [...]*wire.Patch{&turn.Context, &turn.Parameters, &turn.Source}
}

// addErasedTurn keeps only what recognizes a repetition of the request, and what later turns inherit.
func (c *compactor) addErasedTurn(turn *wire.Turn) {
	stub := &wire.Turn{
		Digest: turn.Digest, HasNonce: turn.HasNonce, KeyedNonce: turn.KeyedNonce, Model: turn.Model, Seed: turn.Seed, MaxTokens: turn.MaxTokens,
		Lifetime: turn.Lifetime, Fingerprint: turn.Fingerprint, CacheSalt: turn.CacheSalt, IsLogOnly: turn.IsLogOnly, IdleTimeout: turn.IdleTimeout,
	}
	for field, patch := range listPatches(turn) {
		c.keptSizes[field] = min(c.keptSizes[field], patch.Keep)
		listPatches(stub)[field].Keep = c.keptSizes[field]
	}
	c.output = (&wire.Entry{Kind: wire.EntryTurn, Turn: stub}).Encode(c.output)
}

func (c *compactor) addVisibleTurn(entry *wire.Entry, encoded []byte) {
	log, turn := &c.original, c.original.GetLastTurn()
	readSuffix := [...]func(from int) []byte{
		func(from int) []byte { return wire.EncodeTokens(log.GetTokens()[from:]) },
		func(from int) []byte {
			parameters := log.ReadParameters(turn)
			return parameters[min(from, len(parameters)):]
		},
		func(from int) []byte { return log.ReadSource(turn, from, math.MaxInt) },
	}
	isChanged := false
	for field, patch := range listPatches(entry.Turn) {
		if keptSize := c.keptSizes[field]; patch.Keep > keptSize {
			*patch, isChanged = wire.Patch{Keep: keptSize, Suffix: readSuffix[field](keptSize)}, true
		}
		c.keptSizes[field] = math.MaxInt
	}
	if isChanged {
		c.output = entry.Encode(c.output)
	} else {
		c.output = append(c.output, encoded...)
	}
}
