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
