package link

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestMessagesWaitForAStepThatIsDue(t *testing.T) {
	const stepInterval = 25 * time.Millisecond
	for name, test := range map[string]struct {
		protocol  uint16
		peerCount wire.MemberID
		// The message is sent at sendTime, and the next step follows at stepTime, both after the previous step.
		sendTime, stepTime, expectedWait time.Duration
	}{
		"step is due":      {5, minStepPeers, 10 * time.Millisecond, stepInterval, 15 * time.Millisecond},
		"step is far":      {5, minStepPeers, 2 * time.Millisecond, stepInterval, 0},
		"step is overdue":  {5, minStepPeers, 30 * time.Millisecond, time.Second, 0},
		"engine stops":     {5, minStepPeers, 10 * time.Millisecond, time.Second, TickInterval},
		"previous release": {4, minStepPeers, 10 * time.Millisecond, stepInterval, 0},
		"few peers":        {5, 3, 10 * time.Millisecond, stepInterval, 0},
	} {
		c := newTestCluster([]string{"a", "b"})
		sender, receiver := c.members[0], c.members[1]
		for index := range test.peerCount {
			sender.GetPeer(receiver.self + index)
		}
		peer := sender.GetPeer(receiver.self)
		peer.Member.MinProtocol, peer.Member.MaxProtocol = 4, test.protocol
		sender.RecordStep()
		elapsed := -stepInterval
		for len(c.packets) == 0 && elapsed < time.Second {
			elapsed += time.Millisecond
			sender.SetTime(c.now.Add(stepInterval + elapsed))
			if elapsed == 0 || elapsed == test.stepTime {
				sender.RecordStep()
			}
			if elapsed == test.sendTime {
				peer.SendWithStep(&wire.Reject{Epoch: 1})
			}
			sender.Flush()
		}
		c.deliverPackets(t)
		wait, reported := elapsed-test.sendTime, receiver.GetHoldTime()
		if wait != test.expectedWait || reported < wait || reported > wait+2*time.Millisecond {
			t.Errorf("%s: the message waited for %v and its frame reports %v, expected %v", name, wait, reported, test.expectedWait)
		}
	}
}
