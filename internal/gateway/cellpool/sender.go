package cellpool

import (
	"bytes"
	"sync"

	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// frameSender moves the checksum, the encryption and the write of a large frame out of the
// router's lock. It keeps the order of each peer's frames.
type frameSender struct {
	// send does not block or retain frame.
	send func(peer wire.MemberID, frame []byte)

	mutex sync.Mutex
	// queues has an entry for each peer whose sendQueue runs.
	queues map[wire.MemberID][][]byte
}

func newFrameSender(send func(peer wire.MemberID, frame []byte)) *frameSender {
	return &frameSender{send: send, queues: map[wire.MemberID][][]byte{}}
}

// sendFrame is link.Network.SendFrame. Its calls must not overlap.
func (s *frameSender) sendFrame(peer wire.MemberID, frame []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue, isSending := s.queues[peer]
	if len(frame) <= link.MaxReusedFrameSize {
		if !isSending {
			s.send(peer, frame)
			return
		}
		frame = bytes.Clone(frame)
	}
	s.queues[peer] = append(queue, frame)
	if !isSending {
		go s.sendQueue(peer)
	}
}

func (s *frameSender) sendQueue(peer wire.MemberID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for queue := s.queues[peer]; len(queue) > 0; queue = s.queues[peer] {
		s.queues[peer] = nil
		s.mutex.Unlock()
		for _, frame := range queue {
			s.send(peer, frame)
		}
		s.mutex.Lock()
	}
	delete(s.queues, peer)
}
