package fake_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

// slowBlocks takes 20 ms for each block, as page faults on a busy hypervisor do. All its blocks share memory.
type slowBlocks struct{ testBlocks }

func (b *slowBlocks) Append() ([]byte, error) {
	time.Sleep(20 * time.Millisecond)
	b.data = append(b.data, sharedBlock)
	return sharedBlock, nil
}

var sharedBlock = make([]byte, 1<<20)

// A step of all sequences takes 1 s. The engine must emit events meanwhile, and serve each sequence in each step.
func TestSlowStepEmitsEvents(t *testing.T) {
	const sequenceCount, tokenCount = 50, 3 * fake.TokensPerBlock
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		start := time.Now()
		var batchTime, longestSilence, longestGap time.Duration
		var tokenTimes [sequenceCount]time.Duration
		eventCount := 0
		instance := startEngine(t, fake.Config{BlockSize: len(sharedBlock)}, func(events []engine.Event) {
			mutex.Lock()
			defer mutex.Unlock()
			now := time.Since(start)
			longestSilence, batchTime = max(longestSilence, now-batchTime), now
			for _, event := range events {
				longestGap, tokenTimes[event.ID] = max(longestGap, now-tokenTimes[event.ID]), now
			}
			eventCount += len(events)
		})
		var commands []engine.Command
		for id := range sequenceCount {
			command := makeStartCommand(id, 0, 0)
			command.Limit, command.Sequence.Blocks = tokenCount, &slowBlocks{}
			commands = append(commands, command)
		}
		instance.Send(commands)
		time.Sleep(time.Minute)
		mutex.Lock()
		defer mutex.Unlock()
		if eventCount != sequenceCount*tokenCount || longestSilence > 100*time.Millisecond || longestGap > 1100*time.Millisecond {
			t.Errorf("%d events with a longest silence of %v and a longest gap of %v, expected %d, at most 100ms and at most 1.1s",
				eventCount, longestSilence, longestGap, sequenceCount*tokenCount)
		}
	})
}
