package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// saturateGateway slows a gateway at once, so that its streams need overloadFactor times its CPU.
func saturateGateway(overloadFactor float64, toleratedPause time.Duration) Result {
	const streamCount = 120
	f := newFleet(0, 12, 6)
	f.gatewayCount, f.mode, f.toleratedPause = 1, modeSingle, toleratedPause
	return f.execute(func() {
		f.startCluster()
		for index := range streamCount {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 10_000})
		}
		f.runFor(time.Second)
		f.gateways[0].messageDuration = time.Duration(overloadFactor * float64(time.Second) / streamCount / f.config.TokenRate)
		if f.runFor(12 * time.Second); f.longestGap >= wire.MaxPause {
			f.reportLongPause(f.longestGap, fmt.Sprint("longest gap ", f.longestGap))
		}
	})
}

// TestSaturatedGateway requires that no stream ends or pauses for wire.MaxPause.
func TestSaturatedGateway(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, overloadFactor := range []float64{1.2, 2} {
		if violation := saturateGateway(overloadFactor, 0).Violation; violation != nil {
			t.Errorf("overloadFactor %v: %v", overloadFactor, violation)
		}
	}
}

// TestGatewaySlowsFivefold shows that the events sent before flow control starts can take so long that a stream ends.
func TestGatewaySlowsFivefold(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expected := knownSeed{toleratedPause: 9 * time.Second, violation: "^wrong error session_unavailable "}
	expected.checkResult(t, saturateGateway(5, expected.toleratedPause))
}

// TestSaturatedGatewayRefusesSessions offers a gateway more streams than it can serve even with
// flow control. It must refuse the excess, and serve the admitted ones.
func TestSaturatedGatewayRefusesSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const requestCount = 500
	f := newFleet(0, 12, 6)
	f.gatewayCount, f.mode, f.allowsRefusals = 1, modeSingle, true
	result := f.execute(func() {
		f.startCluster()
		f.gateways[0].messageDuration = time.Millisecond
		for index := range requestCount {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 10_000})
			f.runFor(25 * time.Millisecond)
		}
		f.runFor(wire.MaxPause)
	})
	t.Logf("%d of %d were admitted, with a longest gap of %v", len(f.firstTokenWaits), requestCount, f.longestGap)
	if result.Violation != nil || len(f.firstTokenWaits) < requestCount/10 {
		t.Errorf("%d admitted streams, expected at least %d; violation %v", len(f.firstTokenWaits), requestCount/10, result.Violation)
	}
}

// delayGateway adds oneWayDelay to each packet from or to the first gateway.
func (w *world) delayGateway(oneWayDelay time.Duration) {
	gateway := &w.gateways[0].member
	w.network.faults = append(w.network.faults, networkFault{
		matches: func(from, to *wire.Member, _ channel) bool { return from == gateway || to == gateway }, end: time.Hour, fixedDelay: oneWayDelay,
	})
}

// TestLongerPathAdmitsSessions adds a constant 280 ms to the round trips of an idle and of a busy gateway.
func TestLongerPathAdmitsSessions(t *testing.T) {
	t.Parallel()
	const requestCount = 10
	for _, streamCount := range []int{0, 12} {
		f := newFleet(0, 3, 3)
		f.gatewayCount, f.mode, f.isScripted = 1, modeSingle, true
		startStream := func(index int) {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 10_000})
		}
		requireNoViolation(t, f.world, func() {
			f.startCluster()
			for index := range streamCount {
				startStream(index)
			}
			f.runFor(time.Second)
			f.delayGateway(140 * time.Millisecond)
			f.runFor(5 * time.Second)
			for index := range requestCount {
				startStream(streamCount + index)
				f.runFor(time.Second)
			}
		})
		if admittedCount := len(f.firstTokenWaits) - streamCount; admittedCount != requestCount {
			t.Errorf("beside %d streams, %d sessions were admitted, expected %d", streamCount, admittedCount, requestCount)
		}
	}
}

// measureRefusalAfterBurst adds a constant 230 ms to the round trips of an idle gateway just as 30 endless
// streams start. It returns the time until the next session is admitted, or timeout.
func measureRefusalAfterBurst(t *testing.T, timeout time.Duration) (refusalDuration time.Duration) {
	const streamCount = 30
	f := newFleet(0, 3, 3)
	f.gatewayCount, f.mode, f.allowsRefusals, f.isScripted, f.config.TokenRate = 1, modeSingle, true, true, 2
	startStream := func() *clientCall {
		return f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(len(f.workload.calls)), Model: fake.Model, MaxTokens: 10_000})
	}
	requireNoViolation(t, f.world, func() {
		f.startCluster()
		f.runFor(time.Second)
		f.delayGateway(115 * time.Millisecond)
		for range streamCount {
			startStream()
			f.runFor(5 * time.Millisecond)
		}
		f.runFor(2 * time.Second)
		for refusalDuration = 2 * time.Second; refusalDuration < timeout; refusalDuration += time.Second {
			call := startStream()
			if f.runFor(time.Second); !call.hasEnded {
				return
			}
		}
	})
	return refusalDuration
}

// TestLongerPathDuringBurst requires that the refusal ends although no stream does. It shows that this takes
// a minute, because the delay has grown with the calls, as that of a queue does.
func TestLongerPathDuringBurst(t *testing.T) {
	t.Parallel()
	const timeout, expectedDuration = 70 * time.Second, 5 * time.Second
	refusalDuration := measureRefusalAfterBurst(t, timeout)
	if refusalDuration >= timeout {
		t.Errorf("no session was admitted within %v", timeout)
	}
	var violations []string
	if refusalDuration > expectedDuration {
		violations = append(violations, fmt.Sprintf("sessions were refused for %v", refusalDuration))
	}
	knownissue.Issue{Violation: "^sessions were refused for "}.CheckViolations(t, violations...)
}

// TestGraduallySaturatedGatewayRefusesSessions offers a slow gateway one more stream in each second.
func TestGraduallySaturatedGatewayRefusesSessions(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	if admittedCount, result := saturateGatewayGradually(100, 0); result.Violation != nil || admittedCount < 20 {
		t.Errorf("%d admitted streams, expected at least 20; violation %v", admittedCount, result.Violation)
	}
}

// TestGatewayStaysSaturatedForMinutes shows that the baseline follows a queue of streams that never end.
func TestGatewayStaysSaturatedForMinutes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	expected := knownSeed{toleratedPause: 9 * time.Second, violation: "^wrong error session_unavailable "}
	_, result := saturateGatewayGradually(600, expected.toleratedPause)
	expected.checkResult(t, result)
}

func saturateGatewayGradually(requestCount int, toleratedPause time.Duration) (admittedCount int, result Result) {
	f := newFleet(0, 12, 6)
	f.gatewayCount, f.mode, f.allowsRefusals, f.isScripted = 1, modeSingle, true, true
	f.toleratedPause = toleratedPause
	result = f.execute(func() {
		f.startCluster()
		f.gateways[0].messageDuration = 4 * time.Millisecond
		for index := range requestCount {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 100_000})
			f.runFor(time.Second)
		}
	})
	return len(f.firstTokenWaits), result
}
