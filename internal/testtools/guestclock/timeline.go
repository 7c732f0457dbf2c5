//go:build linux

package main

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// fullSpeed is the speed of the kernel's clock. Speeds are integers, so that all readers round alike.
	fullSpeed = 64
	// stalledSpeed applies after a segment's end. It is not 0, because programs divide by durations.
	stalledSpeed = 1
	// maxSegmentCount lasts for over five hours of uninterrupted steal. The file is sparse.
	maxSegmentCount = 1 << 22
)

// segment maps the kernel's monotonic times from start to end, in nanoseconds, to guest times from guestStart.
type segment struct {
	start, guestStart, speed int64
	end                      atomic.Int64
}

// timeline is the layout of the clock's file, which overlay/clock.go.txt and python/sitecustomize.py also read.
// It has one writer, which only appends segments and moves the last one's end. No update lowers the guest
// time of any instant, so the clock is monotonic without a lock, and stalls by itself if the writer does.
type timeline struct {
	lastIndex atomic.Int64
	segments  [maxSegmentCount]segment
}

// mapTimeline makes file a timeline that begins at start.
func mapTimeline(file *os.File, start time.Duration) (*timeline, error) {
	const size = unsafe.Sizeof(timeline{})
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	// A test can run a process as another user.
	if err := file.Chmod(0o644); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	t := (*timeline)(unsafe.Pointer(&memory[0]))
	// The first segment starts at 0, so that a search for any time ends there.
	t.segments[0].speed = fullSpeed
	t.segments[0].end.Store(int64(start))
	return t, nil
}

// read returns the guest time at the kernel's time now.
//
//go:nosplit
func (t *timeline) read(now time.Duration) time.Duration {
	index := t.lastIndex.Load()
	for t.segments[index].start > int64(now) {
		index--
	}
	s := &t.segments[index]
	end := min(int64(now), s.end.Load())
	return time.Duration(s.guestStart + ((end-s.start)*s.speed+(int64(now)-end)*stalledSpeed)/fullSpeed)
}

// extend lets the clock run at speed until end. That begins now, or after the time that earlier calls have covered.
//
//go:nosplit
func (t *timeline) extend(now, end time.Duration, speed int64) {
	index := t.lastIndex.Load()
	last := &t.segments[index]
	lastEnd := time.Duration(last.end.Load())
	switch start := max(now, lastEnd); {
	case end <= start:
	case start == lastEnd && speed == last.speed:
		last.end.Store(int64(end))
	default:
		next := &t.segments[index+1]
		next.start, next.guestStart, next.speed = int64(start), int64(t.read(start)), speed
		next.end.Store(int64(end))
		t.lastIndex.Store(index + 1)
	}
}
