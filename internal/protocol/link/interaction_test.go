package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// TestInteractions runs the scripts in testdata. The arguments from and to select
// directions, and default to all members; both adds the reverse ones. After its command,
// the cluster runs for the duration run. Times in the output count from the command.
func TestInteractions(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var c *testCluster
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "start" {
				c = newTestCluster(getArgument[[]string](t, data, "racks"))
				return ""
			}
			c.log.Reset()
			c.commandStart = c.now
			if data.Cmd == "deliver" {
				c.reorderPackets(getArgument[[]int](t, data, "order"))
				c.deliverPackets(t)
				return c.log.String()
			}
			for _, path := range c.selectDirections(t, data) {
				c.applyCommand(t, data, path)
			}
			c.runFor(t, getArgument[time.Duration](t, data, "run"))
			return c.log.String()
		})
	})
}

func getArgument[T any](t *testing.T, data *datadriven.TestData, key string) (value T) {
	data.MaybeScanArgs(t, key, &value)
	return value
}

func (c *testCluster) reorderPackets(order []int) {
	if order == nil {
		return
	}
	sent := c.packets
	c.packets = nil
	for _, index := range order {
		c.packets = append(c.packets, sent[index])
	}
}

func (c *testCluster) selectDirections(t *testing.T, data *datadriven.TestData) (selected []direction) {
	isSelected := func(key string, member *testMember) bool {
		return !data.HasArg(key) || slices.Contains(getArgument[[]int](t, data, key), int(member.self))
	}
	for _, from := range c.members {
		for _, to := range c.members {
			isForward := isSelected("from", from) && isSelected("to", to)
			isReverse := isSelected("from", to) && isSelected("to", from)
			if from != to && (isForward || isReverse && data.HasArg("both")) {
				selected = append(selected, direction{from.self, to.self})
			}
		}
	}
	return selected
}

func (c *testCluster) applyCommand(t *testing.T, data *datadriven.TestData, path direction) {
	member := c.members[path.from-1]
	switch data.Cmd {
	case "watch":
		c.policies[path] = Policy{PingInterval: getArgument[time.Duration](t, data, "ping"), Timeout: getArgument[time.Duration](t, data, "timeout")}
		c.findsRelay[path] = data.HasArg("relay")
	case "cut", "heal":
		c.isCut[path] = data.Cmd == "cut"
		c.isSending[path] = data.HasArg("sending")
	case "freeze", "resume":
		member.isFrozen = data.Cmd == "freeze"
	case "delay":
		c.delays[path] = getArgument[time.Duration](t, data, "by")
	case "starve":
		member.stallDuration = getArgument[time.Duration](t, data, "for")
		member.stallPeriod = getArgument[time.Duration](t, data, "period")
	case "refuse":
		c.members[path.to-1].HandleRefused(path.from)
	case "sample":
		c.samples[path] = detector.PathSample{SentPackets: 100, LostPackets: getArgument[int](t, data, "loss"), Delay: getArgument[time.Duration](t, data, "delay")}
	case "send":
		for _, epoch := range getArgument[[]int](t, data, "epochs") {
			member.GetPeer(path.to).Send(&wire.Reject{Epoch: uint64(epoch)})
		}
		member.Flush()
	case "force-relay":
		member.GetPeer(path.to).useRelay(member.GetPeer(wire.MemberID(getArgument[int](t, data, "through"))))
	case "show":
		fmt.Fprintf(&c.log, "%d sees %d:%s\n", path.from, path.to, describePeer(member.GetPeer(path.to)))
	default:
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
}

func describePeer(peer *testPeer) string {
	description := " reachable"
	if !peer.IsReachable() {
		description = " unreachable"
	}
	if peer.IsRefused() {
		description += " refused"
	}
	if peer.IsSlow() {
		description += " slow"
	}
	if peer.AwaitsConfirmation() {
		description += " unconfirmed"
	}
	if peer.isRelayed() {
		description += fmt.Sprint(" through ", peer.relay.peer.ID)
	}
	return description
}
