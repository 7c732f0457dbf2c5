package generation

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// timeSlice is how long a sequence keeps its slot while another turn waits for one. With n turns
// for each slot, a stream pauses for n-1 slices and as many imports of blocks.
const timeSlice = 500 * time.Millisecond

// slotRequest is a turn that waits for one of the engine's MaxSequences slots.
type slotRequest struct {
	uid        wire.UID
	repeatedAt clock.Running
}

// RequestSlot reports whether the turn of the session uid may open a sequence now. If not, the caller
// must repeat it at each tick. A failover can give a node more turns than slots, so the waiting turns
// preempt the open sequences in FIFO order. A preempted turn later continues from its blocks.
func (s *Scheduler) RequestSlot(now clock.Running, uid wire.UID) bool {
	if s.config.Engine.MaxSequences == 0 {
		return true
	}
	s.slotRequests = slices.DeleteFunc(s.slotRequests, func(request slotRequest) bool { return now.Sub(request.repeatedAt) > timeSlice })
	index := slices.IndexFunc(s.slotRequests, func(request slotRequest) bool { return request.uid == uid })
	if index < 0 {
		index = len(s.slotRequests)
		s.slotRequests = append(s.slotRequests, slotRequest{uid: uid})
	}
	s.slotRequests[index].repeatedAt = now
	if len(s.open)+index < s.config.Engine.MaxSequences {
		s.slotRequests = slices.Delete(s.slotRequests, index, index+1)
		return true
	}
	s.preemptSequences(now, s.config.Engine.MaxSequences-index-1)
	return false
}

// preemptSequences closes the oldest sequences whose time slice has ended, while over keptCount are unclosed.
func (s *Scheduler) preemptSequences(now clock.Running, keptCount int) {
	excessCount := -keptCount
	for _, sequence := range s.open {
		if !sequence.isClosed {
			excessCount++
		}
	}
	for _, sequence := range s.open {
		// The slice starts after the import of the blocks, which may take longer than a slice.
		isImporting := sequence.length == sequence.startLength && sequence.BlockCount == sequence.startBlockCount && s.hasWork(sequence)
		if sequence.isClosed || sequence.UID == 0 || isImporting {
			sequence.sliceStart = 0
			continue
		}
		sequence.sliceStart = cmp.Or(sequence.sliceStart, now)
		if excessCount > 0 && now.Sub(sequence.sliceStart) >= timeSlice {
			s.CloseSequence(sequence)
			excessCount--
		}
	}
}
