package schema

import (
	regexpsyntax "regexp/syntax"
	"slices"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// compileMatches matches the strings of a result of parsePattern that have a permitted length.
func (s *syntax) compileMatches(parsed *pattern, minLength, maxLength int) expression {
	if limitLength(parsed, minLength, maxLength) {
		return s.quoted(s.compilePattern(parsed))
	}
	program, _ := regexpsyntax.Compile(parsed.Simplify()) // It never fails.
	counter := &lengthCounter{syntax: s, program: program, states: map[lengthState]expression{}}
	counter.listSuccessors()
	counter.measureRests(minLength)
	if s.GetError() != nil {
		return grammar.Nothing
	}
	return s.Sequence(s.Literal(`"`), counter.compileState(lengthState{uint32(program.Start), minLength, maxLength}))
}

// limitLength reports whether parsed has exactly its matches of a permitted length. It achieves
// that if only the count of one repeated character varies, which needs no lengthCounter.
func limitLength(parsed *pattern, minLength, maxLength int) bool {
	shortest, longest := measureLength(parsed)
	if minLength <= shortest && longest <= maxLength {
		return true
	}
	if parsed.Op == regexpsyntax.OpConcat || parsed.Op == regexpsyntax.OpCapture {
		var varying []*pattern
		for _, part := range parsed.Sub {
			if partShortest, partLongest := measureLength(part); partShortest < partLongest {
				varying = append(varying, part)
			} else {
				minLength, maxLength = minLength-partShortest, grammar.SubtractCount(maxLength, partShortest)
			}
		}
		return len(varying) == 1 && limitLength(varying[0], minLength, maxLength)
	}
	minCount, maxCount := getRepeatCounts(parsed)
	if minCount == maxCount || max(minCount, minLength) > min(maxCount, maxLength) {
		return false
	}
	if itemShortest, itemLongest := measureLength(parsed.Sub[0]); itemShortest != 1 || itemLongest != 1 {
		return false
	}
	parsed.Op, parsed.Min, parsed.Max = regexpsyntax.OpRepeat, max(minCount, minLength), min(maxCount, maxLength)
	return true
}

// lengthState is an instruction of a program, and the limits on the length of the rest of the string.
type lengthState struct {
	index                uint32
	minLength, maxLength int
}

// lengthCounter runs a pattern's automaton and counts its characters.
type lengthCounter struct {
	*syntax
	program *regexpsyntax.Prog
	// successors holds the instructions that can consume the next character or end the match, for
	// the start and for the index after each character.
	successors [][]uint32
	// classes holds what each instruction consumes.
	classes []expression
	// restLengths[minLength][index] is the shortest length from minLength on that can follow index, or Unbounded.
	restLengths [][]int32
	states      map[lengthState]expression
}

func (l *lengthCounter) listSuccessors() {
	instructions := l.program.Inst
	l.successors, l.classes = make([][]uint32, len(instructions)), make([]expression, len(instructions))
	starts := []uint32{uint32(l.program.Start)}
	for index, instruction := range instructions {
		if ranges := instruction.Rune; len(ranges) > 0 {
			if len(ranges) == 1 {
				ranges = []rune{ranges[0], ranges[0]}
			}
			l.classes[index] = l.compileClass(ranges...)
			starts = append(starts, instruction.Out)
		}
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		l.addSuccessors(start, start, map[uint32]bool{})
	}
}

func (l *lengthCounter) addSuccessors(start, index uint32, isVisited map[uint32]bool) {
	if isVisited[index] || !l.ConsumeSteps(1) {
		return
	}
	isVisited[index] = true
	switch instruction := l.program.Inst[index]; instruction.Op {
	case regexpsyntax.InstAlt:
		l.addSuccessors(start, instruction.Out, isVisited)
		l.addSuccessors(start, instruction.Arg, isVisited)
	case regexpsyntax.InstNop, regexpsyntax.InstCapture, regexpsyntax.InstEmptyWidth:
		l.addSuccessors(start, instruction.Out, isVisited)
	default:
		if instruction.Op == regexpsyntax.InstMatch || l.classes[index] != grammar.Nothing {
			l.successors[start] = append(l.successors[start], index)
		}
	}
}

func (l *lengthCounter) measureRests(minLength int) {
	lengths := slices.Repeat([]int32{grammar.Unbounded}, len(l.successors))
	for l.shortenRests(lengths, lengths, true) {
	}
	l.restLengths = [][]int32{lengths}
	for len(l.restLengths) <= minLength && l.GetError() == nil {
		longer := slices.Repeat([]int32{grammar.Unbounded}, len(lengths))
		l.shortenRests(longer, lengths, false)
		l.restLengths, lengths = append(l.restLengths, longer), longer
	}
}

// shortenRests lowers lengths to one character more than a successor has in nextLengths, and reports whether any changed.
func (l *lengthCounter) shortenRests(lengths, nextLengths []int32, mayEnd bool) (hasChanged bool) {
	for index, successors := range slices.Backward(l.successors) {
		if !l.ConsumeSteps(1 + len(successors)/8) {
			return false
		}
		for _, successor := range successors {
			length := grammar.Unbounded
			if instruction := &l.program.Inst[successor]; instruction.Op != regexpsyntax.InstMatch {
				length = int(nextLengths[instruction.Out]) + 1
			} else if mayEnd {
				length = 0
			}
			if length < int(lengths[index]) {
				lengths[index], hasChanged = int32(length), true
			}
		}
	}
	return hasChanged
}

// compileState matches the rest of the string with its closing quote.
func (l *lengthCounter) compileState(state lengthState) expression {
	if length := int(l.restLengths[state.minLength][state.index]); length == grammar.Unbounded || length > state.maxLength {
		return grammar.Nothing
	}
	if _, isKnown := l.states[state]; !isKnown {
		l.states[state] = l.LazySubset(l.stringRest, len(l.successors[state.index]), func() expression {
			var options []expression
			for _, successor := range l.successors[state.index] {
				if instruction := &l.program.Inst[successor]; instruction.Op != regexpsyntax.InstMatch {
					next := lengthState{instruction.Out, max(state.minLength-1, 0), grammar.SubtractCount(state.maxLength, 1)}
					options = append(options, l.Sequence(l.classes[successor], l.compileState(next)))
				} else if state.minLength == 0 {
					options = append(options, l.Literal(`"`))
				}
			}
			return l.Choice(options...)
		})
	}
	return l.states[state]
}
