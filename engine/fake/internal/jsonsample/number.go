package jsonsample

import (
	"math/big"
	"math/rand/v2"
)

const (
	// typicalCount is the number of multiples among which a number is drawn.
	typicalCount = 100
	maxDecimals  = 20
)

// buildNumber returns a small positive integer if the bounds permit one, and otherwise
// a number with as few decimals as possible. Clients check "multipleOf" in floating
// point, which is exact for integers.
func buildNumber(random *rand.Rand, schemas constraints) []byte {
	precision := big.NewRat(1, 1)
	for decimals := range maxDecimals {
		step := new(big.Rat).Set(precision)
		for _, s := range schemas {
			if s.MultipleOf != nil {
				// This is the least common multiple of both.
				step.Mul(step, new(big.Rat).SetInt(new(big.Rat).Quo(s.MultipleOf, step).Num()))
			}
		}
		if factor := pickFactor(random, schemas, step); factor != nil {
			return []byte(step.Mul(step, new(big.Rat).SetInt(factor)).FloatString(decimals))
		}
		precision.Quo(precision, big.NewRat(10, 1))
	}
	return nil
}

// pickFactor returns an integer whose product with step is within the bounds, or nil.
func pickFactor(random *rand.Rand, schemas constraints, step *big.Rat) *big.Int {
	// A lower bound for the multiples of step is an upper bound for those of -step.
	var negatedLow, high *big.Int
	negatedStep := new(big.Rat).Neg(step)
	for _, s := range schemas {
		high = limitFactor(limitFactor(high, s.Maximum, step, false), s.ExclusiveMaximum, step, true)
		negatedLow = limitFactor(limitFactor(negatedLow, s.Minimum, negatedStep, false), s.ExclusiveMinimum, negatedStep, true)
	}
	first, count := big.NewInt(1), big.NewInt(typicalCount)
	if high != nil && high.Sign() <= 0 {
		first.Sub(high, big.NewInt(typicalCount-1))
	}
	if negatedLow != nil && new(big.Int).Neg(negatedLow).Cmp(first) > 0 {
		first.Neg(negatedLow)
	}
	if high != nil {
		available := new(big.Int).Sub(high, first)
		if available.Sign() < 0 {
			return nil
		}
		if available.Cmp(count) < 0 {
			count.SetInt64(available.Int64() + 1)
		}
	}
	return first.Add(first, big.NewInt(random.Int64N(count.Int64())))
}

// limitFactor returns the largest integer up to limit and bound/step. nil is no limit.
func limitFactor(limit *big.Int, bound, step *big.Rat, isExclusive bool) *big.Int {
	if bound == nil {
		return limit
	}
	quotient := new(big.Rat).Quo(bound, step)
	factor := new(big.Int).Div(quotient.Num(), quotient.Denom())
	if isExclusive && quotient.IsInt() {
		factor.Sub(factor, big.NewInt(1))
	}
	if limit != nil && limit.Cmp(factor) < 0 {
		return limit
	}
	return factor
}
