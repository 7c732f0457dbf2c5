package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// saturateGateway slows a gateway at once, so that its streams need overloadFactor times its CPU.
func saturateGateway(overloadFactor float64) Result {
	const streamCount = 120
	f := newFleet(0, 12, 6)
	f.gatewayCount, f.mode = 1, modeSingle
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
	for _, overloadFactor := range []float64{1.2, 2, 5} {
		if violation := saturateGateway(overloadFactor).Violation; violation != nil {
			t.Errorf("overloadFactor %v: %v", overloadFactor, violation)
		}
	}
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

// TestLongerPathDuringBurst requires that a delay which grows with the calls, as that of a queue does, is no overload.
func TestLongerPathDuringBurst(t *testing.T) {
	t.Parallel()
	const streamCount = 30
	f := newFleet(0, 3, 3)
	f.gatewayCount, f.mode, f.isScripted, f.config.TokenRate = 1, modeSingle, true, 2
	requireNoViolation(t, f.world, func() {
		f.startCluster()
		f.runFor(time.Second)
		f.delayGateway(115 * time.Millisecond)
		for index := range streamCount + 1 {
			if index == streamCount {
				f.runFor(2 * time.Second)
			}
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 10_000})
			f.runFor(5 * time.Millisecond)
		}
		f.runFor(2 * time.Second)
	})
	if admittedCount := len(f.firstTokenWaits); admittedCount != streamCount+1 {
		t.Errorf("%d sessions were admitted, expected %d", admittedCount, streamCount+1)
	}
}

// TestGatewayStaysSaturatedForMinutes offers a slow gateway one more endless stream in each second.
func TestGatewayStaysSaturatedForMinutes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	f := newFleet(0, 12, 6)
	f.gatewayCount, f.mode, f.allowsRefusals, f.isScripted = 1, modeSingle, true, true
	result := f.execute(func() {
		f.startCluster()
		f.gateways[0].messageDuration = 4 * time.Millisecond
		for index := range 600 {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: 100_000})
			f.runFor(time.Second)
		}
	})
	t.Log(len(f.firstTokenWaits), f.longestGap)
	if admittedCount := len(f.firstTokenWaits); result.Violation != nil || admittedCount < 20 {
		t.Errorf("%d admitted streams, expected at least 20; violation %v", admittedCount, result.Violation)
	}
}

// runOverloadedGateway starts callCount calls of maxTokens at once, on a gateway that reports an overload
// throughout. It returns the number of those that get a token.
func runOverloadedGateway(t *testing.T, callCount int, maxTokens uint64) int {
	f := newFleet(0, 3, 3)
	f.gatewayCount, f.mode, f.allowsRefusals, f.isScripted = 1, modeSingle, true, true
	requireNoViolation(t, f.world, func() {
		f.startCluster()
		f.starveGateway(f.gateways[0], 5*time.Second)
		f.runFor(time.Second)
		for index := range callCount {
			f.startCall(wire.Request{Operation: wire.OperationCreate, Key: fmt.Sprint(index), Model: fake.Model, MaxTokens: maxTokens})
		}
		f.runFor(wire.MaxPause)
	})
	return len(f.firstTokenWaits)
}

func TestOverloadedGatewayAdmitsAFewStreams(t *testing.T) {
	t.Parallel()
	if count := runOverloadedGateway(t, 30, 1000); count != 16 {
		t.Errorf("%d streams were admitted, expected 16", count)
	}
}

func TestOverloadedGatewayOnlyDelaysShortTurns(t *testing.T) {
	t.Parallel()
	const callCount = 128
	if count := runOverloadedGateway(t, callCount, 1); count != callCount {
		t.Errorf("%d turns were admitted, expected %d", count, callCount)
	}
}
