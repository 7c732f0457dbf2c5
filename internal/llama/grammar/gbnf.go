package grammar

import (
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"unicode/utf8"
)

const (
	// maxGBNFSize limits the text that a server must parse for one request.
	maxGBNFSize = 4 << 20
	// maxExpansionCount limits the results of Lazy in it, which are slow to expand and can be infinitely many.
	maxExpansionCount = 4096
	// repeatBlockSize is the number of repetitions that one rule counts. Servers limit {m,n}, or expand it.
	repeatBlockSize = 128
	// maxExactCount is the largest number of optional repetitions that FormatGBNF limits.
	maxExactCount = 1 << 16
	// Results of LazySubset are exact within maxExactDistance bytes of the start, the nearest first,
	// until the text names maxExactStateCount of them. The caller checks each token, and
	// exports the rest again if one is invalid.
	maxExactDistance   = 256
	maxExactStateCount = 1024
)

var errGBNFTooLarge = errors.New("the grammar is too large for the server")

// span is a range of code points, or of their last bits, and what follows them.
type span struct {
	low, high rune
	rest      Expression
}

type spanKey struct {
	expression Expression
	byteCount  int
}

// gbnfWriter writes one rule for each expression that is neither a sequence nor a class of characters.
type gbnfWriter struct {
	*Grammar
	text []byte
	// distances holds for each named expression the fewest bytes that can precede it, up to maxExactDistance.
	distances map[Expression]int
	// pending holds the named expressions of each distance, and distance is that of the rule being written.
	pending  [maxExactDistance + 1][]Expression
	distance int
	spans    map[spanKey][]span

	expansionCount, stateCount int
}

// FormatGBNF returns expression in the grammar notation of llama.cpp, which matches code points instead of
// bytes. expression must not start inside a character. The result matches at least its strings of valid UTF-8.
func (g *Grammar) FormatGBNF(expression Expression) (string, error) {
	w := &gbnfWriter{Grammar: g, text: []byte("root ::="), distances: map[Expression]int{}, spans: map[spanKey][]span{}}
	w.writeSequence(expression, 0)
	for w.distance = range w.pending {
		for index := 0; index < len(w.pending[w.distance]) && w.hasSpace(); index++ {
			if rule := w.pending[w.distance][index]; w.distances[rule] == w.distance {
				w.text = fmt.Appendf(w.text, "\nr%d ::=", rule)
				w.writeRule(rule)
			}
		}
	}
	if g.GetError() == nil && !w.hasSpace() {
		return "", errGBNFTooLarge
	}
	return string(append(w.text, '\n')), g.GetError()
}

func (w *gbnfWriter) hasSpace() bool {
	return len(w.text) <= maxGBNFSize && w.expansionCount <= maxExpansionCount && w.ConsumeSteps(1)
}

// isLeadingByte reports whether expression matches only the first byte of longer characters.
func (w *gbnfWriter) isLeadingByte(expression Expression) bool {
	current := &w.nodes[expression]
	return current.kind == kindByteRange && current.low >= 0xc2 && current.high <= 0xf4
}

// writeSequence writes expression, which follows at least offset bytes of its rule.
func (w *gbnfWriter) writeSequence(expression Expression, offset int) {
	for w.nodes[expression].kind == kindPair && !w.isLeadingByte(w.nodes[expression].first) && w.hasSpace() {
		current := w.nodes[expression]
		w.writeSequence(current.first, offset)
		offset += int(w.nodes[current.first].minSize)
		expression = current.second
	}
	switch {
	case expression == Empty:
		w.text = append(w.text, ` ""`...)
	case expression == Nothing || w.nodes[expression].kind == kindByteRange:
		w.writeBytes(w.nodes[expression].firstBytes)
	default:
		w.queueRule(expression, min(w.distance+offset, maxExactDistance))
		w.text = strconv.AppendUint(append(w.text, " r"...), uint64(expression), 10)
	}
}

func (w *gbnfWriter) queueRule(expression Expression, distance int) {
	if previous, isNamed := w.distances[expression]; !isNamed || distance < previous {
		w.distances[expression] = distance
		w.pending[distance] = append(w.pending[distance], expression)
	}
}

// expandLazy returns the expansion of expression, or its superset.
func (w *gbnfWriter) expandLazy(expression Expression) Expression {
	current := w.nodes[expression]
	if current.first == Nothing {
		w.expansionCount++
	} else if w.distance == maxExactDistance || w.stateCount > maxExactStateCount {
		return current.first
	}
	w.stateCount += current.high
	return current.expand()
}

// writeBytes writes the class for a set of single bytes. Only arbitrary text has 0xff, and then all characters.
func (w *gbnfWriter) writeBytes(set byteSet) {
	var ranges []span
	for value := range rune(utf8.RuneSelf) {
		if set.contains(byte(value)) {
			ranges = appendSpan(ranges, span{low: value, high: value})
		}
	}
	if set.contains(0xff) {
		ranges = appendSpan(ranges, span{low: utf8.RuneSelf, high: 0xd7ff})
		ranges = append(ranges, span{low: 0xe000, high: utf8.MaxRune})
	}
	if len(ranges) == 0 {
		ranges = []span{{low: utf8.MaxRune, high: utf8.MaxRune}} // GBNF has no empty class, and this is a noncharacter.
	}
	w.writeClass(ranges...)
}

func (w *gbnfWriter) writeClass(ranges ...span) {
	writeCharacter := func(character rune) {
		switch {
		case character >= '0' && character <= '9', character|0x20 >= 'a' && character|0x20 <= 'z':
			w.text = append(w.text, byte(character))
		case character <= 0xffff:
			w.text = fmt.Appendf(w.text, `\u%04x`, character)
		default:
			w.text = fmt.Appendf(w.text, `\U%08x`, character)
		}
	}
	w.text = append(w.text, " ["...)
	for _, current := range ranges {
		if writeCharacter(current.low); current.high > current.low {
			w.text = append(w.text, '-')
			writeCharacter(current.high)
		}
	}
	w.text = append(w.text, ']')
}

func (w *gbnfWriter) writeRule(expression Expression) {
	switch current := w.nodes[expression]; current.kind {
	case kindLazy:
		w.writeSequence(w.removeEmpty(w.expandLazy(expression)), 0)
	case kindRepeat:
		w.writeSequence(w.unrollRepeat(expression), 0)
	case kindPair:
		w.writeOptions([]Expression{expression})
	default:
		w.writeOptions(current.alternatives)
	}
}

// writeOptions joins the characters that have the same rest in one class. A server tracks each option
// for each token of its vocabulary, which takes minutes for the hundreds of ranges of a Unicode category.
func (w *gbnfWriter) writeOptions(alternatives []Expression) {
	isFirst := true
	startOption := func() {
		if !isFirst {
			w.text = append(w.text, " |"...)
		}
		isFirst = false
	}
	var singleBytes byteSet
	var rests []Expression
	classes := map[Expression][]span{}
	for _, alternative := range alternatives {
		switch current := w.nodes[alternative]; {
		case current.kind == kindByteRange:
			singleBytes.addAll(current.firstBytes)
		case current.kind == kindPair && w.isLeadingByte(current.first):
			for _, character := range w.listCharacters(alternative) {
				if classes[character.rest] == nil {
					rests = append(rests, character.rest)
				}
				classes[character.rest] = appendSpan(classes[character.rest], character)
			}
		default:
			startOption()
			w.writeSequence(alternative, 0)
		}
	}
	for _, rest := range rests {
		startOption()
		w.writeClass(classes[rest]...)
		w.writeSequence(rest, 1)
	}
	if singleBytes != (byteSet{}) || isFirst {
		startOption()
		w.writeBytes(singleBytes)
	}
}

// unrollRepeat returns an equivalent of a repetition that starts with its item. It is
// unambiguous, because a server tracks every way to match the output.
func (w *gbnfWriter) unrollRepeat(expression Expression) Expression {
	current := w.nodes[expression]
	item, low, high := w.removeEmpty(current.first), current.low, current.high
	if current.matchesEmpty {
		low = 0
	}
	if high-low > maxExactCount {
		high = Unbounded
	}
	block := w.Repeat(item, repeatBlockSize, repeatBlockSize)
	switch {
	case low > repeatBlockSize:
		return w.pair(block, w.Repeat(item, low-repeatBlockSize, SubtractCount(high, repeatBlockSize)))
	case low > 0:
		return w.pair(item, w.Repeat(item, low-1, SubtractCount(high, 1)))
	case high >= repeatBlockSize && high != Unbounded:
		return w.Choice(w.Repeat(item, 0, repeatBlockSize-1), w.pair(block, w.Repeat(item, 0, high-repeatBlockSize)))
	default:
		return w.Optional(item, w.Repeat(item, 0, SubtractCount(high, 1)))
	}
}

// removeEmpty matches the other strings of expression. Repeating the empty string would be a left recursion.
func (w *gbnfWriter) removeEmpty(expression Expression) Expression {
	current := w.nodes[expression]
	switch {
	case !current.matchesEmpty:
		return expression
	case !w.ConsumeSteps(1):
		return Nothing
	case current.kind == kindPair:
		return w.Choice(w.pair(w.removeEmpty(current.first), current.second), w.removeEmpty(current.second))
	case current.kind == kindRepeat:
		return w.Repeat(w.removeEmpty(current.first), 1, current.high)
	}
	var options []Expression
	for _, alternative := range current.alternatives {
		options = append(options, w.removeEmpty(alternative))
	}
	return w.Choice(options...)
}

// listCharacters returns the first characters of a pair that starts with a leading byte.
func (w *gbnfWriter) listCharacters(expression Expression) (characters []span) {
	current := w.nodes[expression]
	for leading := w.nodes[current.first].low; leading <= w.nodes[current.first].high; leading++ {
		byteCount := bits.LeadingZeros8(^byte(leading)) - 1
		start := rune(leading&(0x3f>>byteCount)) << (6 * byteCount)
		for _, suffix := range w.listSuffixes(current.second, byteCount) {
			characters = appendSpan(characters, span{start + suffix.low, start + suffix.high, suffix.rest})
		}
	}
	return characters
}

// listSuffixes returns the values of the byteCount continuation bytes with which expression can start.
func (w *gbnfWriter) listSuffixes(expression Expression, byteCount int) []span {
	if expression == Nothing {
		return nil
	}
	if byteCount == 0 {
		return []span{{rest: expression}}
	}
	suffixes, isCached := w.spans[spanKey{expression, byteCount}]
	if !isCached {
		for value := range rune(64) {
			start := value << (6 * (byteCount - 1))
			for _, suffix := range w.listSuffixes(w.getDerivative(expression, 0x80|byte(value)), byteCount-1) {
				suffixes = appendSpan(suffixes, span{start + suffix.low, start + suffix.high, suffix.rest})
			}
		}
		w.spans[spanKey{expression, byteCount}] = suffixes
	}
	return suffixes
}

// appendSpan joins next to the last of spans if it continues that.
func appendSpan(spans []span, next span) []span {
	if count := len(spans); count > 0 && spans[count-1].high+1 == next.low && spans[count-1].rest == next.rest {
		spans[count-1].high = next.high
		return spans
	}
	return append(spans, next)
}
