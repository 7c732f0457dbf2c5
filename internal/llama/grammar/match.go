package grammar

// MatchesEmpty reports whether the input may end at expression.
func (g *Grammar) MatchesEmpty(expression Expression) bool {
	return g.nodes[expression].matchesEmpty
}

// Consume returns what may follow text in expression: Nothing if no match starts with text.
func (g *Grammar) Consume(expression Expression, text string) Expression {
	if len(g.derivatives) > maxDerivativeCount {
		clear(g.derivatives)
	}
	for index := 0; index < len(text) && expression != Nothing; index++ {
		expression = g.getDerivative(expression, text[index])
	}
	return expression
}

func (g *Grammar) getDerivative(expression Expression, value byte) Expression {
	if !g.nodes[expression].firstBytes.contains(value) || !g.ConsumeSteps(1) {
		return Nothing
	}
	index := uint64(expression)<<8 | uint64(value)
	result, isCached := g.derivatives[index]
	if !isCached {
		// A left recursion finds this entry, and ends.
		g.derivatives[index] = Nothing
		result = g.computeDerivative(g.nodes[expression], value)
		g.derivatives[index] = result
	}
	return result
}

func (g *Grammar) computeDerivative(current node, value byte) Expression {
	switch current.kind {
	case kindByteRange:
		if current.low <= int(value) && int(value) <= current.high {
			return Empty
		}
		return Nothing
	case kindPair:
		result := g.pair(g.getDerivative(current.first, value), current.second)
		if g.MatchesEmpty(current.first) {
			return g.Choice(result, g.getDerivative(current.second, value))
		}
		return result
	case kindChoice:
		options := make([]Expression, len(current.alternatives))
		for index, alternative := range current.alternatives {
			options[index] = g.getDerivative(alternative, value)
		}
		return g.Choice(options...)
	case kindRepeat:
		rest := g.Repeat(current.first, current.low-1, SubtractCount(current.high, 1))
		return g.pair(g.getDerivative(current.first, value), rest)
	case kindLazy:
		return g.getDerivative(current.expand(), value)
	default:
		return Nothing
	}
}

// SubtractCount lowers a maxCount of Repeat, unless it is Unbounded.
func SubtractCount(maxCount, count int) int {
	if maxCount == Unbounded {
		return Unbounded
	}
	return maxCount - count
}
