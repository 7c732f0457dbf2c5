package schema

import (
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// Limits that keep a model from filling its answer with white space or digits.
const (
	maxIndentation    = 20
	maxIntegerDigits  = 20
	maxFractionDigits = 15
)

// syntax holds the expressions of JSON that depend on no schema.
type syntax struct {
	*grammar.Grammar
	space, comma, colon, character expression
	boolean, anyValue              expression
}

func newSyntax(rules *grammar.Grammar) *syntax {
	s := &syntax{Grammar: rules}
	blank := s.Literal(" ")
	s.space = s.Choice(grammar.Empty, blank, s.Sequence(s.Literal("\n"), s.Repeat(s.Choice(blank, s.Literal("\t")), 0, maxIndentation)))
	s.comma = s.Sequence(s.Literal(","), s.space)
	s.colon = s.Sequence(s.Literal(":"), s.Optional(blank))
	s.character = s.characterRange(0, utf8.MaxRune)
	s.boolean = s.Choice(s.Literal("true"), s.Literal("false"))

	digit := s.ByteRange('0', '9')
	positive := s.Sequence(s.ByteRange('1', '9'), s.Repeat(digit, 0, maxIntegerDigits-1))
	integer := s.Sequence(s.Optional(s.Literal("-")), s.Choice(s.Literal("0"), positive))
	fraction := s.Optional(s.Literal("."), s.Repeat(digit, 1, maxFractionDigits))
	exponent := s.Optional(s.Literal("e"), s.Choice(grammar.Empty, s.Literal("+"), s.Literal("-")), s.Repeat(digit, 1, 2))
	number := s.Sequence(integer, fraction, exponent)

	s.anyValue = s.Lazy(func() expression {
		text := s.quoted(s.Repeat(s.character, 0, grammar.Unbounded))
		return s.Choice(text, number, s.boolean, s.Literal("null"),
			s.enclosed("[", s.list(s.anyValue), "]"),
			s.enclosed("{", s.list(s.Sequence(text, s.colon, s.anyValue)), "}"))
	})
	return s
}

// characterRange matches one code point from low to high inside a string.
func (s *syntax) characterRange(low, high rune) expression {
	options := []expression{
		s.RuneRange(max(low, ' '), min(high, '"'-1)),
		s.RuneRange(max(low, '"'+1), min(high, '\\'-1)),
		s.RuneRange(max(low, '\\'+1), high),
	}
	for value := low; value <= min(high, '\\'); value++ {
		if value < ' ' || value == '"' || value == '\\' {
			encoded := encodeValue(string(value))
			options = append(options, s.Literal(encoded[1:len(encoded)-1]))
		}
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
