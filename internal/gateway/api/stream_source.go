package api

import (
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// streamSource is the httpstream.Source of a Call.
type streamSource struct {
	call    *Call
	encoder Encoder
	onEnd   func(Outcome)
	begun   bool
	outcome Outcome
	// entry is a field because a local variable would escape to the heap.
	entry wire.Entry
	// retention is nil unless encoder is a RetainingEncoder.
	retention *retainedOutput
}

type retainedOutput struct {
	encoder RetainingEncoder
	charge  outputCharge
	// remainder, if set, precedes all further events.
	remainder *remainder
}

func (c *Call) newStreamSource(encoder Encoder, onEnd func(Outcome)) *streamSource {
	source := &streamSource{call: c, encoder: encoder, onEnd: onEnd}
	if retaining, isRetaining := encoder.(RetainingEncoder); isRetaining {
		source.retention = &retainedOutput{encoder: retaining, charge: outputCharge{account: &c.share.outputMemory}}
	}
	return source
}

func (s *streamSource) AppendOutput(buffer []byte) (output []byte, finished bool) {
	if !s.begun {
		s.begun = true
		buffer = s.splitOutput(s.encoder.AppendBegin(buffer))
	}
	for len(buffer) < maxWriteSize {
		if s.hasRemainder() {
			var isComplete bool
			if buffer, isComplete = appendQueuedWrites(buffer, s.retention.remainder.writes); !isComplete {
				if len(buffer) < maxWriteSize {
					return buffer, false
				}
				break
			}
			s.retention.remainder = nil
		}
		if s.outcome != OutcomeDisconnected {
			break
		}
		var isAppended bool
		if buffer, isAppended = s.appendEvent(buffer); !isAppended {
			return buffer, false
		}
		buffer = s.splitOutput(buffer)
	}
	if s.outcome != OutcomeDisconnected && !s.hasRemainder() {
		return buffer, true
	}
	s.call.stream.Notify()
	return buffer, false
}

// appendEvent appends the next event or error, if there is one, and sets outcome after the last.
func (s *streamSource) appendEvent(buffer []byte) (output []byte, isAppended bool) {
	if err := s.chargeRetainedOutput(); err != nil {
		s.outcome = OutcomeOverLimit
		return s.encoder.AppendError(buffer, err), true
	}
	id, err := s.call.readEvent(&s.entry)
	switch {
	case err != nil:
		s.outcome = OutcomeError
		return s.encoder.AppendError(buffer, err), true
	case id == 0:
		return buffer, false
	case s.entry.Kind == wire.EntryDone:
		s.outcome = OutcomeDone
	}
	return s.encoder.AppendEvent(buffer, id, &s.entry), true
}

func (s *streamSource) chargeRetainedOutput() *Error {
	if r := s.retention; r != nil {
		if growth := r.encoder.GetRetainedSize() - int(r.charge.size); growth >= OutputChargeStep {
			return r.charge.addBytes(growth)
		}
	}
	return nil
}

func (s *streamSource) hasRemainder() bool { return s.retention != nil && s.retention.remainder != nil }

func (s *streamSource) splitOutput(buffer []byte) []byte {
	if s.retention == nil {
		return buffer
	}
	buffer, write := s.retention.encoder.SplitOutput(buffer)
	if write != nil {
		s.retention.remainder = startRemainder(write, func() {
			s.call.stream.Notify()
			s.call.service.config.Streams.Flush()
		})
	}
	return buffer
}

func (s *streamSource) AppendKeepAlive(buffer []byte) []byte {
	if s.hasRemainder() {
		return buffer // An event is incomplete.
	}
	if encoder, hasEvent := s.encoder.(KeepAliveEncoder); hasEvent {
		return encoder.AppendKeepAlive(buffer)
	}
	return append(buffer, keepAliveComment...)
}

func (s *streamSource) HandleBlocked() { s.call.pauseEvents() }

func (s *streamSource) HandleEnd() {
	if s.hasRemainder() {
		close(s.retention.remainder.ended)
	}
	if s.retention != nil {
		s.retention.charge.release()
	}
	if s.outcome == OutcomeDisconnected || s.outcome == OutcomeOverLimit {
		s.call.Close()
	}
	if s.outcome == OutcomeDisconnected {
		s.call.service.config.Logger.Debug("client disconnected or stalled", tenant.DescribeKey(s.call.Reply.Key))
	}
	if s.onEnd != nil {
		s.onEnd(s.outcome)
	}
}
