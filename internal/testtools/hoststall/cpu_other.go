//go:build !linux

package hoststall

// startOnEachCPU calls run on one goroutine, because only Linux pins threads.
func startOnEachCPU(run func()) { go run() }
