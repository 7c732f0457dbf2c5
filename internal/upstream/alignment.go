package upstream

import (
	"bytes"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

// kindText marks the answer's text among the parts of an output.
const kindText engine.DeltaKind = 0

// listParts returns the output of c in the order in which clients receive it.
func (c *Chunk) listParts() []engine.Delta {
	if len(c.Text) == 0 {
		return c.Deltas
	}
	index := 0
	for index < len(c.Deltas) && c.Deltas[index].Kind == engine.DeltaReasoning {
		index++
	}
	return slices.Insert(slices.Clip(c.Deltas), index, engine.Delta{Kind: kindText, Text: c.Text})
}

// alignParts returns for each of spellings the number of bytes of parts that its token and the earlier ones have
// generated. A part that the tokens do not spell, such as arguments that a parser has rewritten, counts with the next.
func alignParts(parts []engine.Delta, spellings [][]byte) []int {
	raw, sizes := slices.Concat(spellings...), make([]int, len(spellings))
	searchStart, partStart := 0, 0
	for _, part := range parts {
		if start, isFound := findPart(raw, searchStart, part.Text); isFound {
			tokenEnd := 0
			for index, spelling := range spellings {
				if tokenEnd += len(spelling); tokenEnd > max(start, 0) {
					sizes[index] = partStart + min(tokenEnd-start, len(part.Text))
				}
			}
			searchStart = start + len(part.Text)
		}
		partStart += len(part.Text)
	}
	return sizes
}

// findPart returns the offset of text in raw. It is negative if a parser has withheld the start of text from earlier tokens.
func findPart(raw []byte, searchStart int, text []byte) (start int, isFound bool) {
	if index := bytes.Index(raw[searchStart:], text); index >= 0 {
		return searchStart + index, true
	}
	for size := 1; searchStart == 0 && size < len(text); size++ {
		if bytes.HasPrefix(raw, text[size:]) {
			return -size, true
		}
	}
	return 0, false
}
