package poller

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readyQueue is a level-triggered epoll instance.
type readyQueue struct {
	descriptor int
	events     [batchSize]unix.EpollEvent
}

func newReadyQueue() (*readyQueue, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &readyQueue{descriptor: descriptor}, err
}

func (q *readyQueue) add(socket int) error {
	return unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socket)})
}

func (q *readyQueue) remove(socket int) {
	_ = unix.EpollCtl(q.descriptor, unix.EPOLL_CTL_DEL, socket, nil) // Fails only for an unregistered socket.
}

// collectEvents returns the number of readable sockets, after at most maxWait if mayWait is true.
func (q *readyQueue) collectEvents(mayWait bool) int {
	if !mayWait { // A raw call does not wake the runtime's monitor thread.
		count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(q.descriptor), uintptr(unsafe.Pointer(&q.events)), batchSize, 0, 0, 0)
		return max(int(count), 0)
	}
	count, _ := unix.EpollWait(q.descriptor, q.events[:], int(maxWait.Milliseconds())) // After EINTR, the next poll finds them.
	return max(count, 0)
}

func (q *readyQueue) getDescriptor(index int) int { return int(q.events[index].Fd) }

func (q *readyQueue) close() { unix.Close(q.descriptor) }
