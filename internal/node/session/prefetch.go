package session

import "github.com/caldera-inference/tandem/internal/protocol/prefetch"

// Prefetch loads the state of a batch of sessions into the CPU's cache; see package prefetch.
// It makes one pass for each level of pointers, so that no read waits for another.
func Prefetch(sessions []*Session) (sum byte) {
	for _, s := range sessions {
		sum += prefetch.ReadObject(s)
	}
	for _, s := range sessions {
		sum += prefetch.ReadObject(s.owner) + prefetch.ReadObject(s.follower) + s.log.Prefetch()
	}
	for _, s := range sessions {
		if o := s.owner; o != nil {
			sum += o.followers.Prefetch() + o.outlet.Prefetch() + o.runner.Prefetch()
		} else if s.follower != nil {
			sum += s.follower.Prefetch()
		}
	}
	return sum
}
