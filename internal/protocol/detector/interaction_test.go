package detector

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// script is one member's view of one peer.
type script struct {
	now      clock.Monotonic
	detector Detector
	peer     Peer
	policy   Policy
	path     Path
	output   strings.Builder
}

// TestInteractions runs the scripts in testdata.
func TestInteractions(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			if data.Cmd == "start" {
				s = newScript(data.HasArg("sending"))
				return ""
			}
			s.output.Reset()
			s.runCommand(t, data)
			return s.output.String()
		})
	})
}

func getArgument[T any](t *testing.T, data *datadriven.TestData, key string) (value T) {
	data.MaybeScanArgs(t, key, &value)
	return value
}

// newScript returns a closely watched peer that has just answered.
func newScript(isSending bool) *script {
	s := &script{policy: Policy{PingInterval: 50 * time.Millisecond, Timeout: 200 * time.Millisecond}}
	s.advanceClock(time.Hour)
	s.peer = s.detector.NewPeer(func(time.Duration) bool { return isSending })
	s.peer.Tick(s.policy)
	s.peer.RecordEcho(0)
	return s
}

func (s *script) advanceClock(duration time.Duration) {
	s.now = s.now.Add(duration)
	s.detector.SetTime(s.now)
}

func (s *script) runCommand(t *testing.T, data *datadriven.TestData) {
	duration := getArgument[time.Duration](t, data, "for")
	switch data.Cmd {
	case "watch":
		s.policy = Policy{PingInterval: getArgument[time.Duration](t, data, "ping"), Timeout: getArgument[time.Duration](t, data, "timeout")}
	case "stall":
		s.advanceClock(duration)
	case "answer":
		s.peer.RecordEcho(0)
		for range duration / TickInterval {
			s.advanceClock(TickInterval)
			s.peer.Tick(s.policy)
			s.peer.RecordEcho(0)
		}
		fmt.Fprintf(&s.output, "quarantined=%t flapping=%t\n", s.peer.IsQuarantined(), s.peer.IsFlapping())
	case "stay-silent":
		for range duration / TickInterval {
			s.advanceClock(TickInterval)
			s.writeActions(s.peer.Tick(s.policy), data.HasArg("show-pings"))
		}
	case "schedule":
		for range duration / SampleInterval {
			s.advanceClock(SampleInterval / 2)
			s.advanceClock(SampleInterval / 2)
			s.peer.RecordEcho(0)
			s.detector.RecordSchedulingDelay(getArgument[time.Duration](t, data, "delay"))
			if data.HasArg("catch-up") {
				s.detector.RecordSchedulingDelay(0)
			}
			s.detector.EndSample()
		}
		fmt.Fprintf(&s.output, "cpu=%s\n", [...]string{"available", "contended", "overloaded"}[s.detector.GetCPUState()])
	case "refuse-other":
		other := s.detector.NewPeer(nil)
		other.RecordRefusal()
	case "report-contention":
		s.peer.SetCPUState(wire.CPUContended)
	case "echo":
		s.peer.RecordEcho(getArgument[time.Duration](t, data, "age"))
		fmt.Fprintf(&s.output, "silence=%v\n", s.peer.GetSilence())
	case "observe-silence":
		s.peer.RecordObservation(duration)
		s.advanceClock(getArgument[time.Duration](t, data, "then"))
		fmt.Fprintf(&s.output, "suspect=%t\n", s.peer.CheckConfirmation())
	case "probe":
		unanswered, needsPing := s.peer.RecordProbe()
		fmt.Fprintf(&s.output, "unanswered=%v ping=%t\n", unanswered, needsPing)
	case "sample":
		for range getArgument[int](t, data, "count") {
			s.path.RecordSample(PathSample{SentPackets: 100, LostPackets: getArgument[int](t, data, "loss"), Delay: getArgument[time.Duration](t, data, "delay")}, false)
		}
		fmt.Fprintf(&s.output, "slow=%t needs-traffic=%t\n", s.path.IsSlow(), s.path.NeedsTraffic())
	default:
		data.Fatalf(t, "unknown command %q", data.Cmd)
	}
}

func (s *script) writeActions(actions Actions, showsPings bool) {
	if actions.Ping && showsPings {
		fmt.Fprintf(&s.output, "%v: ping\n", s.peer.GetSilence())
	}
	if actions.Probe {
		fmt.Fprintf(&s.output, "%v: probe\n", s.peer.GetSilence())
	}
	if actions.Suspect {
		fmt.Fprintf(&s.output, "%v: suspect\n", s.peer.GetSilence())
	}
}
