package harness

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/test/history"
)

// Direction selects the traffic of one member's interface.
type Direction string

// The directions.
const (
	Input  Direction = "input"
	Output Direction = "output"
)

// DropPackets drops a random percent of member's packets until Heal. It needs the
// topology Namespaces.
func (s *Scenario) DropPackets(member *cluster.Member, direction Direction, percent int) {
	s.Recorder.AddFault(history.FaultPartition, member.Name)
	// A bridge port receives what its member sends.
	selector := map[Direction]string{Input: "oifname", Output: "iifname"}[direction]
	s.Require(runScript("nft 'add rule bridge faults cuts %s %q numgen random mod 100 < %d drop'", selector, member.Name, percent))
}

// LimitRate limits member's interface to megabits a second until the test ends. It needs
// the topology Namespaces.
func (s *Scenario) LimitRate(member *cluster.Member, direction Direction, megabits int) {
	s.Recorder.AddFault(history.FaultPartition, member.Name)
	format := map[Direction]string{Input: "tc qdisc %[2]s dev %[1]s root", Output: "tc -n %[1]s qdisc %[2]s dev eth0 root"}[direction]
	// The kernel shapes by its own clock, but the members can have a slower one.
	setRate := func(clockSpeed float64) error {
		return runScript("%s tbf rate %.0fkbit burst 64kb latency %.0fms", fmt.Sprintf(format, member.Name, "replace"), float64(megabits)*1000*clockSpeed, 50/clockSpeed)
	}
	clockSpeed := measureClockSpeed(s.startedAt)
	s.Require(setRate(clockSpeed))
	var updater sync.WaitGroup
	var err error
	updater.Go(func() {
		for s.T.Context().Err() == nil && err == nil {
			start := time.Now()
			time.Sleep(500 * time.Millisecond)
			if speed := measureClockSpeed(start); speed != clockSpeed {
				clockSpeed, err = speed, setRate(speed)
			}
		}
	})
	s.T.Cleanup(func() {
		updater.Wait()
		s.Require(errors.Join(err, runScript(format, member.Name, "delete")))
	})
}

// measureClockSpeed returns the ratio of the monotonic time since start to the wall clock's, in tenths from 0.2 to 1.
// Only the command guestclock makes it less than 1.
func measureClockSpeed(start time.Time) float64 {
	now := time.Now()
	return min(max(math.Round(10*now.Sub(start).Seconds()/now.Round(0).Sub(start).Seconds()), 2), 10) / 10
}
