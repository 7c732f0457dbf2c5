package session

import "github.com/caldera-inference/tandem/internal/protocol/prefetch"

// Prefetch loads what the token path will touch of sessions into the CPU's cache. Each loop
// reads the pointers that the previous one has loaded.
func Prefetch(sessions []*Session) {
	for _, s := range sessions {
		prefetch.LoadObject(s)
	}
	for _, s := range sessions {
		prefetch.LoadObject(s.owner)
		prefetch.LoadObject(s.follower)
		prefetch.LoadEnd(s.record.Buddies)
		s.log.Prefetch()
		s.blocks.GetList().Prefetch()
	}
	for _, s := range sessions {
		if s.follower != nil {
			s.follower.Prefetch()
		} else if o := s.owner; o != nil {
			prefetch.LoadObject(o.mover)
			o.runner.Prefetch()
			o.followers.Prefetch()
			o.publisher.Prefetch()
		}
	}
	for _, s := range sessions {
		if s.owner != nil {
			s.owner.followers.PrefetchElements()
		}
	}
}
