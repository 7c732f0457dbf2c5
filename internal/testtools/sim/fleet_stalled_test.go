package sim

import (
	"fmt"
	"maps"
	"math"
	"reflect"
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
		f.stalledKeys[key] = true
		requests = append(requests, wire.Request{Operation: wire.OperationCreate, Key: key, Model: fake.RandomModel, Input: []byte("wait"), MaxTokens: 1})
	}
	f.sendRequests(requests, 500*time.Millisecond)
	for _, call := range f.workload.calls {
		if strings.HasPrefix(call.request.Key, stalledPrefix) {
			call.progressAt = math.MaxInt64 // its client expects no token
		}
	}
}

// listSessionsByRole returns those of keys whose owner, buddy and standby are among nodes.
func (f *fleet) listSessionsByRole(keys []string, nodes []*node) (owned, backed, standing []string) {
	for _, key := range keys {
		record := f.directory.records[key]
		owner := f.processes[record.Owner].node
		switch {
		case slices.Contains(nodes, owner):
			owned = append(owned, key)
		case slices.Contains(nodes, f.processes[record.Buddies[0]].node):
			backed = append(backed, key)
		case hasAnyMember(record, nodes):
			standing = append(standing, key)
		}
	}
	return owned, backed, standing
}

// activateSessions starts a stream with a full-size log in each stalled session that has a copy on
// one of nodes. The first promptCount get a prompt of spec, beginning with those that nodes own.
// The others get as many bytes of wire.Request.Source, which need no tokens and blocks in memory.
func (f *fleet) activateSessions(nodes []*node, spec workload.Spec, promptCount int) string {
	owned, backed, standing := f.listSessionsByRole(slices.Sorted(maps.Keys(f.stalledKeys)), nodes)
	keys := slices.Concat(owned, backed, standing)
	padding := make([]byte, spec.PromptTokens*wire.TokenSize+spec.PromptTokens/fake.TokensPerBlock*wire.ChecksumSize)
	var cancels, turns []wire.Request
	for index, key := range keys {
		delete(f.stalledKeys, key)
		turn := wire.Request{Operation: wire.OperationTurn, Key: key, After: 1, MaxTokens: 36_000}
		input := workload.Text{Seed: f.random.Uint64(), TokenCount: spec.PromptTokens}
		if index >= promptCount {
			input.TokenCount = fake.TokensPerBlock
			turn.Source = padding
		}
		turn.Input = []byte(input.Generate())
		cancels = append(cancels, wire.Request{Operation: wire.OperationCancel, Key: key})
		turns = append(turns, turn)
	}
	f.random.Shuffle(len(turns), reflect.Swapper(turns))
	f.sendRequests(cancels, 0)
	f.sendRequests(turns, 500*time.Millisecond)
	f.waitForCopies(keys, 3, nil)
	return fmt.Sprintf("owned=%d backed=%d standing=%d prompts=%d", len(owned), len(backed), len(standing), min(promptCount, len(keys)))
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
