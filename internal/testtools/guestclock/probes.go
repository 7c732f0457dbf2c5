//go:build linux

package main

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	probeInterval = 5 * time.Millisecond
	// probePriority is a SCHED_FIFO priority. With it, the load of a test delays no probe, so it stops no clock.
	probePriority = 90
)

// probes have a thread on each core, which notes when it has run. The first one also advances the clock.
//
// A preempted probe would wait for the runtime's other threads, and so report a stall. So the probes block
// the preemption signal and call only nosplit functions, and the process must never stop the world.
type probes struct {
	pacer *pacer
	ranAt []atomic.Int64
}

// startProbes keeps pacer's clock running until the process exits. After an error, no probe runs.
func startProbes(pacer *pacer, cores []int) error {
	debug.SetGCPercent(-1)
	runtime.GOMAXPROCS(len(cores) + 2)
	p := &probes{pacer, make([]atomic.Int64, len(cores))}
	results, start := make(chan error), make(chan struct{})
	for index, core := range cores {
		go func() {
			results <- prepareThread(core)
			<-start
			p.runProbe(index)
		}()
	}
	var err error
	for range cores {
		err = errors.Join(err, <-results)
	}
	if err == nil {
		close(start)
	}
	return err
}

func prepareThread(core int) error {
	runtime.LockOSThread()
	var cores unix.CPUSet
	cores.Set(core)
	var signals unix.Sigset_t
	signals.Val[0] = 1 << (unix.SIGURG - 1)
	if err := errors.Join(unix.SchedSetaffinity(0, &cores), unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil),
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: probePriority}, 0)); err != nil {
		return fmt.Errorf("start a real-time thread on core %d: %w", core, err)
	}
	return nil
}

// runProbe never returns.
//
//go:nosplit
func (p *probes) runProbe(index int) {
	for interval := (unix.Timespec{Nsec: int64(probeInterval)}); ; {
		now := readHostTime()
		p.ranAt[index].Store(int64(now))
		if index == 0 {
			allRanAt := now
			for other := range p.ranAt {
				allRanAt = min(allRanAt, time.Duration(p.ranAt[other].Load()))
			}
			p.pacer.advance(now, allRanAt)
		}
		_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0) // A signal only shortens the interval.
	}
}

func listCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

//go:nosplit
func readHostTime() time.Duration {
	var now unix.Timespec
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&now)), 0) // It fails only for invalid arguments.
	return time.Duration(now.Sec*1e9 + now.Nsec)
}
