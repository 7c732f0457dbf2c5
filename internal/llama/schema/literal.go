package schema

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

func isDecimal(value any) bool {
	number, isNumber := value.(json.Number)
	return isNumber && strings.ContainsAny(number.String(), ".eE")
}

func (c *compiler) compileValues(schema object) expression {
	values := c.listValues(schema)
	if len(values) == 1 && c.unionDepth == 0 && getTypeName(values[0]) == "string" {
		// No other value is possible, so escapes would only cost tokens.
		if encoded := encodeValue(values[0]); c.hasSpaceFor(encoded) {
			return c.Literal(encoded)
		}
	}
	allowsDecimals := slices.ContainsFunc(values, isDecimal) || schema.Has("type") && includesType(c.getTypes(schema), "number")
	var options []expression
	for _, value := range values {
		options = append(options, c.compileLiteral(value, allowsDecimals))
	}
	return c.Choice(options...)
}

// compileLiteral matches the spellings of value. With allowsDecimals, those of 1 include 1.0.
func (c *compiler) compileLiteral(value any, allowsDecimals bool) expression {
	if !c.isWithinLimits() {
		return grammar.Nothing
	}
	switch value := value.(type) {
	case string:
		return c.Sequence(c.Literal(`"`), c.compileStringRest(value))
	case json.Number:
		if !allowsDecimals {
			return c.Literal(value.String())
		}
		return c.compileConstant(value)
	case []any:
		var parts []expression
		for _, item := range value {
			parts = append(parts, c.comma, c.compileLiteral(item, isDecimal(item)))
		}
		return c.enclosed("[", c.Sequence(parts[min(len(parts), 1):]...), "]")
	case object:
		var members []member
		for _, name := range value.Keys {
			members = append(members, c.newMember(name, c.compileLiteral(value.Values[name], isDecimal(value.Values[name])), true))
		}
		return c.compileMembers(members, grammar.Nothing, false)
	default:
		return c.Literal(encodeValue(value))
	}
}

// compileConstant matches number with and without an exponent and trailing zeros.
func (s *syntax) compileConstant(number json.Number) expression {
	compilePadded := func(text string) expression {
		zeros := s.Repeat(s.Literal("0"), 1, maxFractionDigits)
		if strings.Contains(text, ".") {
			return s.Sequence(s.Literal(text), s.Optional(zeros))
		}
		return s.Sequence(s.Literal(text), s.Optional(s.Literal("."), zeros))
	}
	value, err := number.Float64()
	if err != nil || convertFloat(value).Cmp(parseNumber(number)) != 0 { // No float64 has its value.
		return s.Literal(number.String())
	}
	plain := strconv.FormatFloat(value, 'f', -1, 64)
	mantissa, digits, _ := strings.Cut(strconv.FormatFloat(value, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(digits)
	spellings := s.Choice(compilePadded(plain), s.Sequence(compilePadded(mantissa), s.compileExponent(exponent, exponent)))
	if number.String() == plain {
		return spellings
	}
	return s.Choice(spellings, s.Literal(number.String()))
}

// compileStringRest matches text and a closing quote.
func (c *compiler) compileStringRest(text string) expression {
	if !c.hasSpaceFor(text) {
		return grammar.Nothing
	}
	return c.compileCharacters([]rune(text), c.Literal(`"`))
}

func (c *compiler) hasSpaceFor(text string) bool {
	if c.Len()+len(text) > maxExpressionCount {
		c.setError("the schema is too large: its names and values need more than %d grammar nodes", maxExpressionCount)
	}
	return c.isWithinLimits()
}
