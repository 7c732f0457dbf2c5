package sessionlog

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HasStopStrings reports whether the last turn has a wire.Turn.Stop.
func (l *Log) HasStopStrings() bool { return len(l.stop) > 0 }

// HasStopString reports whether the last token of the running turn completes one of its
// stop strings, and follows its first wire.Turn.MinTokens tokens.
func (l *Log) HasStopString() bool {
	if len(l.stop) == 0 || l.CountOutputTokens() <= l.minTokens {
		return false
	}
	longest := len(slices.MaxFunc(l.stop, func(a, b string) int { return len(a) - len(b) }))
	var entry wire.Entry
	var suffix []byte
	lastSize := 0
	for id, neededSize := l.CountEvents(), 1; id > l.GetLastTurn().After && len(suffix) < neededSize; id-- {
		l.decodeEntry(&entry, int(l.eventOffsets[id-1]))
		suffix = slices.Insert(suffix, 0, entry.Text...)
		if id == l.CountEvents() {
			if len(suffix) == 0 {
				return false
			}
			lastSize, neededSize = len(suffix), len(suffix)+longest-1
		}
	}
	return slices.ContainsFunc(l.stop, func(stop string) bool {
		return bytes.Contains(suffix[max(len(suffix)-lastSize-len(stop)+1, 0):], []byte(stop))
	})
}
