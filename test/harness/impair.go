package harness

import (
	"fmt"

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
	s.Require(runScript("%s tbf rate %dmbit burst 64kb latency 50ms", fmt.Sprintf(format, member.Name, "add"), megabits))
	s.T.Cleanup(func() { s.Require(runScript(format, member.Name, "delete")) })
}
