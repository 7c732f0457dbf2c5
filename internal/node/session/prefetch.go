package session

import (
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/prefetch"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// prefetcher loads the state of a batch of sessions into the CPU's cache, from which the
// blocks of each step evict it. It changes no session. See journal/cost.md.
type prefetcher struct {
	sessions []*session
	// sum keeps the compiler from removing the reads.
	sum byte
}

// prefetchFrame precedes the handling of the appends and acknowledgements in frame.
func (p *prefetcher) prefetchFrame(sessions *table, frame []byte) {
	for uid := range wire.ScanReplicatedUIDs(frame) {
		p.addSession(sessions.byUID[uid])
	}
	p.prefetchAdded()
}

// prefetchOutputs precedes the handling of the engine's events.
func (p *prefetcher) prefetchOutputs(sessions *table, scheduler *generation.Scheduler, outputs []generation.Output) {
	for index := range outputs {
		if sequence := scheduler.FindSequence(outputs[index].ID); sequence != nil {
			p.addSession(sessions.byUID[sequence.UID])
		}
	}
	p.prefetchAdded()
}

func (p *prefetcher) addSession(s *session) {
	if s != nil {
		p.sessions = append(p.sessions, s)
	}
}

func (p *prefetcher) prefetchAdded() {
	p.prefetchSessions(p.sessions)
	clear(p.sessions)
	p.sessions = p.sessions[:0]
}

// prefetchSessions makes one pass for each level of pointers, so that no read waits for another.
func (p *prefetcher) prefetchSessions(sessions []*session) {
	for _, s := range sessions {
		p.sum += prefetch.ReadObject(s)
	}
	for _, s := range sessions {
		p.sum += prefetch.ReadObject(s.owner) + prefetch.ReadObject(s.follower) + s.log.Prefetch()
	}
	for _, s := range sessions {
		if o := s.owner; o != nil {
			p.sum += o.leader.Prefetch() + o.outlet.Prefetch() + prefetch.ReadObject(o.runner.sequence) + prefetch.ReadLast(o.runner.state)
		} else if s.follower != nil {
			p.sum += s.follower.Prefetch()
		}
	}
}
