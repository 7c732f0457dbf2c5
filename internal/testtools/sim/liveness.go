package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const pollInterval = 250 * time.Millisecond

// checkLiveness follows the last fault. Every call must end, every session regain
// full protection, and each deletion free whatever no other session uses.
func (w *world) checkLiveness() {
	w.waitUntil("call hangs", w.findOpenCall)
	w.waitUntil("no recovery", w.findUnprotectedSession)
	for _, key := range slices.Sorted(maps.Keys(w.directory.records)) {
		if w.directory.records[key].UID != 0 && w.drawBool(0.5) {
			w.startCall(wire.Request{Operation: wire.OperationDelete, Key: key})
		}
	}
	w.waitUntil("deletion hangs", w.findOpenCall)
	w.waitUntil("unused blocks", w.findUnusedBlocks)
	w.waitUntil("deletion hangs", w.deleteSessions)
	w.waitUntil("leak", w.findLeak)
	w.checkUsage()
}

// waitUntil runs until findProblem returns nil, or fails check after recoveryTimeout.
func (w *world) waitUntil(check string, findProblem func() error) {
	w.writeTrace("start of check %q", check)
	deadline := w.now + w.recoveryTimeout
	for err := findProblem(); err != nil; err = findProblem() {
		if w.now >= deadline {
			w.failCheck(check, "%v", err)
			return
		}
		w.runFor(pollInterval)
	}
}

func (w *world) findOpenCall() error {
	if calls := w.listOpenCalls(); len(calls) > 0 {
		return fmt.Errorf("client-%d is at event %d of %s", calls[0].index, calls[0].cursor, calls[0].request.Key)
	}
	return nil
}

// sweepRecords asks about each session without a listed member, as a gateway's sweeper does.
func (w *world) sweepRecords() {
	for _, key := range slices.Sorted(maps.Keys(w.directory.records)) {
		record := w.directory.records[key]
		isListed := func(member *wire.Member) bool { return record.HasMember(member.ID) }
		if record.Owner != 0 && !slices.ContainsFunc(w.directory.members, isListed) {
			w.startCall(wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true})
		}
	}
}

func (w *world) findUnprotectedSession() error {
	for _, n := range w.nodes {
		if n.isDead || n.isDraining {
			return fmt.Errorf("%s has not restarted", n.member.Name)
		}
	}
	if w.findOpenCall() == nil {
		w.sweepRecords()
	}
	for _, key := range slices.Sorted(maps.Keys(w.directory.records)) {
		record := w.directory.records[key]
		for _, id := range record.ListMembers() {
			n := w.processes[id].node
			summary, _ := n.host.GetSession(key)
			isProtected := !summary.Repairing && len(record.Buddies) == min(len(w.nodes)-1, 2) && (!summary.SameRack || w.rackCount == 1)
			if n.isDead || summary.Epoch != record.Epoch || (!isProtected && !w.isOverloaded()) {
				return fmt.Errorf("%s is %+v, and %s (dead: %t) has %+v", key, record, n.member.Name, n.isDead, summary)
			}
		}
	}
	return nil
}

// deleteSessions starts a delete for each record, and returns nil once none is left.
func (w *world) deleteSessions() error {
	if err := w.findOpenCall(); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(w.directory.records)) {
		if w.directory.records[key].UID != 0 {
			w.startCall(wire.Request{Operation: wire.OperationDelete, Key: key})
		}
	}
	return w.findOpenCall()
}

func (w *world) findLeak() error {
	// A create whose client has gone may complete late.
	if err := w.deleteSessions(); err != nil {
		return err
	}
	for _, n := range w.nodes {
		stats := n.host.GetStats()
		stats.Counters = telemetry.Counters{}
		expected := host.Stats{RestoreRates: stats.RestoreRates, Headroom: stats.Headroom, HeadroomResource: stats.HeadroomResource, IsReady: true, Peers: stats.Peers, Partners: stats.Partners}
		if stats != expected || n.store.CountReferenced() > 0 || len(n.engine.sequences) > 0 || len(n.disk) > 0 {
			return fmt.Errorf("%s has %d blocks, %d sequences and %+v", n.member.Name, n.store.CountReferenced(), len(n.engine.sequences), stats)
		}
	}
	for _, g := range w.gateways {
		if stats := g.GetStats(); stats.Calls+stats.Routes > 0 || stats.ReadyNodes != len(w.nodes) {
			return fmt.Errorf("%s has %+v", g.member.Name, stats)
		}
	}
	return nil
}
