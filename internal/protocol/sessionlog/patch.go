package sessionlog

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// CountCommonPrefix returns the number of leading elements that a and b share.
func CountCommonPrefix[T comparable](a, b []T) int {
	a = a[:min(len(a), len(b))]
	for index := range a {
		if a[index] != b[index] {
			return index
		}
	}
	return len(a)
}

// ReadParameters returns the wire.Request.Parameters of turn.
func (l *Log) ReadParameters(turn *Turn) []byte {
	return l.resolvePatches(turn.Index, func(request *wire.Turn) wire.Patch { return request.Parameters })
}

// ReadSource returns the wire.Request.Source of turn.
func (l *Log) ReadSource(turn *Turn) []byte {
	return l.resolvePatches(turn.Index, func(request *wire.Turn) wire.Patch { return request.Source })
}

// resolvePatches assembles a field of the turn at index from the patches up to it.
func (l *Log) resolvePatches(index int, getPatch func(*wire.Turn) wire.Patch) []byte {
	patch := getPatch(l.ReadRequest(&l.turns[index]))
	parts := [][]byte{patch.Suffix}
	for missingSize := patch.Keep; missingSize > 0 && index > 0; {
		index--
		patch = getPatch(l.ReadRequest(&l.turns[index]))
		if patch.Keep < missingSize {
			parts = append(parts, patch.Suffix[:min(missingSize-patch.Keep, len(patch.Suffix))])
			missingSize = patch.Keep
		}
	}
	slices.Reverse(parts)
	return slices.Concat(parts...)
}

// SetPatches stores parameters and source in next, the log's next turn, without what
// they share with the last turn's.
func (l *Log) SetPatches(next *wire.Turn, parameters, source []byte) {
	if len(l.turns) > 0 {
		next.Parameters.Keep = CountCommonPrefix(parameters, l.ReadParameters(l.GetLastTurn()))
		next.Source.Keep = CountCommonPrefix(source, l.ReadSource(l.GetLastTurn()))
	}
	next.Parameters.Suffix = parameters[next.Parameters.Keep:]
	next.Source.Suffix = source[next.Source.Keep:]
}
