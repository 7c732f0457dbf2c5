package grammar

import (
	"context"
	"fmt"
)

const (
	// maxMemorySize limits the expressions of one Grammar, in bytes.
	maxMemorySize = 256 << 20
	// nodeSize and alternativeSize are the approximate sizes of a node and of each of its alternatives.
	nodeSize, alternativeSize = 256, 8
	// maxDerivativeCount limits the cache of derivatives between two calls of Consume.
	maxDerivativeCount = 1 << 21
	// stepsPerCheck steps separate two checks of a budget's context.
	stepsPerCheck = 1 << 12
)

// budget limits the work of a Grammar, because a short schema can need an hour and gigabytes.
// A step is about one lookup in a map.
type budget struct {
	getContextError                        func() error
	stepCount, maxStepCount, nextCheckStep int
	memorySize                             int
	err                                    error
}

// SetBudget permits maxStepCount further steps, until ctx ends.
func (g *Grammar) SetBudget(ctx context.Context, maxStepCount int) {
	g.budget = budget{getContextError: ctx.Err, maxStepCount: maxStepCount, memorySize: g.budget.memorySize, err: g.budget.err}
}

// GetError returns nil unless a budget or maxMemorySize was exceeded. No result is valid after that.
func (g *Grammar) GetError() error { return g.budget.err }

// ConsumeSteps reports whether the budget had stepCount more steps.
func (g *Grammar) ConsumeSteps(stepCount int) bool {
	b := &g.budget
	b.stepCount += stepCount
	switch {
	case b.err != nil:
	case b.stepCount > b.maxStepCount:
		b.err = fmt.Errorf("the grammar needs more than %d steps", b.maxStepCount)
	case b.memorySize > maxMemorySize:
		b.err = fmt.Errorf("the grammar needs more than %d bytes", maxMemorySize)
	case b.stepCount >= b.nextCheckStep:
		b.nextCheckStep = b.stepCount + stepsPerCheck
		b.err = b.getContextError()
	}
	return b.err == nil
}
