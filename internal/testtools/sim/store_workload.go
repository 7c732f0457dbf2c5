package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// storeFaultKinds end residencies, or make several of one session overlap.
var storeFaultKinds = []faultKind{
	{name: "cluster loss", inject: (*fault).killCluster},
	{name: "directory loss", inject: (*fault).loseDirectory},
}

// RunWithStore is Run for a cluster with a store. Its clients use stored sessions, beside chat that must not notice the store.
func RunWithStore(seed uint64, trace io.Writer) Result {
	w := newRandomWorld(seed, trace)
	w.defersViolations = true
	w.enableStore(w.drawDuration(100*time.Microsecond, 10*time.Millisecond))
	w.config.IdleTimeout, w.config.CacheTimeout = time.Hour, time.Second
	w.config.ResidentTimeout = w.drawDuration(300*time.Millisecond, 4*time.Second)
	w.activeDuration, w.keyCount, w.maxPadding = 3*w.activeDuration, min(w.keyCount, 4), 0
	w.extraFaultKinds = storeFaultKinds
	if seed%5 == 4 {
		w.useHybridLayout(3)
	}
	return w.execute(func() {
		w.startCluster()
		w.startStoreWorkload()
		w.scheduleFaults()
		for range w.drawInt(0, 3) {
			w.scheduleEvent(w.drawOffset(w.activeDuration), w.injectStoreFault)
		}
		w.runFor(w.activeDuration)
		w.stopFaults()
		w.checkStoreLiveness()
	})
}

// injectStoreFault does not count as a fault, so the promises for chat stay as strict as without it.
func (w *world) injectStoreFault() {
	added := storeFault{
		memberName: drawElement(w, "", "", drawElement(w, w.listProcesses()...).member.Name),
		end:        w.now + w.drawDuration(100*time.Millisecond, 12*time.Second), share: drawElement(w, 0.1, 0.5, 1),
	}
	w.writeTrace("FAULT store %+v", added)
	w.counts["fault store"]++
	w.extendFaults(added.end - w.now)
	w.store.faults = append(w.store.faults, added)
}

// killCluster ends all nodes and gateways, and may take the directory's data with them.
func (f *fault) killCluster() {
	for _, n := range f.nodes {
		n.terminate(false)
		n.restartAfter(f.duration / 4)
	}
	for _, g := range f.gateways {
		g.crashGateway(false, f.duration/4)
	}
	if f.drawBool(0.5) {
		f.restoreDirectory()
	}
}

// loseDirectory loses the directory's data while some members cannot learn that, and so continue their sessions.
func (f *fault) loseDirectory() {
	for _, p := range f.listProcesses() {
		if f.drawBool(0.6) {
			f.addDirectoryFault(p.member.Name, false)
		}
	}
	f.restoreDirectory()
}

func (w *world) startStoreWorkload() {
	w.startRandomConversations()
	var keys []string
	for index := range w.keyCount {
		key := formatKey(0, fmt.Sprint(drawElement(w, "session-", "response-"), index))
		keys = append(keys, key)
		w.scheduleStoreCall(w.drawOffset(300*time.Millisecond), w.generateStoredTurn(wire.OperationCreate, key, 0))
	}
	for range w.drawInt(0, 12*w.keyCount) {
		w.scheduleEvent(w.drawOffset(w.activeDuration), func() { w.startRandomStoreCall(w.findKeyModel(drawElement(w, keys...))) })
	}
}

// isResponseKey reports whether the turns of the key's sessions have a source, and can be erased.
func isResponseKey(key string) bool { return strings.Contains(key, "/response-") }

func (w *world) generateStoredTurn(operation wire.Operation, key string, after uint64) wire.Request {
	request := w.generateTurn(operation, key, after)
	request.MaxTokens = min(request.MaxTokens, 40)
	if isResponseKey(key) {
		request.Source = request.Input
	}
	return request
}

// scheduleStoreCall starts a client that repeats, resumes and continues request until the workload stops.
func (w *world) scheduleStoreCall(delay time.Duration, request wire.Request) {
	w.scheduleEvent(delay, func() {
		if w.workload.isStopped {
			return
		}
		request.Metadata = fmt.Appendf(nil, "<call %d>", len(w.store.calls))
		w.startStoreCall(drawElement(w, w.gateways...), request, w.continueStoreCall)
	})
}

func (w *world) continueStoreCall(c *storeCall) {
	request, delay := c.request, w.drawDuration(time.Millisecond, 3*time.Second)
	switch {
	case isRetryable(c.code) && c.session != nil:
		w.scheduleStoreCall(delay/4, wire.Request{Operation: wire.OperationRead, Key: request.Key, BoundUID: c.session.uid, After: c.cursor})
	case isRetryable(c.code):
		w.scheduleStoreCall(delay/4, request)
	case c.code == wire.CodeOK && request.Operation.HasEvents() && c.reply.Turn.DoneID == 0:
		w.scheduleStoreCall(delay, w.generateStoredTurn(wire.OperationTurn, request.Key, c.cursor))
	case c.code == wire.CodeOK && request.Operation == wire.OperationDelete:
		w.scheduleStoreCall(delay/4, w.generateStoredTurn(wire.OperationCreate, request.Key, 0))
	}
}

// startRandomStoreCall interferes with the latest session of k.
func (w *world) startRandomStoreCall(k *keyModel) {
	if len(k.sessions) == 0 {
		return
	}
	s := k.sessions[len(k.sessions)-1]
	turn := drawElement(w, s.turns...)
	request := wire.Request{Key: k.key, BoundUID: s.uid, After: turn.after, HasAfter: true}
	switch w.drawInt(0, 11) {
	case 0:
		request = wire.Request{Operation: wire.OperationDelete, Key: k.key}
	case 1:
		request = w.generateStoredTurn(wire.OperationCreate, k.key, 0)
	case 2:
		request = drawElement(w, w.store.calls...).request
	case 3, 4:
		request = w.generateStoredTurn(wire.OperationTurn, k.key, s.turns[len(s.turns)-1].doneID)
	case 5, 6:
		request.Operation = drawElement(w, wire.OperationStatus, wire.OperationCancel)
	case 7, 8:
		request.Operation = wire.OperationStatus
		if isResponseKey(k.key) {
			request.Operation = wire.OperationErase
		}
	default:
		request.Operation, request.RenewsSession = wire.OperationRead, w.drawBool(0.5)
	}
	w.scheduleStoreCall(0, request)
}

// checkStoreLiveness follows the last fault. Every session must leave the nodes and the directory, and
// then be readable, continue, and leave the store.
func (w *world) checkStoreLiveness() {
	w.waitUntil("call hangs", w.findOpenCall)
	w.waitUntil("call hangs", w.findOpenStoreCall)
	w.recoveryTimeout += w.config.AbandonTimeout + min(w.config.AbandonTimeout, w.config.IdleTimeout)
	w.waitUntil("no eviction", w.findResidentSession)
	for _, key := range slices.Sorted(maps.Keys(w.store.keys)) {
		k := w.store.keys[key]
		for _, s := range slices.Clone(k.sessions) {
			for _, turn := range slices.Clone(s.turns) {
				w.runStoreCall(wire.Request{Operation: wire.OperationRead, Key: key, BoundUID: s.uid, After: turn.after})
			}
		}
		w.checkContinuation(key)
		w.runStoreCall(wire.Request{Operation: wire.OperationDelete, Key: key})
		k.checkRemovedText(func(s *sessionModel, _ *turnModel) bool { return s.uid == w.loadStoredSession(key).Head.UID })
	}
	for _, object := range w.listObjects(sessionstore.RootPrefix) {
		if key, _, _ := sessionstore.ParseObjectKey(object.Key); w.store.keys[key] == nil {
			w.failCheck("unstored request in the store", "%s", object.Key)
		}
	}
	w.waitUntil("leak", w.findLeak)
	w.checkResidencyBills()
}

func (w *world) findOpenStoreCall() error {
	for _, c := range w.store.calls {
		if !c.hasEnded {
			return fmt.Errorf("store-client-%d is at event %d of %s", c.index, c.cursor, c.request.Key)
		}
	}
	return nil
}

// findResidentSession also asks about the sessions without a listed member, as a gateway's sweeper does.
func (w *world) findResidentSession() (err error) {
	for _, key := range slices.Sorted(maps.Keys(w.store.keys)) {
		record := w.directory.records[key]
		if record.Owner == 0 {
			continue
		}
		err = fmt.Errorf("%s has the record %+v", key, record)
		if w.findOpenStoreCall() == nil && !slices.ContainsFunc(w.directory.members, func(member *wire.Member) bool { return record.HasMember(member.ID) }) {
			w.startStoreCall(drawElement(w, w.gateways...), wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true}, nil)
		}
	}
	return err
}

// runStoreCall repeats request until it has an answer that is not retryable.
func (w *world) runStoreCall(request wire.Request) (c *storeCall) {
	w.waitUntil("call hangs", func() error {
		if c == nil || (c.hasEnded && isRetryable(c.code) && (c.code != wire.CodeNoCapacity || !w.isConstrained)) {
			c = w.startStoreCall(drawElement(w, w.gateways...), request, nil)
		}
		if !c.hasEnded {
			return fmt.Errorf("store-client-%d has no answer", c.index)
		}
		return nil
	})
	return c
}

// checkContinuation adds a turn to the stored session of key, whose tokens must be those of one uninterrupted run.
func (w *world) checkContinuation(key string) {
	stored := w.loadStoredSession(key)
	if !stored.Log.HasVisibleTurn() || stored.Log.IsRunning() || stored.Head.IsLost || w.faults.hasInexactEngine || w.counts["final restore_failed"] > 0 {
		return
	}
	c := w.runStoreCall(w.generateStoredTurn(wire.OperationTurn, key, stored.Log.CountEvents()))
	if c.code != wire.CodeOK && !w.isConstrained {
		w.failCheck("no continuation", "store-client-%d gets %s", c.index, c.code)
	}
	log, reference := &w.loadStoredSession(key).Log, newTranscript(w.layout)
	if log.CountVisibleTurns() < log.CountTurns() {
		return
	}
	w.counts["verified continuations"]++
	var entry wire.Entry
	for data := log.ReadRange(0, log.GetLength()); len(data) > 0; {
		rest, err := entry.Decode(data)
		if entry.IsEvent() || entry.Kind == wire.EntryTurn {
			err = reference.appendEntry(data[:len(data)-len(rest)])
		}
		if data = rest; err != nil {
			w.failCheck("wrong stream", "%s: %v", key, err)
		}
	}
}

// checkBilledTurnIsStored fails if a node bills a turn that the loss of the cluster would still take with it.
func (w *world) checkBilledTurnIsStored(record telemetry.Event) {
	if w.store == nil || w.store.isOff || w.store.keys[record.Key] == nil || len(w.store.keys[record.Key].removals) > 0 {
		return
	}
	doneID := record.Turn.After + uint64(record.Turn.Done.OutputTokens) + 1
	if stored := w.loadStoredSession(record.Key); stored.Head.Sequence == 0 || stored.Exists() && stored.Head.UID.IsSameSession(record.Turn.UID) && stored.Log.CountEvents() < doneID {
		w.failCheck("unstored turn billed", "event %d of %s is billed, and the store has %+v", doneID, record.Key, stored.Head)
	}
}

// checkResidencyBills fails if two residencies of a session have billed the same turn, or if a confirmed turn has no bill.
func (w *world) checkResidencyBills() {
	records := w.listUsageRecords()
	isBillOf := func(key string, uid wire.UID, after uint64) func(telemetry.Event) bool {
		return func(record telemetry.Event) bool {
			return record.Key == key && record.Turn.UID.IsSameSession(uid) && record.Turn.After == after
		}
	}
	for index, record := range records {
		if slices.ContainsFunc(records[:index], isBillOf(record.Key, record.Turn.UID, record.Turn.After)) {
			w.failCheck("wrong usage record", "the turn after event %d of %s is billed twice", record.Turn.After, record.Key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(w.store.keys)) {
		for _, s := range w.store.keys[key].sessions {
			for _, turn := range s.turns {
				if w.mode != modeMultiple && turn.isBilled && !slices.ContainsFunc(records, isBillOf(key, s.uid, turn.after)) {
					w.failCheck("missing usage record", "the confirmed turn after event %d of %s has no record", turn.after, key)
				}
			}
		}
	}
}
