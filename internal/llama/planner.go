package llama

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
)

// prefillDuration is the time that a step spends on prefill. Every running stream
// waits that long for its next token, and so does a command.
const prefillDuration = 100 * time.Millisecond

// minPrefillTokens makes a large model's pass over its weights serve several tokens.
const minPrefillTokens = 4

// planner selects the tokens of each step. It counts work in multiplications.
type planner struct {
	// A token's work is weightWork plus attentionWork for each token before it.
	weightWork, attentionWork float64
	workPerSecond             float64
	stepCount                 int
}

func newPlanner(shape llamacpp.Shape) *planner {
	return &planner{
		weightWork:    float64(shape.WeightCount),
		attentionWork: float64(2 * shape.LayerCount * shape.HeadCount * shape.HeadSize),
	}
}

func (p *planner) getTokenWork(position int) float64 {
	return p.weightWork + p.attentionWork*float64(position)
}

// planStep returns chunks in slot order: a token of every running stream, and
// prefill for prefillDuration or for as long as those tokens take, if that is longer.
func (p *planner) planStep(slots []*sequence) []llamacpp.Chunk {
	p.stepCount++
	var chunks []llamacpp.Chunk
	var prefilling []*sequence
	for _, open := range slots {
		if open != nil && open.getRemainingCount() == 1 {
			chunks = append(chunks, open.getChunk(1))
		} else if open != nil && open.getRemainingCount() > 1 {
			prefilling = append(prefilling, open)
		}
	}
	slices.SortStableFunc(prefilling, comparePrefillOrder)
	freeWork := max(p.workPerSecond*prefillDuration.Seconds(), p.sumWork(chunks), minPrefillTokens*p.weightWork)
	freeTokens := llamacpp.MaxBatchTokens - len(chunks)
	for _, open := range prefilling {
		if freeWork <= 0 || freeTokens == 0 {
			break
		}
		tokenCount := 0
		for ; freeWork > 0 && tokenCount < min(open.getRemainingCount(), freeTokens); tokenCount++ {
			freeWork -= p.getTokenWork(open.computedCount + tokenCount)
		}
		freeTokens -= tokenCount
		open.lastStep = p.stepCount
		chunks = append(chunks, open.getChunk(tokenCount))
	}
	slices.SortFunc(chunks, func(a, b llamacpp.Chunk) int { return cmp.Compare(a.Slot, b.Slot) })
	return chunks
}

// comparePrefillOrder puts interrupted streams first. Within each class, sequences
// take turns, so a long prompt does not hold up a short one.
func comparePrefillOrder(a, b *sequence) int {
	switch {
	case a.isResumed == b.isResumed:
		return cmp.Compare(a.lastStep, b.lastStep)
	case a.isResumed:
		return -1
	default:
		return 1
	}
}

func (p *planner) sumWork(chunks []llamacpp.Chunk) float64 {
	var work float64
	for _, chunk := range chunks {
		work += float64(len(chunk.Tokens)) * p.getTokenWork(chunk.Position+len(chunk.Tokens)/2)
	}
	return work
}

// recordStep updates the estimate of the machine's speed.
func (p *planner) recordStep(chunks []llamacpp.Chunk, duration time.Duration) {
	p.workPerSecond = (p.workPerSecond + p.sumWork(chunks)/duration.Seconds()) / 2
}
