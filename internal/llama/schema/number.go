package schema

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

// parseNumber returns the value of a valid JSON number, rounded to what clients can
// represent. A long exponent therefore costs nothing.
func parseNumber(number json.Number) *big.Rat {
	integer, err := number.Int64()
	if err == nil {
		return big.NewRat(integer, 1)
	}
	// On overflow the value is infinite.
	value, _ := number.Float64()
	result, _ := new(big.Rat).SetString(strconv.FormatFloat(min(max(value, -math.MaxFloat64), math.MaxFloat64), 'g', -1, 64))
	return result
}

func getPowerOfTen(exponent int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

// getUnits returns a keyword's value in units of the last fraction digit, or nil.
func getUnits(schema object, keyword string) *big.Rat {
	number, isNumber := schema.Values[keyword].(json.Number)
	if !isNumber {
		return nil
	}
	return convertToUnits(number)
}

func convertToUnits(number json.Number) *big.Rat {
	value := parseNumber(number)
	return value.Mul(value, new(big.Rat).SetInt(getPowerOfTen(maxFractionDigits)))
}

// getBound returns the largest allowed value of sign times the number, in units.
func getBound(schema object, inclusiveKeyword, exclusiveKeyword string, sign int64) *big.Int {
	bound := getPowerOfTen(maxIntegerDigits + maxFractionDigits)
	for _, keyword := range []string{inclusiveKeyword, exclusiveKeyword} {
		units := getUnits(schema, keyword)
		if units == nil {
			continue
		}
		numerator := new(big.Int).Mul(units.Num(), big.NewInt(sign))
		// In draft 4, the exclusive keyword is a flag on the inclusive one.
		if keyword == exclusiveKeyword || schema.Values[exclusiveKeyword] == true {
			numerator.Sub(numerator, big.NewInt(1))
		}
		bound = getSmaller(bound, numerator.Div(numerator, units.Denom()))
	}
	return bound
}

// getFloatBound is getBound for a number that clients parse as a float64, which must not round to an excluded value.
func getFloatBound(schema object, inclusiveKeyword, exclusiveKeyword string, sign int64) *big.Int {
	bound := getBound(schema, inclusiveKeyword, exclusiveKeyword, sign)
	if schema.Values[exclusiveKeyword] == true {
		exclusiveKeyword = inclusiveKeyword
	}
	number, isNumber := schema.Values[exclusiveKeyword].(json.Number)
	if !isNumber {
		return bound
	}
	excluded, _ := parseNumber(number).Float64()
	largest := math.Nextafter(float64(sign)*excluded, -math.MaxFloat64)
	units := convertToUnits(json.Number(strconv.FormatFloat(largest, 'g', -1, 64)))
	return getSmaller(bound, new(big.Int).Div(units.Num(), units.Denom()))
}

func getSmaller(first, second *big.Int) *big.Int {
	if first.Cmp(second) < 0 {
		return first
	}
	return second
}

func (c *compiler) compileNumber(schema object, isInteger bool) expression {
	getLimit := getFloatBound
	step := big.NewInt(1)
	lastExponent := 0
	if isInteger {
		getLimit = getBound
		step = getPowerOfTen(maxFractionDigits)
		lastExponent = maxFractionDigits
	}
	high := getLimit(schema, "maximum", "exclusiveMaximum", 1)
	negatedLow := getLimit(schema, "minimum", "exclusiveMinimum", -1)
	if multiple := getUnits(schema, "multipleOf"); multiple != nil && multiple.Sign() > 0 {
		divisor := new(big.Int).GCD(nil, nil, step, multiple.Num())
		step.Mul(step, multiple.Num()).Div(step, divisor)
	}
	positive := magnitudes{c.Grammar, new(big.Int).Neg(negatedLow), high, step, lastExponent, map[string]expression{}}
	negative := magnitudes{c.Grammar, new(big.Int).Neg(getSmaller(high, big.NewInt(-1))), negatedLow, step, lastExponent, map[string]expression{}}
	return c.Choice(positive.compileAll(), c.Sequence(c.Literal("-"), negative.compileAll()))
}

// magnitudes is the set of non-negative multiples of step from low to high, in units.
type magnitudes struct {
	rules           *grammar.Grammar
	low, high, step *big.Int
	// lastExponent is the power of ten, in units, of the last digit that may be written.
	lastExponent int
	// rests holds the results of compileRest. Most prefixes share one, so the grammar stays small.
	rests map[string]expression
}

// intersects reports whether the set has a member in [start, start+size).
func (m magnitudes) intersects(start, size *big.Int) bool {
	end := new(big.Int).Add(start, size)
	largest := new(big.Int).Div(getSmaller(m.high, end.Sub(end, big.NewInt(1))), m.step)
	largest.Mul(largest, m.step)
	return largest.Cmp(start) >= 0 && largest.Cmp(m.low) >= 0
}

// compileAll has an alternative for each length of the integer part.
func (m magnitudes) compileAll() expression {
	const firstExponent = maxFractionDigits + maxIntegerDigits - 1
	if !m.intersects(new(big.Int), getPowerOfTen(firstExponent+1)) {
		return grammar.Nothing
	}
	return m.rules.Lazy(func() expression {
		var options []expression
		for exponent := maxFractionDigits; exponent <= firstExponent; exponent++ {
			options = append(options, m.compileDigit(new(big.Int), exponent))
		}
		return m.rules.Choice(options...)
	})
}

// compileDigit matches the digit for 10^exponent and all that follows. The digits
// before it have the value prefix.
func (m magnitudes) compileDigit(prefix *big.Int, exponent int) expression {
	size := getPowerOfTen(exponent)
	var options []expression
	for digit := range 10 {
		value := big.NewInt(int64(digit))
		value.Mul(value, size).Add(value, prefix)
		isLeadingZero := value.Sign() == 0 && exponent > maxFractionDigits
		if !isLeadingZero && m.intersects(value, size) {
			options = append(options, m.rules.Sequence(m.rules.Literal(strconv.Itoa(digit)), m.compileRest(value, exponent)))
		}
	}
	return m.rules.Choice(options...)
}

// compileRest matches what follows the digit for 10^exponent.
func (m magnitudes) compileRest(value *big.Int, exponent int) expression {
	size := getPowerOfTen(exponent)
	lowOffset, highOffset := new(big.Int).Sub(m.low, value), new(big.Int).Sub(m.high, value)
	if lowOffset.Sign() < 0 {
		lowOffset.SetInt64(0)
	}
	key := fmt.Sprint(exponent, lowOffset, getSmaller(highOffset, size), new(big.Int).Mod(value, m.step))
	rest, isCached := m.rests[key]
	if isCached {
		return rest
	}
	if exponent > m.lastExponent {
		rest = m.rules.Lazy(func() expression { return m.compileDigit(value, exponent-1) })
	}
	if exponent == maxFractionDigits {
		rest = m.rules.Sequence(m.rules.Literal("."), rest)
	}
	if exponent <= maxFractionDigits && m.intersects(value, big.NewInt(1)) {
		rest = m.rules.Optional(rest)
	}
	m.rests[key] = rest
	return rest
}
