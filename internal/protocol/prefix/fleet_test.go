package prefix

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// With -fleet-size 2000 and -node-agents 225, TestFleet has 30,000 turns a second.
var (
	fleetSize     = flag.Int("fleet-size", 100, "number of nodes in TestFleet")
	agentsPerNode = flag.Int("node-agents", 10, "number of agents for each node in TestFleet")
)

const (
	nodesPerGateway = 20
	nodesPerRack    = 20
	turnInterval    = 15 * time.Second
	// membershipDelay is how long a crashed node stays in the membership.
	membershipDelay = 5 * time.Second
	// A new connection costs three round trips and the TLS computations, and closes when unused.
	roundTripTime     = 200 * time.Microsecond
	handshakeTime     = 3*roundTripTime + time.Millisecond
	connectionTimeout = 10 * time.Second
)

// segment is a system prompt or one turn's new input, which ends at the offset end.
type segment struct {
	id  uint64
	end int
}

// agent is a conversation and its session. members are its owner, buddy and standby.
type agent struct {
	key      string
	segments []segment
	uid      wire.UID
	epoch    uint64
	members  []wire.MemberID
}

// computeSignature has the offsets of ComputeSignature, but needs no text.
func (a *agent) computeSignature() wire.Signature {
	c := content{length: a.segments[len(a.segments)-1].end}
	for _, turn := range a.segments[1 : len(a.segments)-1] {
		c.turnEnds = append(c.turnEnds, turn.end)
	}
	computeHash := func(offset int) uint64 {
		index, _ := slices.BinarySearchFunc(a.segments, offset, func(s segment, offset int) int { return s.end - offset })
		return rand.NewPCG(a.segments[index].id, uint64(offset)).Uint64()
	}
	signature := wire.Signature{
		Length: c.length, Offsets: c.listOffsets(), FirstTurnLength: a.segments[1].end, IsContinuable: true,
		ConversationAnchor: computeHash(a.segments[1].end), RootAnchor: computeHash(rootLength),
	}
	signature.Hashes = make([]uint64, len(signature.Offsets))
	for index, offset := range signature.Offsets {
		signature.Hashes[index] = computeHash(offset)
	}
	return signature
}

func (a *agent) newHint(signature wire.Signature) *wire.Hint {
	record := wire.Record{UID: a.uid, Epoch: a.epoch, Owner: a.members[0], Buddies: []wire.MemberID{a.members[1]}}
	return &wire.Hint{Key: a.key, Record: record, After: uint64(len(a.segments)), Signature: signature}
}

// measurement describes one turnInterval.
type measurement struct {
	laterCount, laterHitCount, firstCount, firstHitCount int
	delays                                               []time.Duration
	cpuTimes                                             []time.Duration
	dialCount                                            int
}

// fleet runs the real Ring, Index and Search on a model of the network and of the sessions.
// The member IDs of nodes count from 1, and those of gateways follow.
type fleet struct {
	measurement
	random    *rand.Rand
	tenants   *rand.Zipf
	now       time.Duration
	nodes     []*wire.Member
	ring      Ring
	indexes   []*Index // nil for a crashed node
	agents    []*agent
	usedUntil map[[2]wire.MemberID]time.Duration
	// promptCounts counts the sessions with each system prompt on each node.
	promptCounts map[[2]uint64]int
}

func newFleet(nodeCount int) *fleet {
	random := rand.New(rand.NewPCG(1, 2))
	f := &fleet{
		random: random, tenants: rand.NewZipf(random, 1.2, 1, uint64(5*nodeCount)),
		usedUntil: map[[2]wire.MemberID]time.Duration{}, promptCounts: map[[2]uint64]int{},
	}
	f.nodes = generateNodes(nodeCount, nodeCount/nodesPerRack)
	f.restartIndexes()
	f.cpuTimes = make([]time.Duration, nodeCount)
	for range nodeCount * *agentsPerNode {
		a := f.newAgent()
		for range f.random.IntN(50) {
			f.appendTurn(a)
		}
		signature := a.computeSignature()
		f.createSession(a, 0)
		f.publishTurn(a.members[0], a, signature, true)
		f.agents = append(f.agents, a)
	}
	clear(f.usedUntil)
	return f
}

func (f *fleet) restartIndexes() {
	f.ring = NewRing(f.nodes)
	f.indexes = nil
	for range f.nodes {
		f.indexes = append(f.indexes, NewIndex())
	}
}

func (f *fleet) newAgent() *agent {
	tenant := f.tenants.Uint64()
	a := &agent{key: fmt.Sprint(tenant, "/session"), segments: []segment{{tenant, 40_000 + int(tenant*7919%40_000)}}}
	f.appendTurn(a)
	return a
}

func (f *fleet) appendTurn(a *agent) {
	a.segments = append(a.segments, segment{f.random.Uint64(), a.segments[len(a.segments)-1].end + 1000 + f.random.IntN(16_000)})
}

// selectPartner returns a running node near others[0] that is not among others.
func (f *fleet) selectPartner(others []wire.MemberID) wire.MemberID {
	for {
		id := (others[0]+wire.MemberID(len(f.nodes)+f.random.IntN(96)-48))%wire.MemberID(len(f.nodes)) + 1
		if f.indexes[id-1] != nil && !slices.Contains(others, id) {
			return id
		}
	}
}

func (f *fleet) countPrompt(a *agent, change int) {
	for _, id := range a.members {
		f.promptCounts[[2]uint64{uint64(id), a.segments[0].id}] += change
	}
}

// createSession reports whether the owner already had the system prompt.
func (f *fleet) createSession(a *agent, holder wire.MemberID) bool {
	a.uid = wire.UID(f.random.Uint64() | 1)
	a.epoch = 1
	a.members = wire.RemoveMember([]wire.MemberID{holder}, 0)
	if len(a.members) == 0 {
		a.members = append(a.members, f.selectPartner([]wire.MemberID{wire.MemberID(f.random.IntN(len(f.nodes)))}))
	}
	for len(a.members) < 3 {
		a.members = append(a.members, f.selectPartner(a.members))
	}
	f.countPrompt(a, 1)
	return f.promptCounts[[2]uint64{uint64(a.members[0]), a.segments[0].id}] > 1
}

// useConnection returns the delay before the first byte of a use that lasts for duration.
func (f *fleet) useConnection(from, to wire.MemberID, duration time.Duration) time.Duration {
	pair := [2]wire.MemberID{min(from, to), max(from, to)}
	usedUntil := f.usedUntil[pair]
	f.usedUntil[pair] = max(usedUntil, f.now+duration+connectionTimeout)
	if usedUntil > f.now {
		return 0
	}
	f.dialCount++
	return handshakeTime
}

func (f *fleet) runOnIndex(id wire.MemberID, action func(*Index)) {
	if index := f.indexes[id-1]; index != nil {
		start := time.Now()
		action(index)
		f.cpuTimes[id-1] += time.Since(start)
	}
}

func (f *fleet) sendHint(from wire.MemberID, targets []wire.MemberID, hint *wire.Hint) {
	for _, id := range targets {
		f.useConnection(from, id, 0)
		f.runOnIndex(id, func(index *Index) { _ = index.ApplyHint(hint) })
	}
}

func (f *fleet) publishTurn(gateway wire.MemberID, a *agent, signature wire.Signature, isCreate bool) {
	anchors := []uint64{signature.ConversationAnchor}
	if isCreate {
		anchors = append(anchors, signature.RootAnchor)
	}
	f.sendHint(gateway, f.ring.ListIndexNodes(anchors...), a.newHint(signature))
}

// publishChange follows a change of the session's members or of the ring, or with an empty
// hint the session's end.
func (f *fleet) publishChange(a *agent, hint *wire.Hint, informed Ring) {
	signature := a.computeSignature()
	targets := f.ring.ListOwnerTargets(a.uid, &signature)
	for _, id := range informed.ListOwnerTargets(a.uid, &signature) {
		targets = wire.RemoveMember(targets, id)
	}
	f.sendHint(a.members[0], targets, hint)
}

func (f *fleet) findCandidates(gateway wire.MemberID, a *agent, signature wire.Signature) []Candidate {
	search, delay := NewSearch(a.key, signature), time.Duration(0)
	for anchor := search.TakeAnchor(); anchor != 0; anchor = search.TakeAnchor() {
		answerTimes := []time.Duration{}
		for _, id := range f.ring.ListIndexNodes(anchor) {
			var matches []wire.Match
			f.runOnIndex(id, func(index *Index) { matches = index.FindMatches(search.NewLookup(0)) })
			search.AddMatches(matches)
			answerTimes = append(answerTimes, roundTripTime+f.useConnection(gateway, id, 0))
		}
		if search.HasContinuation() {
			delay += slices.Min(answerTimes)
		} else {
			delay += slices.Max(answerTimes)
		}
	}
	f.delays = append(f.delays, delay)
	return slices.DeleteFunc(search.Candidates, func(candidate Candidate) bool { return f.indexes[candidate.Record.Owner-1] == nil })
}

// runTurn starts a new conversation in 3% of the turns, and a branch in 6%.
func (f *fleet) runTurn(a *agent) {
	choice := f.random.Float64()
	if choice < 0.03 {
		f.countPrompt(a, -1)
		a.epoch++
		f.publishChange(a, a.newHint(wire.Signature{}), Ring{})
		*a = *f.newAgent()
	} else {
		if choice < 0.09 {
			a.segments = a.segments[:max(len(a.segments)-1-f.random.IntN(3), 2)]
		}
		f.appendTurn(a)
	}
	gateway, signature := wire.MemberID(len(f.nodes)+1+f.random.IntN(len(f.nodes)/nodesPerGateway)), a.computeSignature()
	best := append(f.findCandidates(gateway, a, signature), Candidate{})[0]
	isCreate := !best.IsExtended || best.Record.UID != a.uid
	hasPrompt := !isCreate || f.createSession(a, best.Record.Owner)
	f.useConnection(gateway, a.members[0], turnInterval*2/3)
	f.publishTurn(gateway, a, signature, isCreate)
	if len(a.segments) == 2 {
		f.firstCount++
		f.firstHitCount += countIf(hasPrompt)
	} else {
		f.laterCount++
		f.laterHitCount += countIf(best.SharedBytes >= a.segments[len(a.segments)-2].end)
	}
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// runInterval gives each agent one turn, and runs updateMembership after membershipDelay.
func (f *fleet) runInterval(updateMembership func()) {
	f.measurement = measurement{cpuTimes: make([]time.Duration, len(f.nodes))}
	for index, a := range f.agents {
		if index == len(f.agents)/int(turnInterval/membershipDelay) {
			updateMembership()
		}
		f.now += turnInterval / time.Duration(len(f.agents))
		f.runTurn(a)
	}
}

// replaceMembers removes the selected nodes from all sessions, as a failover or a drain does.
func (f *fleet) replaceMembers(isSelected func(wire.MemberID) bool) {
	for _, a := range f.agents {
		if !slices.ContainsFunc(a.members, isSelected) {
			continue
		}
		f.countPrompt(a, -1)
		for _, id := range slices.Clone(a.members) {
			if isSelected(id) {
				a.members = append(wire.RemoveMember(a.members, id), f.selectPartner(a.members))
			}
		}
		f.countPrompt(a, 1)
		a.epoch++
		f.publishChange(a, a.newHint(a.computeSignature()), Ring{})
	}
}

// crashRack returns the change of the membership that follows.
func (f *fleet) crashRack() (updateMembership func()) {
	hasCrashed := func(member *wire.Member) bool { return member.Rack == f.nodes[0].Rack }
	for index, member := range f.nodes {
		if hasCrashed(member) {
			f.indexes[index] = nil
		}
	}
	f.replaceMembers(func(id wire.MemberID) bool { return f.indexes[id-1] == nil })
	return func() {
		informed := f.ring
		f.ring = NewRing(slices.DeleteFunc(slices.Clone(f.nodes), hasCrashed))
		for _, a := range f.agents {
			f.publishChange(a, a.newHint(a.computeSignature()), informed)
		}
	}
}

func (f *fleet) formatMeasurement() string {
	gatewayConnections, nodeConnections := 0, 0
	for pair, usedUntil := range f.usedUntil {
		gatewayConnections += countIf(usedUntil > f.now && int(pair[1]) > len(f.nodes))
		nodeConnections += 2 * countIf(usedUntil > f.now && int(pair[1]) <= len(f.nodes))
	}
	var cpuTime time.Duration
	for _, nodeTime := range f.cpuTimes {
		cpuTime += nodeTime
	}
	slices.Sort(f.delays)
	nodeSeconds := float64(len(f.nodes)) * turnInterval.Seconds()
	return fmt.Sprintf("hits %.2f%% (later turns), %.2f%% (system prompts); delay p50 %v, p99 %v; "+
		"%d connections a gateway, %d more a node, %.1f dials/s a node; index cores %.4f mean, %.4f max",
		100*float64(f.laterHitCount)/float64(f.laterCount), 100*float64(f.firstHitCount)/float64(f.firstCount),
		f.delays[len(f.delays)/2], f.delays[len(f.delays)*99/100],
		gatewayConnections*nodesPerGateway/len(f.nodes), nodeConnections/len(f.nodes), float64(f.dialCount)/nodeSeconds,
		cpuTime.Seconds()/nodeSeconds, slices.Max(f.cpuTimes).Seconds()/turnInterval.Seconds())
}

// TestFleet prints its measurements with -v. See journal/prefix-lookup.md.
func TestFleet(t *testing.T) {
	f := newFleet(*fleetSize)
	measureInterval := func(phase string, updateMembership func()) {
		f.runInterval(updateMembership)
		t.Logf("%s: %s", phase, f.formatMeasurement())
		if f.laterHitCount < f.laterCount*999/1000 {
			t.Errorf("%s: %d of %d later turns found their history", phase, f.laterHitCount, f.laterCount)
		}
	}
	f.runInterval(func() {})
	measureInterval("no fault", func() {})
	measureInterval("loss of a rack", f.crashRack())
	f.restartIndexes()
	f.replaceMembers(func(wire.MemberID) bool { return true })
	measureInterval("after a rolling restart", func() {})
}
