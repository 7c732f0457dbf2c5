//go:build !linux

package hoststall

// startOnEachCPU runs a result of addProbe on one goroutine, because only Linux pins threads.
func startOnEachCPU(addProbe func() func()) { go addProbe()() }
