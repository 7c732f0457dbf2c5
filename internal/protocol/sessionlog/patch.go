package sessionlog

import (
	"math"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// CountCommonPrefix returns the number of leading elements that a and b share.
func CountCommonPrefix[T comparable](a, b []T) int {
	const chunkLength = 256 // Arrays are compared with vector instructions.
	length := min(len(a), len(b))
	count := 0
	for count+chunkLength <= length && *(*[chunkLength]T)(a[count:]) == *(*[chunkLength]T)(b[count:]) {
		count += chunkLength
	}
	for count < length && a[count] == b[count] {
		count++
	}
	return count
}

// ReadParameters returns the wire.Request.Parameters of turn.
func (l *Log) ReadParameters(turn *Turn) []byte {
	return slices.Concat(l.resolvePatches(turn.Index, parametersField, 0, math.MaxInt)...)
}

// ReadEngineInput returns the result of wire.SplitParameters for turn. The images stay valid when the log changes.
func (l *Log) ReadEngineInput(turn *Turn) (parameters []byte, images []engine.Image) {
	return wire.SplitParameters(l.ReadParameters(turn), func(from, to int) []byte {
		parts := l.resolvePatches(turn.Index, sourceField, from, to)
		if len(parts) == 1 {
			return parts[0] // A copy of each file would delay the node's tokens.
		}
		return slices.Concat(parts...)
	})
}

// ReadSource returns the bytes in [from, to) that the wire.Request.Source of turn has.
func (l *Log) ReadSource(turn *Turn, from, to int) []byte {
	return slices.Concat(l.resolvePatches(turn.Index, sourceField, from, to)...)
}

// patchedField indexes the result of listPatches.
type patchedField int

const (
	parametersField patchedField = iota
	sourceField
)

func listPatches(request *wire.Turn) [2]wire.Patch {
	return [...]wire.Patch{parametersField: request.Parameters, sourceField: request.Source}
}

// patchIndex describes the patch of one field of a turn.
type patchIndex struct {
	// keptSize is the wire.Patch.Keep. The last of those bytes are from the turn with baseIndex, which is the
	// latest earlier one with a smaller keptSize, or -1.
	keptSize, baseIndex int32
}

// indexPatches returns the Turn.patches for request, the log's next turn.
func (l *Log) indexPatches(request *wire.Turn) (indexes [2]patchIndex) {
	for field, patch := range listPatches(request) {
		next := patchIndex{int32(patch.Keep), int32(len(l.turns) - 1)}
		for next.baseIndex >= 0 && l.turns[next.baseIndex].patches[field].keptSize >= next.keptSize {
			next.baseIndex = l.turns[next.baseIndex].patches[field].baseIndex
		}
		indexes[field] = next
	}
	return indexes
}

// resolvePatches returns the consecutive parts of the range [from, to) in a field of the turn at
// index. They alias the log. It visits only the turns that supply a part of the field, and decodes
// only those that supply a part of the range.
func (l *Log) resolvePatches(index int, field patchedField, from, to int) (parts [][]byte) {
	for ; to > from && index >= 0; index = int(l.turns[index].patches[field].baseIndex) {
		turn := &l.turns[index]
		if int(turn.patches[field].keptSize) < to {
			patch := listPatches(l.ReadRequest(turn))[field]
			part := patch.Suffix[:min(to-patch.Keep, len(patch.Suffix))]
			skippedSize := min(max(from-patch.Keep, 0), len(part))
			parts = append(parts, part[skippedSize:])
			to = patch.Keep
		}
	}
	slices.Reverse(parts)
	return parts
}

// countSharedBytes is CountCommonPrefix for value and the concatenation of parts.
func countSharedBytes(value []byte, parts [][]byte) (count int) {
	for _, part := range parts {
		sharedCount := CountCommonPrefix(value[count:], part)
		count += sharedCount
		if sharedCount < len(part) {
			break
		}
	}
	return count
}

// SetPatches stores parameters and source in next, the log's next turn, without what
// they share with the last turn's. If next.Source.Keep is positive, source lacks that part already.
func (l *Log) SetPatches(next *wire.Turn, parameters, source []byte) {
	next.Parameters.Keep = l.countLastTurnBytes(parameters, parametersField)
	next.Parameters.Suffix = parameters[next.Parameters.Keep:]
	if next.Source.Keep <= 0 {
		next.Source.Keep = l.countLastTurnBytes(source, sourceField)
		source = source[next.Source.Keep:]
	}
	next.Source.Suffix = source
}

// countLastTurnBytes returns the length of the common prefix of value and a field of the last turn. It is 0
// if that turn was deleted, because the store no longer has its bytes.
func (l *Log) countLastTurnBytes(value []byte, field patchedField) int {
	if len(l.turns) == 0 || (l.IsInStore() && l.GetLastTurn().IsErased) {
		return 0
	}
	return countSharedBytes(value, l.resolvePatches(len(l.turns)-1, field, 0, math.MaxInt))
}
