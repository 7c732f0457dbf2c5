package sessiontable

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

type timer[S Session] struct {
	at      clock.Monotonic
	session S
}

// timerHeap implements heap.Interface, ordered by time.
type timerHeap[S Session] []timer[S]

func (h timerHeap[S]) isDue(now clock.Monotonic) bool { return len(h) > 0 && h[0].at <= now }

func (h timerHeap[S]) Len() int           { return len(h) }
func (h timerHeap[S]) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timerHeap[S]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].session.GetPosition().timerIndex = i + 1
	h[j].session.GetPosition().timerIndex = j + 1
}

func (h *timerHeap[S]) Push(value any) {
	s := value.(S)
	*h = append(*h, timer[S]{s.GetPosition().reconcileAt, s})
	s.GetPosition().timerIndex = len(*h)
}

func (h *timerHeap[S]) Pop() any {
	last := (*h)[len(*h)-1].session
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	last.GetPosition().timerIndex = 0
	return last
}
