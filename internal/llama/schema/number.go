package schema

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

const (
	// maxDecade limits the exponent of a number in scientific notation, to about the range of a float64.
	maxDecade = 308
	// minMantissaDecade and maxMantissaDecade limit a mantissa to the range from 0.01 to below 10,000.
	minMantissaDecade, maxMantissaDecade = -2, 3
)

// These limit the magnitude of a number other than 0.
var smallestFloat, largestFloat = convertFloat(math.Pow10(-maxDecade)), convertFloat(math.MaxFloat64)

// parseNumber returns the value of a valid JSON number. Unless it is an integer that a grammar can
// write, it is rounded to what clients can represent. A long exponent therefore costs nothing.
func parseNumber(number json.Number) *big.Rat {
	text := number.String()
	if isDecimal(number) || len(text) > len("-")+maxIntegerDigits {
		// On overflow the value is infinite.
		value, _ := number.Float64()
		return convertFloat(value)
	}
	result, _ := new(big.Rat).SetString(text)
	return result
}

// convertFloat returns the shortest decimal that rounds to value.
func convertFloat(value float64) *big.Rat {
	result, _ := new(big.Rat).SetString(strconv.FormatFloat(min(max(value, -math.MaxFloat64), math.MaxFloat64), 'g', -1, 64))
	return result
}

// shiftDecimal returns value times 10^exponent.
func shiftDecimal(value *big.Rat, exponent int) *big.Rat {
	if exponent < 0 {
		return new(big.Rat).Quo(value, new(big.Rat).SetInt(getPowerOfTen(-exponent)))
	}
	return new(big.Rat).Mul(value, new(big.Rat).SetInt(getPowerOfTen(exponent)))
}

// getDecade returns the exponent of the first digit of a positive value.
func getDecade(value *big.Rat) int {
	decade := len(value.Num().String()) - len(value.Denom().String())
	if shiftDecimal(value, -decade).Cmp(big.NewRat(1, 1)) < 0 {
		decade--
	}
	return decade
}

// getBound returns the upper bound of sign times the number.
func getBound(schema object, inclusiveKeyword, exclusiveKeyword string, sign int64) (bound *big.Rat, isExcluded bool) {
	bound = largestFloat
	for _, keyword := range []string{inclusiveKeyword, exclusiveKeyword} {
		number, isNumber := schema.Values[keyword].(json.Number)
		if !isNumber {
			continue
		}
		if value := new(big.Rat).Mul(parseNumber(number), big.NewRat(sign, 1)); value.Cmp(bound) <= 0 {
			// In draft 4, the exclusive keyword is a flag on the inclusive one.
			bound, isExcluded = value, keyword == exclusiveKeyword || schema.Values[exclusiveKeyword] == true
		}
	}
	return bound, isExcluded
}

// getLargest returns the largest value within a result of getBound. Clients parse any number but
// an integer as a float64, which must not round to an excluded value.
func getLargest(bound *big.Rat, isExcluded, isInteger bool) *big.Rat {
	switch {
	case !isExcluded:
		return bound
	case isInteger:
		return new(big.Rat).Sub(bound, new(big.Rat).SetFrac(big.NewInt(1), bound.Denom()))
	}
	excluded, _ := bound.Float64()
	return convertFloat(math.Nextafter(excluded, -math.MaxFloat64))
}

// numberRange is the set of numbers from low to high that are multiples of multiple, unless that is nil.
type numberRange struct {
	low, high, multiple *big.Rat
	isInteger           bool
}

func (s *syntax) compileNumber(schema object, isInteger bool) expression {
	high, isHighExcluded := getBound(schema, "maximum", "exclusiveMaximum", 1)
	negatedLow, isLowExcluded := getBound(schema, "minimum", "exclusiveMinimum", -1)
	numbers := numberRange{
		low: new(big.Rat).Neg(getLargest(negatedLow, isLowExcluded, isInteger)), high: getLargest(high, isHighExcluded, isInteger), isInteger: isInteger,
	}
	if multiple, isNumber := schema.Values["multipleOf"].(json.Number); isNumber && parseNumber(multiple).Sign() > 0 {
		numbers.multiple = parseNumber(multiple)
	}
	return s.compileRange(numbers)
}

func (s *syntax) compileRange(numbers numberRange) expression {
	return compileCached(s.numbers, fmt.Sprint(numbers.low, numbers.high, numbers.multiple, numbers.isInteger), func() expression {
		negated := numbers
		negated.low, negated.high = new(big.Rat).Neg(numbers.high), new(big.Rat).Neg(numbers.low)
		compile := func() expression {
			if negated.high.Sign() <= 0 {
				return s.compileUnsigned(numbers)
			}
			return s.Choice(s.compileUnsigned(numbers), s.Sequence(s.Literal("-"), s.compileUnsigned(negated)))
		}
		if s.newMagnitudes(numbers, 0).isEmpty() && s.newMagnitudes(negated, 0).isEmpty() {
			return compile() // The caller must know whether it is Nothing.
		}
		return s.Lazy(compile)
	})
}

// compileUnsigned matches those of numbers that are not negative.
func (s *syntax) compileUnsigned(numbers numberRange) expression {
	options := []expression{s.newMagnitudes(numbers, 0).compileAll()}
	low, high := smallestFloat, numbers.high
	if numbers.low.Cmp(low) > 0 {
		low = numbers.low
	}
	if numbers.isInteger || low.Cmp(high) > 0 {
		return options[0]
	}
	// addScientific adds the mantissas of a decade with the exponents from first to last, which must all allow the same ones.
	addScientific := func(decade, first, last int) {
		if first <= last {
			options = append(options, s.Sequence(s.newMagnitudes(numbers, first).clipToDecade(decade).compileAll(), s.compileExponent(first, last)))
		}
	}
	lowDecade, highDecade := getDecade(low), getDecade(high)
	if numbers.multiple != nil {
		for exponent := max(lowDecade, getDecade(numbers.multiple), -maxFractionDigits); exponent <= min(highDecade, -1); exponent++ {
			addScientific(0, exponent, exponent)
		}
		return s.Choice(options...)
	}
	for decade := minMantissaDecade; decade <= maxMantissaDecade; decade++ {
		// An unusual mantissa must be valid by itself, or a model that exceeds a bound would be led to an exponent.
		if decade == 0 || lowDecade <= decade && decade <= highDecade && s.newMagnitudes(numbers, 0).containsDecade(decade) {
			addScientific(decade, lowDecade-decade, lowDecade-decade)
			addScientific(decade, lowDecade-decade+1, highDecade-decade-1)
			addScientific(decade, highDecade-decade, highDecade-decade)
		}
	}
	return s.Choice(options...)
}

func (s *syntax) compileExponent(first, last int) expression {
	return compileCached(s.numbers, fmt.Sprint("exponent", first, last), func() expression { return s.buildExponent(first, last) })
}

func (s *syntax) buildExponent(first, last int) expression {
	compileSigned := func(sign expression, low, high int) expression {
		digits := s.newMagnitudes(numberRange{low: big.NewRat(int64(low), 1), high: big.NewRat(int64(high), 1), isInteger: true}, 0).compileAll()
		return s.Sequence(sign, s.Repeat(s.Literal("0"), 0, 2), digits)
	}
	negative := grammar.Nothing
	if first < 0 {
		negative = compileSigned(s.Literal("-"), -last, -first)
	}
	return s.Sequence(s.Choice(s.Literal("e"), s.Literal("E")), s.Choice(compileSigned(s.Optional(s.Literal("+")), first, last), negative))
}
