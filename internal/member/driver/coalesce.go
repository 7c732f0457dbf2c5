package driver

import (
	"os"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
	"unsafe"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// Coalesce is an experiment.
func (d *Driver) Coalesce() {
	window, _ := time.ParseDuration(os.Getenv("COALESCE"))
	if window == 0 {
		return
	}
	d.flushed = make(chan struct{}, 1)
	go func() {
		runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
		var last clock.Monotonic
		for range d.flushed {
			if runtime.GOMAXPROCS(0) > 1 {
				continue
			}
			for runtime.Gosched(); ; runtime.Gosched() {
				if metrics.Read(runnable); runnable[0].Value.Uint64() == 0 {
					break
				}
			}
			select {
			case <-d.flushed:
			default:
			}
			d.mutex.Lock()
			now := d.readClock()
			if now.Sub(last) > window {
				last = now
			}
			last = min(last.Add(window), d.deadline)
			d.mutex.Unlock()
			if last > now {
				ts := syscall.NsecToTimespec(int64(last.Sub(now)))
				_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
			}
		}
	}()
}
