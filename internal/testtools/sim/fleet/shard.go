package main

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// shardCount is fixed, because it determines the order of a step's packets.
const shardCount = 64

// endpoint is what a sender needs to know of a member, compact enough to stay in the cache.
type endpoint struct{ isNode, refusesConnections bool }

// shard is the members that one goroutine runs in a step. It writes only its own
// state, and reads what the other shards sent in the step before.
type shard struct {
	members []*member
	// Steps alternate between the two sets of outboxes, one for each receiving shard,
	// and between the two buffers of their frames.
	outboxes [2][shardCount][]packet
	buffers  [2][]byte
}

func (f *fleet) runShardStep(index int) {
	s, parity := &f.shards[index], f.step%2
	for destination := range s.outboxes[parity] {
		s.outboxes[parity][destination] = s.outboxes[parity][destination][:0]
	}
	s.buffers[parity] = s.buffers[parity][:0]
	for source := range f.shards {
		for _, p := range f.shards[source].outboxes[1-parity][index] {
			if m := f.getMember(p.to); !m.isDead {
				m.inbox = append(m.inbox, p)
			}
		}
	}
	s.visitMembers((*member).runStep)
}

func (s *shard) visitMembers(visit func(*member)) {
	for _, m := range s.members {
		if !m.isDead {
			visit(m)
		}
	}
}

// visitShards calls visit with every shard's index, in parallel.
func (f *fleet) visitShards(visit func(index int)) {
	var workers sync.WaitGroup
	var count atomic.Int64
	for range min(runtime.GOMAXPROCS(0), shardCount, len(f.members)/8+1) {
		workers.Go(func() {
			for next := count.Add(1); next <= shardCount; next = count.Add(1) {
				visit(int(next) - 1)
			}
		})
	}
	workers.Wait()
}

// visitMembers calls visit for every live member, in parallel.
func (f *fleet) visitMembers(visit func(*member)) {
	f.visitShards(func(index int) { f.shards[index].visitMembers(visit) })
}
