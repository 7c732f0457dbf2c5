//go:build linux

package main

import (
	"os"
	"sync/atomic"
	"time"
)

const (
	// maxLead is the guest time that can pass while a core does not run. It is a third of the silence
	// after which a node is replaced.
	maxLead = 40 * time.Millisecond
	// minSpeed applies between stalls, and minMeanSpeed to all time but stallAllowance. They let CI end within its time limit.
	minSpeed       = fullSpeed * 5 / 16
	minMeanSpeed   = fullSpeed / 4
	stallAllowance = 30 * time.Second
)

// pacer extends a timeline as far as the cores have run.
type pacer struct {
	clock *timeline
	start time.Duration
	speed atomic.Int64
}

func newPacer(clock *timeline, start time.Duration) *pacer {
	p := &pacer{clock: clock, start: start}
	p.speed.Store(fullSpeed)
	return p
}

// startMeasuring keeps the clock of this process's cores running until the process exits.
func (p *pacer) startMeasuring() error {
	cores, err := listCores()
	if err != nil {
		return err
	}
	statistics, err := os.Open("/proc/stat")
	if err != nil {
		return err
	}
	go followSteal(p, statistics, cores)
	return startProbes(p, cores)
}

// advance takes the latest time at or after which every core has run.
//
//go:nosplit
func (p *pacer) advance(now, allRanAt time.Duration) {
	if p.clock.read(now)-p.start < (now-p.start-stallAllowance)*minMeanSpeed/fullSpeed {
		allRanAt = now
	}
	speed := p.speed.Load()
	p.clock.extend(now, allRanAt+maxLead*fullSpeed/time.Duration(speed), speed)
}
