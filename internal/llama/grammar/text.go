package grammar

import "unicode/utf8"

// encodedRanges lists the code points of each UTF-8 length, without the surrogates.
var encodedRanges = [][2]rune{{0, 0x7f}, {0x80, 0x7ff}, {0x800, 0xd7ff}, {0xe000, 0xffff}, {0x10000, utf8.MaxRune}}

// RuneRange matches the UTF-8 encoding of one code point from low to high inclusive.
func (g *Grammar) RuneRange(low, high rune) Expression {
	var options []Expression
	for _, bounds := range encodedRanges {
		first := max(low, bounds[0])
		last := min(high, bounds[1])
		if first <= last {
			options = append(options, g.encodingRange(string(first), string(last)))
		}
	}
	return g.Choice(options...)
}

// encodingRange matches the UTF-8 suffixes from low to high, which have equal lengths.
func (g *Grammar) encodingRange(low, high string) Expression {
	if len(low) == 1 {
		return g.ByteRange(low[0], high[0])
	}
	if low[0] == high[0] {
		return g.pair(g.Literal(low[:1]), g.encodingRange(low[1:], high[1:]))
	}
	lowest := "\x80\x80\x80"[:len(low)-1]
	highest := "\xbf\xbf\xbf"[:len(low)-1]
	ends := g.Choice(
		g.pair(g.Literal(low[:1]), g.encodingRange(low[1:], highest)),
		g.pair(g.Literal(high[:1]), g.encodingRange(lowest, high[1:])),
	)
	if low[0]+1 == high[0] {
		return ends
	}
	return g.Choice(ends, g.pair(g.ByteRange(low[0]+1, high[0]-1), g.encodingRange(lowest, highest)))
}

// TextUntil matches any bytes up to and including the first occurrence of tag, and
// then next. With isTagOptional it also matches all strings without tag. The first
// byte of tag must not recur in it.
func (g *Grammar) TextUntil(tag string, next Expression, isTagOptional bool) Expression {
	// states[n] follows a text that ends with tag[:n].
	states := make([]Expression, len(tag)+1)
	states[len(tag)] = next
	for length := range len(tag) {
		states[length] = g.Lazy(func() Expression {
			var otherBytes []Expression
			for value := range 256 {
				if byte(value) != tag[0] && byte(value) != tag[length] {
					otherBytes = append(otherBytes, g.ByteRange(byte(value), byte(value)))
				}
			}
			return g.Choice(
				g.pair(g.Choice(otherBytes...), states[0]),
				g.pair(g.Literal(tag[:1]), states[1]),
				g.pair(g.Literal(tag[length:length+1]), states[length+1]),
			)
		})
		if isTagOptional {
			states[length] = g.Optional(states[length])
		}
	}
	return states[0]
}

// ReplaceRests matches expression, except that rests decides what follows each of its keys. It
// splits characters into their bytes, so FormatGBNF cannot write its result.
func (g *Grammar) ReplaceRests(expression Expression, rests map[string]Expression) Expression {
	if rest, isComplete := rests[""]; isComplete {
		return rest
	}
	if len(rests) == 0 {
		return expression
	}
	result := g.Lazy(func() Expression {
		var suffixes [256]map[string]Expression
		for prefix, rest := range rests {
			if suffixes[prefix[0]] == nil {
				suffixes[prefix[0]] = map[string]Expression{}
			}
			suffixes[prefix[0]][prefix[1:]] = rest
		}
		var options []Expression
		for value := range suffixes {
			rest := g.ReplaceRests(g.getDerivative(expression, byte(value)), suffixes[value])
			options = append(options, g.pair(g.ByteRange(byte(value), byte(value)), rest))
		}
		return g.Choice(options...)
	})
	if g.MatchesEmpty(expression) {
		return g.Optional(result)
	}
	return result
}
