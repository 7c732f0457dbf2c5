package bench

import (
	"math"
	"math/rand/v2"
	"time"
)

// The agent workload's log-normal distributions, by the standard deviation of the
// logarithm.
const (
	// contextSpread puts the 99th percentile at 4.5 times the median.
	contextSpread = 0.65
	// turnSpread puts it at 10 times the median.
	turnSpread = 1.0
)

// The range of a later turn's input tokens for each output token.
const minInputRatio, maxInputRatio = 3.0, 6.0

const (
	bytesPerToken = 4
	// framingTokens bounds what an API adds to a turn's input, such as role markers.
	framingTokens = 32
)

// turnPlan holds the lengths of one turn.
type turnPlan struct {
	// thinkTime precedes the turn.
	thinkTime   time.Duration
	inputTokens int
	maxTokens   int
}

// planSession returns the turns of one session.
func (c *Config) planSession(random *rand.Rand) []turnPlan {
	isAgent := c.Workload == WorkloadAgent
	drawTokenCount := func(median int, spread float64) int {
		if !isAgent {
			return median
		}
		return int(math.Ceil(float64(median) * math.Exp(spread*random.NormFloat64())))
	}
	first := turnPlan{inputTokens: drawTokenCount(c.PromptTokens, contextSpread), maxTokens: drawTokenCount(c.MaxTokens, turnSpread)}
	if isAgent {
		first.inputTokens = min(first.inputTokens, c.MaxContextTokens*3/4)
		first.maxTokens = min(first.maxTokens, max(c.MaxContextTokens/4-framingTokens, 1))
	}
	plans, contextTokens := []turnPlan{first}, framingTokens+first.inputTokens+first.maxTokens
	for range drawTokenCount(c.TurnCount, contextSpread) - 1 {
		plan := turnPlan{time.Duration(drawTokenCount(int(c.ThinkTime), turnSpread)), drawTokenCount(c.InputTokens, turnSpread), drawTokenCount(c.MaxTokens, turnSpread)}
		if plan.inputTokens == 0 {
			plan.inputTokens = int(float64(plan.maxTokens) * (minInputRatio + (maxInputRatio-minInputRatio)*random.Float64()))
		}
		if contextTokens += framingTokens + plan.inputTokens + plan.maxTokens; contextTokens > c.MaxContextTokens {
			break
		}
		plans = append(plans, plan)
	}
	return plans
}

// generateText returns tokenCount tokens of text that depends only on seed.
func generateText(seed uint64, tokenCount int) string {
	const alphabet = "abcdefghijklmnopqrstuvwxyz     ."
	random := rand.NewPCG(seed, 0)
	text := make([]byte, tokenCount*bytesPerToken)
	for index := range text {
		text[index] = alphabet[random.Uint64()%uint64(len(alphabet))]
	}
	return string(text)
}

// drawZipfIndex returns an index below count, with the weight 1/(index+1)^skew.
func drawZipfIndex(random *rand.Rand, count int, skew float64) (selected int) {
	totalWeight := 0.0
	for index := range count {
		weight := math.Pow(float64(index+1), -skew)
		if totalWeight += weight; random.Float64()*totalWeight < weight {
			selected = index
		}
	}
	return selected
}
