package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/membership"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// stateMachine is what host.Host and router.Router have in common.
type stateMachine interface {
	HandleFrame(now clock.Monotonic, from wire.MemberID, frame []byte) error
	HandleRefused(now clock.Monotonic, peer wire.MemberID)
	HandleDirectoryResult(now clock.Monotonic, result wire.DirectoryResult)
	SetMembers(now clock.Monotonic, members []*wire.Member)
	RecordSchedulingDelay(delay time.Duration)
	Flush(now clock.Monotonic) clock.Monotonic
}

// process is one incarnation of a node or gateway.
type process struct {
	world   *world
	member  wire.Member
	machine stateMachine
	node    *node // nil for a gateway

	clockOffset time.Duration
	clockRate   float64
	// flushAt is the time of the next Flush, or 0 if none is scheduled.
	flushAt time.Duration

	// A dead process refuses connections unless its machine is powered off.
	isDead, isPoweredOff bool
	// hasExitReport tells the directory that the process has ended.
	hasExitReport bool
	pausedUntil   time.Duration
	backlog       []input

	// connections holds the peers whose address the transport knows.
	connections map[wire.MemberID]*connection
	members     membership.Index
	lease       lease
	// byteRate, unless 0, is the number of bytes a second that the host sends and receives together.
	// Packets wait in one queue, which is empty from queueEnd on.
	byteRate float64
	queueEnd time.Duration
	// messageDuration, unless 0, is the CPU time for each received message, and for each frame.
	// Frames wait in one queue, which is empty from busyUntil on.
	messageDuration, busyUntil time.Duration
}

// input is a call into the state machine. Inputs from one source stay in order.
type input struct {
	source uint64
	apply  func(now clock.Monotonic)
}

// maxClockRate is that of the fastest process.
const maxClockRate = 1.02

// localSource is the source of inputs that do not come from a peer.
const localSource = 0

func (w *world) newProcess(member wire.Member) *process {
	// The low digits make an ID unique and recognizable in a trace.
	member.ID = wire.MemberID(w.drawInt(1, 9)*10_000 + len(w.processes))
	if w.store != nil && !w.store.isOff {
		member.Store = w.store.name
	}
	p := &process{
		world: w, member: member, connections: map[wire.MemberID]*connection{},
		clockOffset: 1000*time.Hour + w.drawOffset(time.Hour), clockRate: 0.98 + 0.04*w.random.Float64(),
	}
	w.processes[member.ID] = p
	w.writeTrace("start %s as %d", member.Name, member.ID)
	w.scheduleEvent(w.drawOffset(10*time.Millisecond), p.maintainLease)
	return p
}

func (p *process) readClock() clock.Monotonic {
	return clock.Monotonic(p.clockOffset + time.Duration(float64(p.world.now)*p.clockRate))
}

func (p *process) isRunning() bool { return !p.isDead && p.pausedUntil == 0 }

// scheduleInput calls apply after delay, or once the process runs again.
func (p *process) scheduleInput(delay time.Duration, source uint64, apply func(now clock.Monotonic)) {
	p.world.scheduleEvent(delay, func() { p.applyInput(input{source, apply}) })
}

func (p *process) applyInput(next input) {
	switch {
	case p.isDead:
	case p.pausedUntil != 0:
		p.backlog = append(p.backlog, next)
	case p.world.drawBool(0.8):
		next.apply(p.readClock())
		p.flushMachine()
	default:
		next.apply(p.readClock())
		p.scheduleFlush(p.world.drawOffset(500 * time.Microsecond))
	}
}

func (p *process) flushMachine() {
	now := p.readClock()
	p.scheduleFlush(time.Duration(float64(p.machine.Flush(now)-now)/p.clockRate) + time.Microsecond)
}

func (p *process) scheduleFlush(delay time.Duration) {
	w := p.world
	if p.flushAt != 0 && p.flushAt <= w.now+delay {
		return
	}
	p.flushAt = w.now + delay
	w.scheduleEvent(delay, func() {
		if p.flushAt != w.now {
			return
		}
		if p.flushAt = 0; p.isRunning() {
			p.flushMachine()
		}
	})
}

// pauseFor stops the process. It then reads its connections in a random order.
func (p *process) pauseFor(duration time.Duration) {
	w := p.world
	p.pausedUntil = max(p.pausedUntil, w.now+duration)
	w.scheduleEvent(duration, func() {
		if p.pausedUntil != w.now {
			return
		}
		backlog, permutation := p.backlog, w.random.Uint64()
		p.pausedUntil, p.backlog = 0, nil
		slices.SortStableFunc(backlog, func(a, b input) int { return cmp.Compare((a.source+1)*permutation, (b.source+1)*permutation) })
		for _, next := range backlog {
			p.applyInput(next)
		}
		p.scheduleFlush(0)
	})
}

// terminate ends the process. Unless isPoweredOff, its peers see a reset and redial.
func (p *process) terminate(isPoweredOff bool) {
	if p.isDead {
		return
	}
	p.isDead, p.isPoweredOff, p.hasExitReport = true, isPoweredOff, !isPoweredOff
	p.world.writeTrace("exit %s", p.member.Name)
	for _, other := range p.world.listProcesses() {
		if connection := other.connections[p.member.ID]; connection != nil {
			other.redial(connection)
		}
	}
}

// listProcesses returns the latest incarnation of every member.
func (w *world) listProcesses() []*process {
	var processes []*process
	for _, n := range w.nodes {
		processes = append(processes, n.process)
	}
	for _, g := range w.gateways {
		processes = append(processes, g.process)
	}
	return processes
}
