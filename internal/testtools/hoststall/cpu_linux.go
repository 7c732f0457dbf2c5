package hoststall

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// startOnEachCPU runs a result of addProbe on a pinned thread for each CPU that the process may use.
func startOnEachCPU(addProbe func() func()) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		panic(err)
	}
	for cpu := 0; allowed.Count() > 0; cpu++ {
		if allowed.IsSet(cpu) {
			allowed.Clear(cpu)
			go runOnCPU(cpu, addProbe())
		}
	}
}

func runOnCPU(cpu int, run func()) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(cpu)
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		panic(err)
	}
	run()
}
