package poller

import "golang.org/x/sys/unix"

// readyQueue is a level-triggered kqueue.
type readyQueue struct {
	descriptor int
	events     [batchSize]unix.Kevent_t
}

func newReadyQueue() (*readyQueue, error) {
	descriptor, err := unix.Kqueue()
	return &readyQueue{descriptor: descriptor}, err
}

func (q *readyQueue) add(socket int) error { return q.changeFilter(socket, unix.EV_ADD) }

func (q *readyQueue) remove(socket int) {
	_ = q.changeFilter(socket, unix.EV_DELETE) // Fails only for an unregistered socket.
}

func (q *readyQueue) changeFilter(socket int, flags uint16) error {
	_, err := unix.Kevent(q.descriptor, []unix.Kevent_t{{Ident: uint64(socket), Filter: unix.EVFILT_READ, Flags: flags}}, nil, nil)
	return err
}

// collectEvents returns the number of readable sockets, after at most maxWait if mayWait is true.
func (q *readyQueue) collectEvents(mayWait bool) int {
	var timeout unix.Timespec
	if mayWait {
		timeout.Nsec = maxWait.Nanoseconds()
	}
	count, _ := unix.Kevent(q.descriptor, nil, q.events[:], &timeout) // After EINTR, the next poll finds them.
	return max(count, 0)
}

func (q *readyQueue) getDescriptor(index int) int { return int(q.events[index].Ident) }

func (q *readyQueue) close() { unix.Close(q.descriptor) }
