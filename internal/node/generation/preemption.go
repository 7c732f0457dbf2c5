package generation

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// timeSlice is the least time for which a sequence keeps its slot, and for which a turn waits before it
// preempts one. With n turns for each slot, a stream pauses for n-1 slices and n imports of blocks.
const timeSlice = 500 * time.Millisecond

// slotRequest is a turn that waits for one of the engine's MaxSequences slots.
type slotRequest struct {
	uid                 wire.UID
	firstAt, repeatedAt clock.Running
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
		s.slotRequests = append(s.slotRequests, slotRequest{uid: uid, firstAt: now})
	}
	s.slotRequests[index].repeatedAt = now
	if len(s.open)+index < s.config.Engine.MaxSequences {
		s.slotRequests = slices.Delete(s.slotRequests, index, index+1)
		return true
	}
	keptCount := s.config.Engine.MaxSequences
	if now.Sub(s.slotRequests[index].firstAt) >= timeSlice {
		keptCount -= index + 1
	}
	s.preemptSequences(now, keptCount)
	return false
}

func (s *Sequence) hasOutput() bool {
	return s.length > s.startLength || s.BlockCount > s.startBlockCount
}

// measureImport takes an event of sequence before recordEvent does.
func (s *Scheduler) measureImport(now clock.Running, sequence *Sequence, output *Output) {
	if sequence.hasOutput() || sequence.startBlockCount == 0 {
		return
	}
	sequence.importDuration += now.Sub(sequence.progressAt)
	if output.Kind == engine.EventToken || len(output.Blocks) > 0 {
		s.importDuration = sequence.importDuration
	}
}

// preemptSequences closes the oldest sequences whose time slice has ended, while over keptCount are unclosed.
// It spreads the preemptions evenly over one import and one slice. If all slots imported at the same
// time, the next turn would wait for those imports before its own.
func (s *Scheduler) preemptSequences(now clock.Running, keptCount int) {
	excessCount := -keptCount
	for _, sequence := range s.open {
		if !sequence.isClosed {
			excessCount++
		}
	}
	for _, sequence := range s.open {
		// The slice starts after the import of the blocks, which may take longer than a slice.
		if sequence.isClosed || sequence.UID == 0 || (!sequence.hasOutput() && s.hasWork(sequence)) {
			sequence.sliceStart = 0
			continue
		}
		sequence.sliceStart = cmp.Or(sequence.sliceStart, now)
		if excessCount > 0 && now.Sub(sequence.sliceStart) >= timeSlice && now >= s.nextPreemptionAt {
			interval := (s.importDuration + timeSlice) / time.Duration(s.config.Engine.MaxSequences)
			s.nextPreemptionAt = max(s.nextPreemptionAt, now.Add(-link.TickInterval)).Add(interval)
			s.CloseSequence(sequence)
			excessCount--
		}
	}
}
