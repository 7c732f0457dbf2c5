package session

// A session is used for about a microsecond in each step, and its state leaves the
// CPU's caches in between. The protocol's code would wait for each miss in turn. The
// loops here only read that state for a batch of sessions, about one field in each
// cache line, so the CPU overlaps their misses. See journal/cpu-per-token.md.
//
// Their results are meaningless. Together with go:noinline, they keep the compiler
// from removing the loads.

// prefetchBatchSize keeps a tick's batch within the cache, however many sessions are idle.
const prefetchBatchSize = 64

// prefetchList holds the sessions that had a running turn at the last tick, and for
// which a peer's next frame probably has a message. It affects only speed.
type prefetchList []*replica

func (l *prefetchList) addIfRunning(r *replica) {
	if r.log.isRunning() {
		*l = append(*l, r)
	}
}

// prefetchOnce prefetches the sessions and empties the list.
func (l *prefetchList) prefetchOnce() {
	if len(*l) > 0 {
		prefetchTokenPath(*l)
		l.reset()
	}
}

func (l *prefetchList) reset() {
	clear(*l)
	*l = (*l)[:0]
}

// prefetchTokenPath loads what a token, an Append or an Ack uses.
func prefetchTokenPath(replicas []*replica) {
	prefetchReplicas(replicas)
	prefetchLogTails(replicas)
	prefetchOwners(replicas)
}

// prefetchReplicas loads the replicas, their logs and their state as followers.
//
//go:noinline
func prefetchReplicas(replicas []*replica) (sum int) { //nolint:unparam // sum keeps the loads
	for _, r := range replicas {
		sum += int(r.uid) + len(r.proposals) + int(r.usedAt)
		if l := r.log; l != nil && len(l.turns) > 0 {
			sum += len(l.data) + l.contextTokens + int(l.getLastTurn().doneID)
		}
		if f := r.following; f != nil {
			sum += len(f.pending) + f.missingBlocks + f.reservation.blockCount
		}
	}
	return sum
}

// prefetchLogTails loads what a new token changes in the logs.
//
//go:noinline
func prefetchLogTails(replicas []*replica) (sum int) {
	for _, r := range replicas {
		if l := r.log; l != nil {
			sum += int(getLast(l.data)) + int(getLast(l.eventOffsets)) + int(getLast(l.checkpoint.State)) + len(l.textTail)
		}
	}
	return sum
}

// prefetchOwners loads what the owner of a session reads for each token.
//
//go:noinline
func prefetchOwners(replicas []*replica) (sum int) { //nolint:unparam // sum keeps the loads
	for _, r := range replicas {
		o := r.owner
		if o == nil {
			continue
		}
		sum += len(o.unfenced) + len(o.replies) + o.generation.heldPrefix + int(o.generation.nextStepAt) + int(o.pausedAt) + int(getLast(o.unsaved).index)
		if f := getLast(o.followers); f != nil {
			sum += f.ack.Frontier + f.pushedBlocks
		}
		if target := getLast(o.readers); target != nil {
			sum += int(target.cursor)
		}
		if s := o.generation.sequence; s != nil {
			sum += int(s.startedAt)
		}
	}
	return sum
}

func getLast[T any](elements []T) (last T) {
	if len(elements) > 0 {
		last = elements[len(elements)-1]
	}
	return last
}
