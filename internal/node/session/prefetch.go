package session

import "github.com/caldera-inference/tandem/internal/protocol/prefetch"

// Prefetch loads the state of a batch of sessions into the CPU's cache; see package prefetch.
// It makes one pass for each level of pointers, so that no read waits for another.
func Prefetch(sessions []*Session) {
	for _, s := range sessions {
		prefetch.LoadObject(s)
	}
	for _, s := range sessions {
		prefetch.LoadObject(s.owner)
		prefetch.LoadObject(s.follower)
		s.log.Prefetch()
	}
	for _, s := range sessions {
		if o := s.owner; o != nil {
			o.followers.Prefetch()
			o.outlet.Prefetch()
			o.runner.Prefetch()
		} else if s.follower != nil {
			s.follower.Prefetch()
		}
	}
}
