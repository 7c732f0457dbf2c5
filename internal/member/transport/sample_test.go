package transport

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/member/socket"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
)

func TestSampleIgnoresCutConnection(t *testing.T) {
	previous := socket.SendStats{SentPackets: 10, AckedBytes: 1000, UnsentBytes: 500}
	current := socket.SendStats{SentPackets: 12, LostPackets: 2, AckedBytes: 1000, UnsentBytes: 500}
	var sample detector.PathSample
	addToSample(&sample, previous, current)
	if sample != (detector.PathSample{}) {
		t.Errorf("sample %+v without an acknowledged byte, expected an empty one", sample)
	}

	current.AckedBytes += 500
	addToSample(&sample, previous, current)
	expected := detector.PathSample{SentPackets: 2, LostPackets: 2, Delay: detector.SampleInterval}
	if sample != expected {
		t.Errorf("sample %+v, expected %+v", sample, expected)
	}
}
