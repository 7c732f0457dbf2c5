package node

import (
	"testing"
	"time"
)

func TestProgressExtendsOnlyDrainWithoutTimeout(t *testing.T) {
	const moveCount, moveInterval = 450, 4 * time.Second
	for drainTimeout, expected := range map[time.Duration]time.Duration{0: moveCount*moveInterval + drainProgressTimeout, time.Minute: time.Minute} {
		start := time.Now()
		timer, now := newDrainTimer(start, drainTimeout), start
		for remainingCount := moveCount + 1; now.Before(timer.deadline); now = now.Add(moveInterval) {
			timer.observeMoves(now, remainingCount)
			remainingCount = max(remainingCount-1, 1) // The last session has no target.
		}
		if duration := now.Sub(start); duration != expected {
			t.Errorf("a drain with DrainTimeout %v ends after %v, expected %v", drainTimeout, duration, expected)
		}
	}
}
