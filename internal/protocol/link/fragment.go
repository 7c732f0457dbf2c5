package link

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// fragmentState holds the relayed frames on their way to and from one peer. No receiver has
// requested them, so a large one crosses the link in fragments, as the budget allows.
type fragmentState struct {
	// outgoing has not been empty since queuedAt.
	outgoing []wire.Relay
	queuedAt clock.Running
	// unechoedBytes were sent after the peer's echo, the last of them after the frame lastSentAfter.
	unechoedBytes int
	lastSentAfter clock.Monotonic
	// incoming is the start of a frame.
	incoming []byte
}

// queueRelay sends message, or a copy of it later. It drops the message if earlier ones have waited
// for so long that the path appears to be dead. Its source then repeats it like any lost frame.
func (p *Peer[State]) queueRelay(message wire.Relay) {
	f, now := &p.fragments, p.table.GetRunTime()
	if len(f.outgoing) == 0 {
		p.sendFragment(&message)
		if len(message.Frame) == 0 {
			return
		}
		f.queuedAt = now
		p.schedulePing()
		p.table.backlogged = append(p.table.backlogged, p)
	}
	if now.Sub(f.queuedAt) < pathTimeout {
		message.Frame = slices.Clone(message.Frame)
		f.outgoing = append(f.outgoing, message)
	}
}

// sendFragment sends as much of message as the handler admits, and leaves the rest in it.
func (p *Peer[State]) sendFragment(message *wire.Relay) {
	f := &p.fragments
	if p.echo > f.lastSentAfter {
		f.unechoedBytes = 0
	}
	size := p.table.handler.AdmitRelay(p, len(message.Frame), f.unechoedBytes)
	if size == 0 {
		return
	}
	f.unechoedBytes += size
	f.lastSentAfter = p.sentAt
	if len(f.outgoing) > 0 {
		p.schedulePing() // the rest of the backlog may wait for the echo
	}
	fragment := *message
	fragment.Frame = message.Frame[:size]
	fragment.RemainingSize = len(message.Frame) - size
	message.Frame = message.Frame[size:]
	message.Offset += size
	p.Send(&fragment)
}

// sendBacklog continues the frames that queueRelay has kept.
func (t *Table[State]) sendBacklog() {
	for _, p := range t.backlogged {
		for f := &p.fragments; len(f.outgoing) > 0; f.outgoing = slices.Delete(f.outgoing, 0, 1) {
			p.sendFragment(&f.outgoing[0])
			if len(f.outgoing[0].Frame) > 0 {
				break
			}
		}
	}
	t.backlogged = slices.DeleteFunc(t.backlogged, func(p *Peer[State]) bool { return len(p.fragments.outgoing) == 0 })
}

// addFragment returns the frame that fragment completes, or nil. A lost fragment loses its frame.
func (f *fragmentState) addFragment(fragment *wire.Relay) []byte {
	frame, start := fragment.Frame, f.incoming
	f.incoming = nil
	if fragment.Offset != len(start) {
		return nil
	}
	if fragment.Offset > 0 || fragment.RemainingSize > 0 {
		start = append(start, frame...)
		frame = start
	}
	if fragment.RemainingSize == 0 {
		return frame
	}
	if len(frame) < wire.MaxFrameSize {
		f.incoming = frame
	}
	return nil
}
