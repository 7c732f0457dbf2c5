// Package cellsim runs package cellrouter, as coroutines under a seeded schedule, against a model
// of each cell: a linearizable directory whose requests can be late, time out, or be applied twice.
package cellsim

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const cellCount = 4

var errTimeout = errors.New("timeout")

type event struct {
	dueAt time.Duration
	run   func()
}

type cellModel struct {
	tableVersion uint64
	needsRepair  bool
	records      map[string]wire.Record
	revoked      map[wire.Registration]uint64
}

type world struct {
	random    *rand.Rand
	now       time.Duration
	events    []event // ordered by dueAt
	cells     [cellCount]cellModel
	hasFaults bool
	// sessions holds the UID of each key's session, in whichever cell.
	sessions  map[string]wire.UID
	violation error
}

func (w *world) reportViolation(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, arguments...)
	}
}

func (w *world) drawFault(probability float64) bool {
	return w.hasFaults && w.random.Float64() < probability
}

func (w *world) drawDelay() time.Duration {
	if w.drawFault(0.15) {
		return time.Duration(w.random.Int64N(int64(300 * time.Millisecond)))
	}
	return time.Duration(w.random.Int64N(int64(2 * time.Millisecond)))
}

func (w *world) scheduleEvent(delay time.Duration, run func()) {
	index := sort.Search(len(w.events), func(index int) bool { return w.events[index].dueAt > w.now+delay })
	w.events = slices.Insert(w.events, index, event{w.now + delay, run})
}

func (w *world) runEvents() {
	for len(w.events) > 0 {
		next := w.events[0]
		w.now, w.events = next.dueAt, w.events[1:]
		next.run()
	}
}

// process is a coroutine, and the cellrouter.Environment of its requests.
type process struct {
	*world
	registration wire.Registration
	wait         func(time.Duration) bool
}

func (w *world) startProcess(registration wire.Registration, run func(*process)) {
	next, _ := iter.Pull(func(wait func(time.Duration) bool) { run(&process{w, registration, wait}) })
	var resume func()
	resume = func() {
		if delay, isWaiting := next(); isWaiting {
			w.scheduleEvent(delay, resume)
		}
	}
	w.scheduleEvent(0, resume)
}

// sendRequest reports whether apply has run. Otherwise it runs later.
func (p *process) sendRequest(apply func()) bool {
	if p.drawFault(0.03) {
		p.scheduleEvent(4*p.drawDelay(), apply)
		return false
	}
	p.wait(p.drawDelay())
	apply()
	p.wait(p.drawDelay())
	return true
}

func (p *process) CallDirectory(_ context.Context, id wire.CellID, request wire.DirectoryRequest) (result wire.DirectoryResult) {
	target := &p.cells[id]
	apply := func() {
		isCurrent := target.records[request.Key].UID == request.Base.UID && target.tableVersion <= request.Permit.TableVersion
		if request.Action == wire.DirectorySwap && isCurrent && (!request.Permit.RequiresRepair || !target.needsRepair) {
			target.records[request.Key] = request.Next
		}
		if permit := request.Permit; request.Action == wire.DirectoryRevoke {
			target.revoked[permit.Registration] = max(target.revoked[permit.Registration], permit.Number)
		}
		result = wire.DirectoryResult{Record: target.records[request.Key], TableVersion: target.tableVersion, NeedsRepair: target.needsRepair}
	}
	if !p.sendRequest(apply) {
		return wire.DirectoryResult{Err: errTimeout}
	}
	if p.drawFault(0.05) {
		p.scheduleEvent(4*p.drawDelay(), apply)
	}
	return result
}

func (p *process) SendAttempt(_ context.Context, attempt cellrouter.Attempt) *wire.Reply {
	var reply wire.Reply
	if !p.sendRequest(func() { reply = p.serveRequest(attempt.Cell, &attempt.Request) }) {
		return &wire.Reply{Code: wire.CodeDirectoryUnavailable}
	}
	return &reply
}

func (w *world) serveRequest(id wire.CellID, request *wire.Request) wire.Reply {
	target, key, grant := &w.cells[id], request.Key, request.Permit.Grant
	record := target.records[key]
	isRevoked := grant == wire.RevokedGrant || grant.Number != 0 && grant.Number <= target.revoked[grant.Registration]
	switch {
	case record.Exists():
		if request.Operation == wire.OperationDelete && record.Pointer == nil {
			delete(target.records, key)
			delete(w.sessions, key)
		}
		return wire.Reply{Code: record.Failure, Record: record}
	case request.Operation != wire.OperationCreate:
		return wire.Reply{Code: wire.CodeNotFound}
	case isRevoked || request.Permit.TableVersion < target.tableVersion || request.Permit.RequiresRepair && target.needsRepair:
		return wire.Reply{Code: wire.CodeRetry}
	case !slices.Contains(listModels(id), request.Model):
		return wire.Reply{Code: wire.CodeModelNotFound}
	case w.drawFault(0.2):
		return wire.Reply{Code: wire.CodeNoCapacity}
	}
	if w.sessions[key] != 0 {
		w.reportViolation("%s creates a second session with the key %s", id, key)
	}
	w.sessions[key] = wire.UID(w.random.Uint64() | 1)
	target.records[key] = wire.Record{UID: w.sessions[key], Epoch: 1}
	return wire.Reply{Record: target.records[key]}
}

func listModels(id wire.CellID) []string { return []string{"common", fmt.Sprint("model-", int(id)%2)} }

func (*process) SearchCells(context.Context, []wire.CellID, string, wire.Signature) []*prefix.Search {
	return nil
}

func (p *process) IssueGrant(wire.CellID) wire.Grant {
	return wire.Grant{Registration: p.registration, Number: uint64(p.now) + 1}
}

func (p *process) Sleep(_ context.Context, duration time.Duration) { p.wait(duration) }

func (p *process) DrawRandom() uint64 { return p.random.Uint64() }
