// Package tuning has the flags that tandem passes on to tandem-llama. It does not
// import the binding, which would make tandem a dynamically linked program.
package tuning

import (
	"fmt"
	"runtime"

	"github.com/spf13/pflag"
)

const (
	// maxSlotCount and maxThreadCount are llama.cpp's limits.
	maxSlotCount   = 256
	maxThreadCount = 512

	minContextTokens      = 256
	maxContextTokens      = 1 << 20
	maxDefaultThreadCount = 8
)

// Options size the engine. Zero selects a default.
type Options struct {
	// SlotCount is the number of sequences, and ContextTokens the capacity of each.
	// Neither they nor ThreadCount change the output of an exact engine.
	SlotCount, ContextTokens int
	ThreadCount              int
	// IsInexact selects llama.cpp's default kernels, which prefill faster and accept
	// F16 weights. It is off because a stream then continues differently after a
	// failover. Turn it on if no client compares runs. See journal/llama-engine.md.
	IsInexact bool
}

// AddFlags adds a flag for each option to set.
func (o *Options) AddFlags(set *pflag.FlagSet) {
	set.IntVar(&o.SlotCount, "llama-slots", 0, "turns that --model can run at once on a node, takeover reserve included (default: what fits 2 GiB, from 4 to 16)")
	set.IntVar(&o.ContextTokens, "llama-context", 0, "longest context of --model, in tokens (default: the model's, at most 16384)")
	set.IntVar(&o.ThreadCount, "llama-threads", 0, "threads that compute --model on a node (default: half of the node's share of the cores, at most 8)")
	set.BoolVar(&o.IsInexact, "llama-inexact", false, "use llama.cpp's default kernels: prefill is faster, but equal requests can get different text")
}

// Validate returns an error that names the first flag that is out of range.
func (o Options) Validate() error {
	for _, limit := range []struct {
		flag             string
		value, low, high int
	}{
		{"--llama-slots", o.SlotCount, 2, maxSlotCount},
		{"--llama-context", o.ContextTokens, minContextTokens, maxContextTokens},
		{"--llama-threads", o.ThreadCount, 1, maxThreadCount},
	} {
		if limit.value != 0 && (limit.value < limit.low || limit.value > limit.high) {
			return fmt.Errorf("%s is %d, but must be from %d to %d", limit.flag, limit.value, limit.low, limit.high)
		}
	}
	return nil
}

// GetDefaultThreadCount returns the ThreadCount for each of nodeCount nodes on this
// machine. The threads spin until all have finished an operation, so one without a
// core stalls the others. Half of the logical cores is usually the physical ones.
func GetDefaultThreadCount(nodeCount int) int {
	return min(max(runtime.GOMAXPROCS(0)/2/max(nodeCount, 1), 1), maxDefaultThreadCount)
}
