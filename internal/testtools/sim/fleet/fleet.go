package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	stepDuration    = time.Millisecond
	nodesPerGateway = 20
	creationTimeout = 5 * time.Second
	// The directory answers a batch of requests every directoryInterval.
	directoryInterval = 5 * stepDuration
	// outputTokens keeps every turn running to the end of the simulation.
	outputTokens = 20_000
	// replicaBytes and logBytesPerToken estimate the heap, including its garbage.
	replicaBytes, logBytesPerToken = 16 << 10, 12
)

type directoryRequest struct {
	wire.DirectoryRequest
	from *member
}

// fleet advances all members in lockstep.
type fleet struct {
	options
	random *rand.Rand
	now    wire.Instant
	step   int
	// generatingSince is the time of the first tokens.
	generatingSince wire.Instant
	// members is indexed by ID-1, and includes dead incarnations.
	members   []*member
	endpoints []endpoint
	shards    [shardCount]shard

	records        map[string]wire.Record
	directoryQueue []directoryRequest
	measurement    *measurement
}

// newFleet returns a fleet in which every session is running and fully protected.
func newFleet(o options) *fleet {
	reserveHugePages(o.nodeCount * o.streamsPerNode * (1 + o.config.BuddyCount) * (replicaBytes + o.contextTokens/o.tokenScale*logBytesPerToken))
	f := &fleet{options: o, random: rand.New(rand.NewPCG(1, 1)), now: time.Hour, records: map[string]wire.Record{}, measurement: newMeasurement()}
	for index := range o.nodeCount {
		f.startNode(fmt.Sprint("node-", index), fmt.Sprint("rack-", index%o.rackCount))
	}
	gatewayCount := max(o.nodeCount/nodesPerGateway, 1)
	for index := range gatewayCount {
		m := f.addMember(wire.Member{Kind: wire.KindGateway, Name: fmt.Sprint("gateway-", index)})
		m.router = router.New(m.ID, 1, m)
		m.machine = m.router
		m.router.SetRegistration(1)
	}
	f.publishMembers()
	f.runFor(500 * time.Millisecond)
	for index := range o.nodeCount * o.streamsPerNode {
		gateway := f.members[o.nodeCount+index%gatewayCount]
		gateway.flushAt = f.now
		gateway.router.Start(f.now, wire.Request{
			Operation: wire.OperationCreate, Key: fmt.Sprint(index), KeyIsNew: true, Model: fake.Model, MaxTokens: uint64(outputTokens / o.tokenScale),
		}, gateway)
		if index%o.nodeCount == 0 {
			f.runFor(10 * time.Millisecond)
		}
	}
	// Large logs wait for the link budget, and only existing sessions are preloaded.
	for deadline := f.now + creationTimeout; len(f.records) < o.nodeCount*o.streamsPerNode && f.now < deadline; {
		f.runFor(pollInterval)
	}
	f.runFor(300*time.Millisecond + time.Duration(o.contextTokens/o.tokenScale)*20*time.Microsecond) // prefill
	f.preloadBlocks()
	f.generatingSince = f.now
	f.runFor(time.Second)
	return f
}

func (f *fleet) addMember(description wire.Member) *member {
	description.ID = wire.MemberID(len(f.members) + 1)
	m := &member{Member: &description, fleet: f, shard: &f.shards[description.ID%shardCount], flushAt: f.now + time.Duration(f.random.IntN(25))*stepDuration}
	f.members, m.shard.members = append(f.members, m), append(m.shard.members, m)
	f.endpoints = append(f.endpoints, endpoint{isNode: m.Kind == wire.KindNode})
	return m
}

func (f *fleet) getMember(id wire.MemberID) *member { return f.members[id-1] }

func (f *fleet) startNode(name, rack string) {
	config := f.config
	m := f.addMember(wire.Member{Kind: wire.KindNode, Name: name, Rack: rack, Models: config.Engine.Models})
	config.Self = *m.Member
	m.host, m.random = session.NewHost(config, m), rand.New(rand.NewPCG(1, uint64(m.ID)))
	m.machine = m.host
	m.host.SetRegistration(1)
}

// preloadBlocks hands the buddies their prompts' blocks, which would take ten
// minutes within the link budget, and moves the clock past the charge for them.
func (f *fleet) preloadBlocks() {
	backed := map[wire.MemberID][]wire.Record{}
	for index := range f.nodeCount * f.streamsPerNode {
		record := f.records[fmt.Sprint(index)]
		for _, id := range record.Buddies {
			backed[id] = append(backed[id], record)
		}
	}
	f.visitMembers(func(m *member) {
		for _, record := range backed[m.ID] {
			for index := range uint32(f.contextTokens/f.tokenScale/fake.TokensPerBlock + 2) {
				m.host.HandleBlock(f.now, record.Owner, wire.BlockHeader{UID: record.UID, Checksum: virtualBlock.Checksum, Ticket: 1, Index: index}, virtualBlock)
			}
		}
		// Different offsets keep the members' timers out of phase.
		m.flushAt = f.now + time.Hour + time.Duration(m.ID*7%25)*stepDuration
	})
	f.now += time.Hour
}

func (f *fleet) publishMembers() {
	var members []*wire.Member
	for _, m := range f.members {
		if !m.isDead {
			members = append(members, m.Member)
		}
	}
	f.visitMembers(func(m *member) { m.machine.SetMembers(f.now, members) })
}

func (f *fleet) runFor(duration time.Duration) {
	for range duration / stepDuration {
		f.now += stepDuration
		f.step++
		f.visitShards(f.runShardStep)
		if f.now%directoryInterval == 0 {
			f.serveDirectory()
		}
	}
}

func (f *fleet) serveDirectory() {
	for _, m := range f.members {
		f.directoryQueue, m.directoryRequests = append(f.directoryQueue, m.directoryRequests...), nil
	}
	count := min(len(f.directoryQueue), max(f.directoryRate/int(time.Second/directoryInterval), 1))
	if f.measurement.startedAt == 0 {
		count = len(f.directoryQueue) // the setup is not limited
	}
	for _, request := range f.directoryQueue[:count] {
		record := f.records[request.Key]
		if request.Action == wire.DirectoryCreate && !record.Exists() || request.Action == wire.DirectorySwap && request.Version == fmt.Sprint(record.Epoch) {
			if record.Owner != 0 && request.Next.Owner != 0 && f.getMember(record.Owner).isLeaving() {
				f.measurement.inherited[request.Next.Owner]++
			}
			f.records[request.Key], record = request.Next, request.Next
		}
		f.measurement.directoryRequestCount++
		result := wire.DirectoryResult{ID: request.ID, Record: record, Version: fmt.Sprint(record.Epoch)}
		request.from.completeLater(func(now wire.Instant) { request.from.machine.HandleDirectoryResult(now, result) })
	}
	f.directoryQueue = f.directoryQueue[count:]
}
