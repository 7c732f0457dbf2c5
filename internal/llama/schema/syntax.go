package schema

import (
	"slices"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// Limits that keep a model from filling its answer with white space or digits.
const (
	maxIndentation    = 20
	maxIntegerDigits  = 40
	maxFractionDigits = 24
)

// syntax holds the expressions of JSON that depend on no schema.
type syntax struct {
	*grammar.Grammar
	space, comma, colon, character expression
	// stringRest matches any string after its opening quote.
	stringRest, boolean, anyValue expression
	// These hold the results of compileClass, compileNumber and compileFormat.
	classes, numbers, formats map[string]expression
}

func newSyntax(rules *grammar.Grammar) *syntax {
	s := &syntax{Grammar: rules, classes: map[string]expression{}, numbers: map[string]expression{}, formats: map[string]expression{}}
	blank := s.Literal(" ")
	s.space = s.Choice(grammar.Empty, blank, s.Sequence(s.Literal("\n"), s.Repeat(s.Choice(blank, s.Literal("\t")), 0, maxIndentation)))
	s.comma = s.Sequence(s.Optional(blank), s.Literal(","), s.space)
	s.colon = s.Sequence(s.Optional(blank), s.Literal(":"), s.Optional(blank))
	s.character = s.compileClass(0, utf8.MaxRune)
	s.stringRest = s.Sequence(s.Repeat(s.character, 0, grammar.Unbounded), s.Literal(`"`))
	s.boolean = s.Choice(s.Literal("true"), s.Literal("false"))
	s.anyValue = s.Lazy(func() expression {
		text := s.Sequence(s.Literal(`"`), s.stringRest)
		return s.Choice(text, s.compileNumber(object{}, false), s.boolean, s.Literal("null"),
			s.enclosed("[", s.list(s.anyValue), "]"),
			s.enclosed("{", s.list(s.Sequence(text, s.colon, s.anyValue)), "}"))
	})
	return s
}

// branchOnDigit matches the hexadecimal digit firstDigit+index and then rests[index], for any index.
// Digits with equal rests share an option, since a server tracks each option for each token.
func (s *syntax) branchOnDigit(firstDigit int, rests []expression) expression {
	var options []expression
	for index, rest := range rests {
		if rest == grammar.Nothing || slices.Index(rests, rest) < index {
			continue
		}
		var digits []expression
		for offset, other := range rests {
			if other == rest {
				lower, upper := "0123456789abcdef"[firstDigit+offset], "0123456789ABCDEF"[firstDigit+offset]
				digits = append(digits, s.ByteRange(lower, lower), s.ByteRange(upper, upper))
			}
		}
		options = append(options, s.Sequence(s.Choice(digits...), rest))
	}
	return s.Choice(options...)
}

func (s *syntax) quoted(content expression) expression {
	return s.Sequence(s.Literal(`"`), content, s.Literal(`"`))
}

func (s *syntax) enclosed(opening string, content expression, closing string) expression {
	return s.Sequence(s.Literal(opening), s.space, content, s.space, s.Literal(closing))
}

// list matches any number of items with commas between them.
func (s *syntax) list(item expression) expression {
	return s.Optional(item, s.Repeat(s.Sequence(s.comma, item), 0, grammar.Unbounded))
}

// compileCached returns the result of the first compile for key.
func compileCached(cache map[string]expression, key string, compile func() expression) expression {
	result, isCached := cache[key]
	if !isCached {
		result = compile()
		cache[key] = result
	}
	return result
}
