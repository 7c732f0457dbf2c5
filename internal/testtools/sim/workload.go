package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// workloadState is the state of all clients.
type workloadState struct {
	calls     []*clientCall
	requested map[keyOperation]bool
	isStopped bool
}

type keyOperation struct {
	key       string
	operation wire.Operation
}

func (w *world) startWorkload() {
	for index := range w.keyCount {
		if w.drawBool(w.conversationShare) {
			w.startRandomConversations()
			continue
		}
		key := formatKey(drawElement(w, 0, 0, 1), fmt.Sprint("key-", index))
		w.scheduleRequest(w.drawOffset(300*time.Millisecond), w.generateTurn(wire.OperationCreate, key, 0))
	}
	for range w.drawInt(0, 5*w.keyCount) {
		w.scheduleEvent(w.drawOffset(w.activeDuration), w.startRandomRequest)
	}
}

// scheduleRequest starts request after delay, unless the workload has stopped.
func (w *world) scheduleRequest(delay time.Duration, request wire.Request) {
	w.scheduleEvent(delay, func() {
		if !w.workload.isStopped {
			w.startCall(request)
		}
	})
}

func (w *world) generateTurn(operation wire.Operation, key string, after uint64) wire.Request {
	request := wire.Request{
		Operation: operation, Key: key, After: after, MaxTokens: uint64(w.drawInt(1, drawElement(w, 4, 40, 120))),
		Input: make([]byte, wire.TokenSize*w.drawInt(0, drawElement(w, 3, 40, 100, 600))),
	}
	if w.config.TokenRate == 0 && !w.isConstrained {
		request.MaxTokens *= 5 // enough for a backlog of several messages
	}
	for index := range request.Input {
		request.Input[index] = byte(w.drawInt('a', 'z'))
	}
	if operation == wire.OperationCreate {
		if w.drawBool(0.4) { // such prompts share their first blocks
			copy(request.Input, bytes.Repeat([]byte("shared prefix "), w.drawInt(0, len(request.Input)/10)))
		}
		request.Model, request.Seed = drawElement(w, fake.Model, fake.RandomModel, fake.RandomModel), w.drawSeed(key)
	}
	if w.drawBool(0.2) {
		request.Stop = []string{"a b", "o t", "ki"} // the first two span two tokens
	}
	return request
}

// startRandomRequest interferes with the session of an earlier call.
func (w *world) startRandomRequest() {
	if len(w.workload.calls) == 0 {
		return
	}
	earlier := w.workload.calls[max(len(w.workload.calls)-w.drawInt(1, 2*w.keyCount), 0)]
	request := wire.Request{Key: earlier.request.Key, After: drawElement(w, earlier.cursor, w.random.Uint64N(earlier.cursor+3))}
	switch w.drawInt(0, 9) {
	case 0, 1:
		request = earlier.request
	case 2:
		request = w.generateTurn(wire.OperationCreate, request.Key, 0)
	case 3:
		request = w.generateTurn(wire.OperationTurn, request.Key, request.After)
	case 4, 5, 6:
		request.Operation, request.IsSessionRead = wire.OperationRead, true
	case 7, 8:
		request.Operation = drawElement(w, wire.OperationStatus, wire.OperationCancel)
		if request.HasAfter = w.drawBool(0.5); !request.HasAfter {
			request.After = 0
		}
	default:
		request.Operation, request.After = wire.OperationDelete, 0
		if !isConversationKey(request.Key) {
			w.scheduleRequest(w.drawDuration(time.Millisecond, time.Second), w.generateTurn(wire.OperationCreate, request.Key, 0))
		}
	}
	if isConversationKey(request.Key) && request.Operation <= wire.OperationContinue {
		request = wire.Request{Operation: wire.OperationErase, Key: request.Key, After: earlier.request.After}
	}
	w.startCall(request)
}

// startCall sends request to a random gateway.
func (w *world) startCall(request wire.Request) *clientCall {
	return w.startCallAt(drawElement(w, w.gateways[:w.gatewayCount]...), request)
}

// startCallAt sends request to g. Its Metadata identifies the call.
func (w *world) startCallAt(g *gateway, request wire.Request) *clientCall {
	index := len(w.workload.calls)
	request.Metadata = append(strconv.AppendInt(nil, int64(index), 10), make([]byte, w.minPadding)...)
	if w.maxPadding > 0 && request.MaxTokens > 0 {
		request.Metadata = append(request.Metadata, make([]byte, w.drawInt(0, w.maxPadding))...)
	}
	request.KeyIsNew = request.Operation == wire.OperationCreate && !w.hasRequested(request.Key, wire.OperationCreate) && (request.IsConversation || w.drawBool(0.5))
	request.IsLogOnly = request.Seed%maxTenantCount < w.logOnlyTenantCount
	if w.drawsTiers {
		request.Tier = drawElement(w, wire.TierFlex, wire.TierFlex, wire.TierDefault, wire.TierPriority)
	}
	w.workload.requested[keyOperation{request.Key, request.Operation}] = true
	call := &clientCall{
		world: w, index: index, gateway: g, request: request,
		cursor: request.After, progressAt: w.now, isSlow: w.drawBool(w.unreliableShare), before: w.takeSnapshot(request.Key),
	}
	w.workload.calls = append(w.workload.calls, call)
	if w.trace != nil {
		w.writeTrace("client-%d>%s %v", index, call.gateway.member.Name, request)
	}
	if call.gateway.isDead {
		call.retryCall()
		return call
	}
	call.gateway.scheduleInput(0, localSource, func(now clock.Monotonic) { call.gateway.startCall(now, call, request) })
	if !w.workload.isStopped && w.drawBool(w.unreliableShare) {
		call.gateway.scheduleInput(w.drawDuration(100*time.Microsecond, 2*time.Second), localSource, call.disconnectClient)
	}
	return call
}

// observeRequest learns the ID that the Router has given a call.
func (w *world) observeRequest(from *gateway, request *wire.Request) {
	if call := w.findCall(request.Metadata); call != nil && call.routerID != request.CallID {
		// A new ID can refer to another session, whose epochs are unrelated.
		delete(from.calls, call.routerID)
		call.routerID, call.frameEpoch = request.CallID, 0
		from.calls[request.CallID] = call
	}
}

// findCall returns the call that metadata identifies, or nil.
func (w *world) findCall(metadata []byte) *clientCall {
	digits, _, _ := bytes.Cut(metadata, []byte{0})
	if index, err := strconv.Atoi(string(digits)); err == nil {
		return w.workload.calls[index]
	}
	return nil
}

func (w *world) hasRequested(key string, operation wire.Operation) bool {
	return w.workload.requested[keyOperation{key, operation}]
}

func (w *world) listOpenCalls() []*clientCall {
	return slices.DeleteFunc(slices.Clone(w.workload.calls), func(call *clientCall) bool { return call.hasEnded })
}
