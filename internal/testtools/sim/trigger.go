package sim

import (
	"slices"
	"time"
)

// triggerKind is a step of the protocol at which a fault can be injected.
type triggerKind int

const (
	triggerPrepare triggerKind = iota
	triggerPrepareReply
	triggerSwapSent
	triggerSwapApplied
	triggerNotice
	triggerFence
	triggerReserve
	triggerReply
	triggerBlock
	triggerKindCount
)

// faultState is the plan and the record of a run's faults.
type faultState struct {
	// armed holds the faults that the next step of each kind injects.
	armed [triggerKindCount][]faultKind
	count int
	// affectedNames lists the members at which injectFault has aimed a fault.
	affectedNames []string
	// end is the time at which the last fault has ended.
	end time.Duration
	// clockJumps is the sum of all members' clock jumps.
	clockJumps time.Duration
	// hasInexactEngine reports that an engine computes wrong blocks.
	hasInexactEngine bool
	engineFaultCount int
	// affectedSeeds holds the seed of each sequence that was open during an engine fault that no input caused.
	affectedSeeds []uint64
}

func (w *world) scheduleFaults() {
	switch w.mode {
	case modePlanned:
		w.scheduleEvent(w.drawOffset(w.activeDuration), func() { w.restartInTurn(w.random.Perm(w.nodeCount)[:w.drawInt(0, w.nodeCount)]) })
	case modeSingle:
		kinds := slices.DeleteFunc(slices.Clone(faultKinds), func(kind faultKind) bool { return !kind.isTolerated })
		w.scheduleFault(w.drawOffset(w.activeDuration), drawElement(w, kinds...))
	case modeMultiple:
		// A few kinds for each run reach deeper states than an even mix of all.
		kinds := make([]faultKind, w.drawInt(2, 6))
		for index := range kinds {
			kinds[index] = drawElement(w, faultKinds...)
		}
		kinds = append(kinds, w.extraFaultKinds...)
		for range w.drawInt(1, 4) {
			start := w.drawOffset(w.activeDuration)
			for range w.drawInt(1, 4) {
				w.scheduleFault(min(start+w.drawOffset(300*time.Millisecond), w.activeDuration), drawElement(w, kinds...))
			}
		}
	}
}

// restartInTurn drains and restarts the nodes with indexes, one at a time.
func (w *world) restartInTurn(indexes []int) {
	if len(indexes) == 0 || w.workload.isStopped {
		return
	}
	w.faults.count++
	w.counts["planned restarts"]++
	w.writeTrace("FAULT planned restart of node-%d", indexes[0])
	w.nodes[indexes[0]].startDrain(15*time.Second, func() {
		w.startNode(indexes[0])
		w.scheduleEvent(startupDuration, func() { w.restartInTurn(indexes[1:]) })
	})
}

// scheduleFault injects a fault after delay, or at a step of the protocol after that.
func (w *world) scheduleFault(delay time.Duration, kind faultKind) {
	w.scheduleEvent(delay, func() {
		if w.drawBool(0.5) {
			w.injectFault(kind, drawElement(w, w.nodes...).process, drawElement(w, w.listProcesses()...))
			return
		}
		trigger := w.random.IntN(int(triggerKindCount))
		w.faults.armed[trigger] = append(w.faults.armed[trigger], kind)
	})
}

// fireTriggers injects a fault at the sender or the receiver of a protocol step.
func (w *world) fireTriggers(trigger triggerKind, from, to *process) {
	armed := &w.faults.armed[trigger]
	if len(*armed) == 0 {
		return
	}
	kind := (*armed)[0]
	*armed = (*armed)[1:]
	if from == to {
		to = drawElement(w, w.nodes...).process
	}
	if from.node == nil || to.node != nil && w.drawBool(0.4) {
		from, to = to, from
	}
	// A process cannot stop inside a call, but the network can drop this very step.
	if kind.isExternal && w.drawBool(0.5) {
		w.injectFault(kind, from, to)
	} else {
		w.scheduleEvent(0, func() { w.injectFault(kind, from, to) })
	}
}

func (w *world) injectFault(kind faultKind, target, other *process) {
	duration := drawElement(w, w.drawDuration(150*time.Millisecond, 500*time.Millisecond), w.drawDuration(20*time.Millisecond, 4*time.Second),
		w.drawDuration(time.Second, 14*time.Second))
	w.faults.count++
	w.counts["fault "+kind.name]++
	w.writeTrace("FAULT %s at %s (other: %s) for %v", kind.name, target.member.Name, other.member.Name, duration)
	w.extendFaults(duration)
	w.faults.affectedNames = append(w.faults.affectedNames, target.member.Name, other.member.Name)
	kind.inject(&fault{w, target.node, other, duration})
}

// isUnaffected reports whether the named node runs, and injectFault has hit only other members.
func (w *world) isUnaffected(name string) bool {
	isRunning := slices.ContainsFunc(w.nodes, func(n *node) bool { return n.member.Name == name && !n.isDead })
	return isRunning && len(w.faults.affectedNames) > 0 && !slices.Contains(w.faults.affectedNames, name)
}

func (w *world) extendFaults(duration time.Duration) {
	w.faults.end = max(w.faults.end, w.now+duration)
}

// stopFaults ends the workload, and runs until the last fault has ended.
func (w *world) stopFaults() {
	w.workload.isStopped = true
	clear(w.faults.armed[:])
	for w.now < w.faults.end {
		w.runFor(w.faults.end - w.now)
	}
}
