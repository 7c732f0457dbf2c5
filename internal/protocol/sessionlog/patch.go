package sessionlog

import (
	"slices"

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
	return slices.Concat(l.resolvePatches(turn.Index, getParametersPatch)...)
}

// ReadSource returns the wire.Request.Source of turn.
func (l *Log) ReadSource(turn *Turn) []byte {
	return slices.Concat(l.resolvePatches(turn.Index, getSourcePatch)...)
}

func getParametersPatch(request *wire.Turn) wire.Patch { return request.Parameters }
func getSourcePatch(request *wire.Turn) wire.Patch     { return request.Source }

// resolvePatches returns the consecutive parts of a field of the turn at index. They alias the log.
func (l *Log) resolvePatches(index int, getPatch func(*wire.Turn) wire.Patch) [][]byte {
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
	next.Parameters.Keep = l.countLastTurnBytes(parameters, getParametersPatch)
	next.Parameters.Suffix = parameters[next.Parameters.Keep:]
	if next.Source.Keep <= 0 {
		next.Source.Keep = l.countLastTurnBytes(source, getSourcePatch)
		source = source[next.Source.Keep:]
	}
	next.Source.Suffix = source
}

// countLastTurnBytes returns the length of the common prefix of value and a field of the last turn.
func (l *Log) countLastTurnBytes(value []byte, getPatch func(*wire.Turn) wire.Patch) int {
	if len(l.turns) == 0 {
		return 0
	}
	return countSharedBytes(value, l.resolvePatches(len(l.turns)-1, getPatch))
}
