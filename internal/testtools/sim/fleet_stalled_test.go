package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/workload"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// A stalled session has a running turn of one input token, for which the engines generate
// nothing. It has a slot, a buddy, a standby, a reader and a record like any other, at a
// small part of the memory and CPU time. Before a fault, those that it will hit start to stream.
// Its key starts with stalledPrefix.
const stalledPrefix = "stalled-"

// startStalledSessions returns once sessionCount stalled sessions exist.
func (f *fleet) startStalledSessions(sessionCount int) {
	f.minGeneratingTokens = 2
	f.isScripted = true
	var requests []wire.Request
	for index := range sessionCount {
		key := fmt.Sprint(stalledPrefix, index)
		f.stalledKeys = append(f.stalledKeys, key)
		requests = append(requests, wire.Request{Operation: wire.OperationCreate, Key: key, Model: fake.RandomModel, Input: []byte("wait"), MaxTokens: 1})
	}
	f.sendRequests(requests, 500*time.Millisecond)
	for _, call := range f.workload.calls {
		if strings.HasPrefix(call.request.Key, stalledPrefix) {
			call.progressAt = math.MaxInt64 // its client expects no token
		}
	}
}

// activateSessions starts a stream in each stalled session that has a member among nodes.
// The first fullCount get a prompt of spec, beginning with those that nodes own.
func (f *fleet) activateSessions(nodes []*node, spec workload.Spec, fullCount int) string {
	var owned, backed []string
	f.stalledKeys = slices.DeleteFunc(f.stalledKeys, func(key string) bool {
		record := f.directory.records[key]
		if slices.Contains(nodes, f.processes[record.Owner].node) {
			owned = append(owned, key)
		} else if hasAnyMember(record, nodes) {
			backed = append(backed, key)
		}
		return hasAnyMember(record, nodes)
	})
	keys := slices.Concat(owned, backed)
	var cancels, turns []wire.Request
	for index, key := range keys {
		input := workload.Text{Seed: f.random.Uint64(), TokenCount: fake.TokensPerBlock}
		if index < fullCount {
			input.TokenCount = spec.PromptTokens
		}
		cancels = append(cancels, wire.Request{Operation: wire.OperationCancel, Key: key})
		turns = append(turns, wire.Request{Operation: wire.OperationTurn, Key: key, After: 1, Input: []byte(input.Generate()), MaxTokens: 36_000})
	}
	f.sendRequests(cancels, 0)
	f.sendRequests(turns, 0)
	f.waitForCopies(keys, 3, nil)
	return fmt.Sprintf("owned=%d backed=%d full_size=%d", len(owned), len(backed), min(fullCount, len(keys)))
}

// sendRequests spreads requests over duration, and repeats the refused ones until all have succeeded.
func (f *fleet) sendRequests(requests []wire.Request, duration time.Duration) {
	defer func(measured scenario) { f.scenario = measured }(f.scenario)
	f.mode = modeMultiple // the inputs may wait for the link
	f.allowsRefusals = true
	f.prefillTokenDuration = 0
	f.maxPrefillBlocks = 8192
	var calls []*clientCall
	for _, request := range requests {
		calls = append(calls, f.startCall(request))
		f.runFor(duration / time.Duration(len(requests)))
	}
	clear(requests)
	for deadline := f.now + f.recoveryTimeout; len(calls) > 0; {
		f.runFor(checkInterval)
		calls = slices.DeleteFunc(calls, func(call *clientCall) bool {
			return call.history != nil && (call.request.Operation != wire.OperationTurn || call.cursor > call.request.After)
		})
		for index, call := range calls {
			if f.now > deadline {
				f.failCheck("call hangs", "%d requests have not succeeded, such as one for %s", len(calls), call.request.Key)
			}
			if call.hasEnded {
				calls[index] = f.startCall(call.request)
			}
		}
	}
}
