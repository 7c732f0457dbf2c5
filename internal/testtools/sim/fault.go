package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

type faultKind struct {
	name   string
	inject func(*fault)
	// isTolerated means that the fault alone loses no session and pauses none for long.
	isTolerated bool
	// isExternal means that the fault changes no process.
	isExternal bool
}

var faultKinds = []faultKind{
	{name: "crash", inject: (*fault).crashNode, isTolerated: true},
	{name: "power loss", inject: (*fault).powerOffNode, isTolerated: true},
	{name: "pause", inject: (*fault).pauseNode, isTolerated: true},
	{name: "CPU starvation", inject: (*fault).starveNode, isTolerated: true},
	{name: "stuck engine", inject: (*fault).blockEngine, isTolerated: true},
	{name: "engine errors", inject: (*fault).failEngine, isTolerated: true},
	{name: "engine crash", inject: (*fault).crashEngine, isTolerated: true},
	{name: "poisoned input", inject: (*fault).sendPoison, isTolerated: true},
	{name: "clock jump", inject: (*fault).advanceClock, isTolerated: true},
	{name: "gateway crash", inject: (*fault).crashGateway, isTolerated: true},
	{name: "cutoff", inject: (*fault).isolateNode, isTolerated: true, isExternal: true},
	{name: "cut link", inject: (*fault).cutLink, isTolerated: true, isExternal: true},
	{name: "reset", inject: (*fault).resetConnections, isTolerated: true, isExternal: true},
	{name: "dead block connection", inject: (*fault).cutBlockChannel, isTolerated: true, isExternal: true},
	{name: "corruption in transit", inject: (*fault).corruptTransfers, isTolerated: true, isExternal: true},
	{name: "corruption in memory", inject: (*fault).corruptMemory},
	{name: "wrong blocks", inject: (*fault).falsifyBlocks},
	{name: "short drain", inject: (*fault).drainNode},
	{name: "rack loss", inject: (*fault).powerOffRack},
	{name: "gateway pause", inject: (*fault).pauseGateway},
	{name: "directory restore", inject: (*fault).restoreDirectory},
	{name: "partition", inject: (*fault).partitionCluster, isExternal: true},
	{name: "unreliable network", inject: (*fault).degradeNetwork, isExternal: true},
	{name: "slow network", inject: (*fault).delayPackets, isExternal: true},
	{name: "directory outage", inject: (*fault).cutDirectory, isExternal: true},
	{name: "directory timeouts", inject: (*fault).degradeDirectory, isExternal: true},
}

// fault is one injection. other is the far end for a fault between two members.
type fault struct {
	*world
	target   *node
	other    *process
	duration time.Duration
}

func (f *fault) crashNode() {
	f.target.terminate(false)
	f.target.restartAfter(f.duration)
}

func (f *fault) powerOffNode() {
	f.target.terminate(true)
	f.target.restartAfter(f.duration)
}

func (f *fault) powerOffRack() {
	for _, n := range f.nodes {
		if n.member.Rack == f.target.member.Rack {
			n.terminate(true)
			n.restartAfter(f.duration)
		}
	}
}

func (f *fault) drainNode() { f.target.startDrain(f.duration, func() { f.target.restartAfter(0) }) }

func (f *fault) pauseNode() { f.target.pauseFor(f.duration) }

// starveNode lets the node run only for moments.
func (f *fault) starveNode() {
	for start := time.Duration(0); start < f.duration; {
		pause := min(f.drawDuration(20*time.Millisecond, 400*time.Millisecond), f.duration-start)
		f.scheduleEvent(start, func() { f.target.pauseFor(pause) })
		start += pause + f.drawDuration(100*time.Microsecond, 20*time.Millisecond)
	}
}

func (f *fault) countEngineFault() {
	f.faults.engineFaultCount++
	f.target.engine.faultyUntil = max(f.target.engine.faultyUntil, f.now+f.duration)
	f.target.engine.recordAffectedSeeds()
}

// canFailRestore reports whether the faults justify wire.CodeRestoreFailed for a turn of h. Crashes
// that another session's input has caused never suffice.
func (s *faultState) canFailRestore(h *history) bool {
	return s.hasInexactEngine || slices.ContainsFunc(h.epochs[h.record.Epoch].findStarted().turns, func(turn loggedTurn) bool {
		return turn.Seed == poisonSeed || (s.engineFaultCount > 2 && slices.Contains(s.affectedSeeds, turn.Seed))
	})
}

func (f *fault) blockEngine() {
	f.countEngineFault()
	f.target.engine.stuckUntil = f.now + f.duration
}

func (f *fault) failEngine() {
	f.countEngineFault()
	f.target.engine.failingUntil = f.now + f.duration
	f.target.engine.tokenizerFailingUntil = f.now + f.duration
}

func (f *fault) crashEngine() {
	f.countEngineFault()
	f.target.engine.crashEngine(f.duration)
}

func (f *fault) falsifyBlocks() {
	f.target.engine.isInexact = true
	f.faults.hasInexactEngine = true
}

func (f *fault) advanceClock() {
	drawElement(f.world, f.target.process, f.other).clockOffset += f.duration
	f.faults.clockJumps += f.duration
}

func (f *fault) corruptMemory() {
	n := f.target
	handles := n.listHeldBlocks()
	slices.SortFunc(handles, func(a, b blockstore.Handle) int { return n.heldBlocks[a].number - n.heldBlocks[b].number })
	if len(handles) > 0 {
		n.heldBlocks[drawElement(f.world, handles...)].checksum = f.random.Uint64()
	}
}

// sendPoison starts a session on which every engine fails or crashes. It may cost each
// other session two of the three failures that would end it.
func (f *fault) sendPoison() {
	if f.isTampered() || f.store != nil {
		return // its client would check the replies
	}
	f.faults.engineFaultCount += 2
	for _, n := range f.nodes {
		f.faults.affectedNames = append(f.faults.affectedNames, n.member.Name)
	}
	request := f.generateTurn(wire.OperationCreate, formatKey(0, fmt.Sprint("poison-", f.faults.count)), 0)
	request.Seed = poisonSeed
	f.startCall(request)
}

func (f *fault) crashGateway() {
	drawElement(f.world, f.gateways...).crashGateway(f.drawBool(0.5), f.duration)
}

func (f *fault) pauseGateway() { drawElement(f.world, f.gateways...).pauseFor(f.duration) }

func (f *fault) addNetworkFault(added networkFault) {
	added.end = f.now + f.duration
	f.network.faults = append(f.network.faults, added)
}

// cutPackets drops or stalls the packets that match, in one direction or both.
func (f *fault) cutPackets(matches func(from, to *wire.Member, kind channel) bool) {
	direction := drawElement(f.world, "both", "both", "outbound", "inbound")
	added := networkFault{isStalled: f.drawBool(0.5), matches: func(from, to *wire.Member, kind channel) bool {
		return direction != "inbound" && matches(from, to, kind) || direction != "outbound" && matches(to, from, kind)
	}}
	if !added.isStalled {
		added.loss = 1
	}
	f.writeTrace("FAULT direction=%s stalled=%t", direction, added.isStalled)
	f.addNetworkFault(added)
}

func (f *fault) isTarget(member *wire.Member) bool { return member.Name == f.target.member.Name }

func (f *fault) involvesTarget(from, to *wire.Member, _ channel) bool {
	return f.isTarget(from) || f.isTarget(to)
}

func (f *fault) isolateNode() {
	f.cutPackets(func(from, _ *wire.Member, _ channel) bool { return f.isTarget(from) })
	if f.drawBool(0.5) {
		f.addDirectoryFault(f.target.member.Name, false)
	}
}

func (f *fault) cutLink() {
	f.cutPackets(func(from, to *wire.Member, _ channel) bool { return f.isTarget(from) && to.Name == f.other.member.Name })
}

func (f *fault) cutBlockChannel() {
	affectsAllPeers := f.drawBool(0.5)
	f.cutPackets(func(from, to *wire.Member, kind channel) bool {
		return kind == blockChannel && f.isTarget(from) && (affectsAllPeers || to.Name == f.other.member.Name)
	})
}

func (f *fault) partitionCluster() {
	isInside := map[string]bool{}
	for _, p := range f.listProcesses() {
		isInside[p.member.Name] = f.isTarget(&p.member) || p != f.other && f.drawBool(0.4)
	}
	f.writeTrace("FAULT sides=%v", isInside)
	f.cutPackets(func(from, to *wire.Member, _ channel) bool { return isInside[from.Name] && !isInside[to.Name] })
}

func (f *fault) resetConnections() {
	f.duration = min(f.duration, f.drawDuration(time.Millisecond, redialInterval))
	f.addNetworkFault(networkFault{matches: f.involvesTarget, loss: 1})
}

func (f *fault) corruptTransfers() {
	f.addNetworkFault(networkFault{matches: f.involvesTarget, corruption: 0.1})
}

func (f *fault) degradeNetwork() {
	affectsAll := f.drawBool(0.5)
	f.addNetworkFault(networkFault{
		matches:  func(from, to *wire.Member, kind channel) bool { return affectsAll || f.involvesTarget(from, to, kind) },
		maxDelay: f.drawDuration(time.Millisecond, 300*time.Millisecond),
		loss:     f.random.Float64() / 2, duplication: 0.1, reordering: f.random.Float64() / 2,
	})
}

func (f *fault) delayPackets() {
	f.addNetworkFault(networkFault{matches: f.involvesTarget, maxDelay: f.drawDuration(50*time.Millisecond, time.Second)})
}

func (f *fault) addDirectoryFault(memberName string, isPartial bool) {
	f.writeTrace("FAULT directory member=%q partial=%t", memberName, isPartial)
	f.directory.faults = append(f.directory.faults, directoryFault{memberName: memberName, end: f.now + f.duration, isPartial: isPartial})
}

func (f *fault) cutDirectory() {
	f.addDirectoryFault(drawElement(f.world, "", f.target.member.Name, f.other.member.Name), false)
}

func (f *fault) degradeDirectory() {
	f.addDirectoryFault(drawElement(f.world, "", f.target.member.Name), true)
}
