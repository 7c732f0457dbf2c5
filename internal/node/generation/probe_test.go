package generation

import "testing"

func TestProbeGetsASlotOfAFullEngine(t *testing.T) {
	f := newFixture(40, 2)
	f.startTurn(1000)
	f.startTurn(1000)
	f.RequestProbe()
	f.runFor(4 * timeSlice)
	f.requireHealth(t, true, true)
}

func TestProbeNeedsNoChatTemplate(t *testing.T) {
	f := newFixture(0, 0)
	f.isStuck = true
	f.RequestProbe()
	if f.runFor(tokenInterval); !f.queued[0].Sequence.IsRaw {
		t.Error("the probe is not raw")
	}
}
