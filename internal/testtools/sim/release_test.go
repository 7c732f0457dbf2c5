package sim

import (
	"strings"
	"testing"
	"time"
)

func TestTokensOfStepShareOneFrame(t *testing.T) {
	t.Parallel()
	const nodeCount, stepCount = 6, 20
	w := newSpaciousWorld(1, nodeCount)
	w.gatewayCount, w.networkDelay = 1, 2*time.Millisecond
	var trace strings.Builder
	requireNoViolation(t, w, func() {
		w.startCluster()
		w.startStreams(10 * nodeCount)
		w.trace = &trace
		w.runFor(stepCount * time.Second / time.Duration(w.config.TokenRate))
	})
	frames := map[string]bool{}
	for line := range strings.Lines(trace.String()) {
		if timeAndPath, _, isEvents := strings.Cut(line, " Events{"); isEvents {
			frames[timeAndPath] = true
		}
	}
	if expected := nodeCount * stepCount; len(frames) < expected*9/10 || len(frames) > expected*12/10 {
		t.Errorf("%d frames carry events, expected about %d", len(frames), expected)
	}
}
