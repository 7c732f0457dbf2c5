package schema

import (
	"fmt"
	"math/big"
)

// maxMultipleDigits replaces maxIntegerDigits for a "multipleOf", which needs states for each digit and remainder.
const maxMultipleDigits = 20

// magnitudes is the set of non-negative multiples of step from low to high, without an exponent.
// Its unit is the last fraction digit.
type magnitudes struct {
	*syntax
	low, high, step *big.Int
	// lastExponent is the power of ten, in units, of the last digit that may be written.
	lastExponent int
	// isDense reports that step allows every value of the last digit.
	isDense bool
	// rests holds the results of compileRest. Most prefixes share one, so the grammar stays small.
	rests map[string]expression
}

// powersOfTen holds those that the digits of a number need.
var powersOfTen = func() (powers [maxIntegerDigits + maxFractionDigits + 1]*big.Int) {
	for exponent := range powers {
		powers[exponent] = computePowerOfTen(exponent)
	}
	return powers
}()

// getPowerOfTen returns a value that the caller must not modify.
func getPowerOfTen(exponent int) *big.Int {
	if exponent < len(powersOfTen) {
		return powersOfTen[exponent]
	}
	return computePowerOfTen(exponent)
}

func computePowerOfTen(exponent int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(exponent)), nil)
}

func getSmaller(first, second *big.Int) *big.Int {
	if first.Cmp(second) < 0 {
		return first
	}
	return second
}

func roundDown(value *big.Rat) *big.Int { return new(big.Int).Div(value.Num(), value.Denom()) }

// newMagnitudes returns the mantissas that are among numbers with exponent.
func (s *syntax) newMagnitudes(numbers numberRange, exponent int) magnitudes {
	const stepsPerSet = 100
	s.ConsumeSteps(stepsPerSet)
	m := magnitudes{syntax: s, rests: map[string]expression{}}
	if numbers.isInteger {
		m.lastExponent = maxFractionDigits
	}
	shift, resolution := maxFractionDigits-exponent, getPowerOfTen(m.lastExponent)
	m.step = resolution
	if numbers.multiple != nil {
		multiple := shiftDecimal(numbers.multiple, shift).Num()
		m.step = new(big.Int).Mul(resolution, multiple)
		m.step.Div(m.step, new(big.Int).GCD(nil, nil, resolution, multiple))
	}
	m.isDense = m.step.Cmp(resolution) == 0
	digitCount := maxMultipleDigits
	if m.isDense {
		digitCount = maxIntegerDigits
	}
	m.low = new(big.Int).Neg(getSmaller(new(big.Int), roundDown(shiftDecimal(new(big.Rat).Neg(numbers.low), shift))))
	m.high = getSmaller(roundDown(shiftDecimal(numbers.high, shift)), new(big.Int).Sub(getPowerOfTen(maxFractionDigits+digitCount), resolution))
	return m
}

// getDecadeUnits returns the first number whose first digit is that for 10^decade, and the count of those.
func getDecadeUnits(decade int) (start, size *big.Int) {
	start = getPowerOfTen(maxFractionDigits + decade)
	return start, new(big.Int).Mul(start, big.NewInt(9))
}

func (m magnitudes) clipToDecade(decade int) magnitudes {
	start, size := getDecadeUnits(decade)
	m.high = m.findLargest(start, size)
	if m.low.Cmp(start) < 0 {
		m.low = start
	}
	return m
}

func (m magnitudes) containsDecade(decade int) bool { return m.contains(getDecadeUnits(decade)) }

// findLargest returns the largest multiple of step up to high and below start+size.
func (m magnitudes) findLargest(start, size *big.Int) *big.Int {
	end := new(big.Int).Add(start, size)
	largest := new(big.Int).Div(getSmaller(m.high, end.Sub(end, big.NewInt(1))), m.step)
	return largest.Mul(largest, m.step)
}

// intersects reports whether the set has a member in [start, start+size).
func (m magnitudes) intersects(start, size *big.Int) bool {
	largest := m.findLargest(start, size)
	return largest.Cmp(start) >= 0 && largest.Cmp(m.low) >= 0
}

// contains reports whether the set has every number in [start, start+size) that can be written.
func (m magnitudes) contains(start, size *big.Int) bool {
	end := new(big.Int).Add(start, size)
	return m.isDense && m.low.Cmp(start) <= 0 && end.Sub(end, m.step).Cmp(m.high) <= 0
}

func (m magnitudes) isEmpty() bool {
	return !m.intersects(new(big.Int), getPowerOfTen(maxFractionDigits+maxIntegerDigits))
}

// compileAll has an alternative for each length of the integer part, and one for all lengths without a bound.
func (m magnitudes) compileAll() expression {
	options := []expression{m.compileDigit(new(big.Int), maxFractionDigits)}
	firstFull, lastFull := maxIntegerDigits, 0
	for decade := 1; getPowerOfTen(maxFractionDigits+decade).Cmp(m.high) <= 0 && m.ConsumeSteps(1); decade++ {
		if m.containsDecade(decade) {
			firstFull, lastFull = min(firstFull, decade), decade
		} else {
			options = append(options, m.compileDigit(new(big.Int), maxFractionDigits+decade))
		}
	}
	digit := m.ByteRange('0', '9')
	full := m.Sequence(m.ByteRange('1', '9'), m.Repeat(digit, firstFull, lastFull), m.compileDigits(digit, maxFractionDigits))
	return m.Choice(append(options, full)...)
}

// compileDigit matches the digit for 10^exponent and all that follows. The digits
// before it have the value prefix.
func (m magnitudes) compileDigit(prefix *big.Int, exponent int) expression {
	const stepsPerDigit = 10
	size := getPowerOfTen(exponent)
	rests := make([]expression, 10)
	for digit := range rests {
		value := big.NewInt(int64(digit))
		value.Mul(value, size).Add(value, prefix)
		isLeadingZero := value.Sign() == 0 && exponent > maxFractionDigits
		if !isLeadingZero && m.ConsumeSteps(stepsPerDigit) && m.intersects(value, size) {
			rests[digit] = m.compileRest(value, exponent)
		}
	}
	return m.branchOnDigit(0, rests)
}

// compileDigits matches what follows the digit for 10^exponent, if each further one may be any match of digit.
func (m magnitudes) compileDigits(digit expression, exponent int) expression {
	count := exponent - maxFractionDigits
	if count < 0 {
		return m.Repeat(digit, 0, exponent)
	}
	return m.Sequence(m.Repeat(digit, count, count), m.Optional(m.Literal("."), m.Repeat(digit, 1, maxFractionDigits-m.lastExponent)))
}

// compileRest matches what follows the digit for 10^exponent.
func (m magnitudes) compileRest(value *big.Int, exponent int) expression {
	size := getPowerOfTen(exponent)
	if m.contains(value, size) {
		return m.compileDigits(m.ByteRange('0', '9'), exponent)
	}
	if m.findLargest(value, size).Cmp(value) == 0 {
		return m.compileDigits(m.Literal("0"), exponent)
	}
	lowOffset, highOffset := new(big.Int).Sub(m.low, value), new(big.Int).Sub(m.high, value)
	if lowOffset.Sign() < 0 {
		lowOffset.SetInt64(0)
	}
	key := fmt.Sprint(exponent, lowOffset, getSmaller(highOffset, size), new(big.Int).Mod(value, m.step))
	return compileCached(m.rests, key, func() (rest expression) {
		if expand := func() expression { return m.compileDigit(value, exponent-1) }; m.isDense {
			rest = expand()
		} else {
			rest = m.Lazy(expand)
		}
		if exponent == maxFractionDigits {
			rest = m.Sequence(m.Literal("."), rest)
		}
		if exponent <= maxFractionDigits && m.intersects(value, big.NewInt(1)) {
			rest = m.Optional(rest)
		}
		return rest
	})
}
