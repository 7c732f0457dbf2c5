package transport

import (
	"time"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// SamplePath implements link.Network.
func (t *Transport) SamplePath(id wire.MemberID) (sample detector.PathSample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	if p == nil {
		return sample
	}
	for kind := range p.channels {
		if c := p.channels[kind].current; c != nil {
			stats := socket.GetSendStats(c.tcp)
			addToSample(&sample, c.sampledStats, stats)
			c.sampledStats = stats
		}
	}
	return sample
}

// addToSample adds what one connection has sent between two readings.
func addToSample(sample *detector.PathSample, previous, current socket.SendStats) {
	if current.AckedBytes == previous.AckedBytes {
		return // A cut path retransmits too, also while a relay answers its pings.
	}
	sample.SentPackets += int(int32(current.SentPackets - previous.SentPackets))
	sample.LostPackets += int(int32(current.LostPackets - previous.LostPackets))
	// A backlog at only one of the readings is a burst.
	backlog := min(previous.UnsentBytes, current.UnsentBytes)
	ackedBytes := current.AckedBytes - previous.AckedBytes
	sample.Delay = max(sample.Delay, current.RoundTrip, detector.SampleInterval*time.Duration(backlog)/time.Duration(ackedBytes))
}
