// Package grammar matches bytes against a context-free grammar, one at a time.
//
// The state of a match is itself an expression: the Brzozowski derivative, which
// matches the rest of the input. Equal expressions are stored once and derivatives
// are cached, so the grammar becomes a deterministic automaton as it is used.
package grammar

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
)

// Expression is a set of byte strings. It belongs to the Grammar that made it.
type Expression uint32

const (
	// Nothing matches no string.
	Nothing Expression = iota
	// Empty matches only the empty string.
	Empty
)

// Unbounded is a maxCount of Repeat that sets no limit.
const Unbounded = 1<<31 - 1

type kind uint8

const (
	kindConstant kind = iota
	kindByteRange
	kindPair
	kindChoice
	kindRepeat
	kindLazy
)

// key identifies a node, except for a lazy one.
type key struct {
	kind          kind
	first, second Expression
	// low and high are a range of bytes or of repetitions.
	low, high           int
	encodedAlternatives string
}

type node struct {
	key
	matchesEmpty bool
	// minSize is at most the size of the shortest match, and at most maxExactDistance.
	minSize int16
	// firstBytes has at least the bytes that a match can start with.
	firstBytes   byteSet
	alternatives []Expression
	expand       func() Expression
}

// Grammar holds expressions. It is not safe for concurrent use.
type Grammar struct {
	nodes       []node
	expressions map[key]Expression
	// derivatives is indexed by expression<<8 | byte.
	derivatives map[uint64]Expression
	budget      budget
}

// New returns a grammar with only Nothing and Empty.
func New() *Grammar {
	g := &Grammar{
		nodes:       []node{Nothing: {}, Empty: {matchesEmpty: true}},
		expressions: map[key]Expression{},
		derivatives: map[uint64]Expression{},
	}
	g.SetBudget(context.Background(), math.MaxInt)
	return g
}

// Len returns the number of expressions.
func (g *Grammar) Len() int {
	return len(g.nodes)
}

func (g *Grammar) internNode(value node) Expression {
	if !g.ConsumeSteps(1) {
		return Nothing
	}
	expression, exists := g.expressions[value.key]
	if !exists {
		value.minSize = int16(min(g.computeMinSize(value), maxExactDistance))
		value.alternatives = slices.Clone(value.alternatives) // without the capacity of their duplicates
		g.budget.memorySize += nodeSize + alternativeSize*len(value.alternatives)
		expression = Expression(len(g.nodes))
		g.nodes = append(g.nodes, value)
		g.expressions[value.key] = expression
	}
	return expression
}

func (g *Grammar) computeMinSize(value node) int {
	switch value.kind {
	case kindPair:
		return int(g.nodes[value.first].minSize + g.nodes[value.second].minSize)
	case kindRepeat:
		return int(g.nodes[value.first].minSize) * value.low
	case kindChoice:
		size := maxExactDistance
		for _, alternative := range value.alternatives {
			size = min(size, int(g.nodes[alternative].minSize))
		}
		return size
	default:
		return 1
	}
}

// ByteRange matches one byte from low to high inclusive.
func (g *Grammar) ByteRange(low, high byte) Expression {
	return g.internNode(node{key: key{kind: kindByteRange, low: int(low), high: int(high)}, firstBytes: newByteSet(low, high)})
}

// Literal matches text.
func (g *Grammar) Literal(text string) Expression {
	result := Empty
	for _, value := range slices.Backward([]byte(text)) {
		result = g.pair(g.ByteRange(value, value), result)
	}
	return result
}

// Sequence matches parts in order.
func (g *Grammar) Sequence(parts ...Expression) Expression {
	result := Empty
	for _, part := range slices.Backward(parts) {
		result = g.pair(part, result)
	}
	return result
}

func (g *Grammar) pair(first, second Expression) Expression {
	switch {
	case first == Nothing || second == Nothing:
		return Nothing
	case first == Empty:
		return second
	case second == Empty:
		return first
	}
	firstBytes := g.nodes[first].firstBytes
	if g.MatchesEmpty(first) {
		firstBytes.addAll(g.nodes[second].firstBytes)
	}
	return g.internNode(node{
		firstBytes:   firstBytes,
		key:          key{kind: kindPair, first: first, second: second},
		matchesEmpty: g.MatchesEmpty(first) && g.MatchesEmpty(second),
	})
}

// Choice matches any of options.
func (g *Grammar) Choice(options ...Expression) Expression {
	var alternatives []Expression
	for _, option := range options {
		if !g.ConsumeSteps(1 + len(g.nodes[option].alternatives)) {
			return Nothing
		}
		if g.nodes[option].kind == kindChoice {
			alternatives = append(alternatives, g.nodes[option].alternatives...)
		} else if option != Nothing {
			alternatives = append(alternatives, option)
		}
	}
	slices.Sort(alternatives)
	alternatives = slices.Compact(alternatives)
	switch len(alternatives) {
	case 0:
		return Nothing
	case 1:
		return alternatives[0]
	}
	var encoded []byte
	var firstBytes byteSet
	for _, alternative := range alternatives {
		firstBytes.addAll(g.nodes[alternative].firstBytes)
		encoded = binary.AppendUvarint(encoded, uint64(alternative))
	}
	return g.internNode(node{
		key:          key{kind: kindChoice, encodedAlternatives: string(encoded)},
		matchesEmpty: slices.ContainsFunc(alternatives, g.MatchesEmpty),
		alternatives: alternatives,
		firstBytes:   firstBytes,
	})
}

// Optional matches parts in order, or the empty string.
func (g *Grammar) Optional(parts ...Expression) Expression {
	return g.Choice(Empty, g.Sequence(parts...))
}

// Repeat matches item from minCount to maxCount times.
func (g *Grammar) Repeat(item Expression, minCount, maxCount int) Expression {
	minCount = max(minCount, 0)
	switch {
	case minCount > maxCount || item == Nothing && minCount > 0:
		return Nothing
	case maxCount == 0 || item == Nothing:
		return Empty
	}
	return g.internNode(node{
		key:          key{kind: kindRepeat, first: item, low: minCount, high: maxCount},
		matchesEmpty: minCount == 0 || g.MatchesEmpty(item),
		firstBytes:   g.nodes[item].firstBytes,
	})
}

// Lazy matches the non-empty strings of expand's result. expand runs once, when a
// match first reaches it, so it can describe recursive and infinite expressions.
func (g *Grammar) Lazy(expand func() Expression) Expression {
	return g.LazySubset(Nothing, 0, expand)
}

// LazySubset is Lazy for one of more states than FormatGBNF can list. That writes superset
// instead, unless the state is near the start of its expression or superset is Nothing.
// The result of expand has at most successorCount further states.
func (g *Grammar) LazySubset(superset Expression, successorCount int, expand func() Expression) Expression {
	g.budget.memorySize += nodeSize
	g.nodes = append(g.nodes, node{key: key{kind: kindLazy, first: superset, high: successorCount}, minSize: 1, firstBytes: newByteSet(0, 0xff), expand: sync.OnceValue(expand)})
	return Expression(len(g.nodes) - 1)
}
