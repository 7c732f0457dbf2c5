package fake_test

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/enginetest"
	"github.com/caldera-inference/tandem/engine/fake"
)

// startEngine returns a ready Engine, which runs until the end of the test.
func startEngine(t testing.TB, config fake.Config, emit func([]engine.Event)) *fake.Engine {
	t.Helper()
	instance, err := fake.New(config)
	if err != nil {
		t.Fatal(err)
	}
	ready, setReady := context.WithCancel(t.Context())
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		_ = instance.Run(t.Context(), func(events []engine.Event) {
			if events[0].Kind == engine.EventReady {
				setReady()
				return
			}
			emit(events)
		})
	})
	<-ready.Done()
	return instance
}

// makeStartCommand returns the start of a sequence that may generate one token.
func makeStartCommand(id, tokenCount, blockCount int) engine.Command {
	blocks := &testBlocks{blockSize: 16}
	for range blockCount {
		blocks.data = append(blocks.data, make([]byte, blocks.blockSize))
	}
	return engine.Command{Kind: engine.CommandStart, ID: engine.SequenceID(id), Limit: tokenCount + 1, Sequence: &engine.Sequence{
		Model: fake.Model, Tokens: make([]uint32, tokenCount), OutputStart: tokenCount, Blocks: blocks,
	}}
}

func TestPrefillSchedule(t *testing.T) {
	type request struct {
		tokenCount, blockCount int
		isRebuild              bool
		// expected is the time of the first token, in milliseconds.
		expected int
	}
	for name, test := range map[string]struct {
		instantPrompts bool
		requests       []request
	}{
		"prompt":            {requests: []request{{10000, 0, false, 1000}}},
		"cached prefix":     {requests: []request{{10000, 500, false, 200}}},
		"instant prompt":    {true, []request{{10000, 0, true, 1000}, {100000, 0, false, 0}}},
		"restore":           {requests: []request{{10000, 0, false, 1000}, {100015, 6250, true, 0}}},
		"short turn":        {requests: []request{{10000, 0, false, 1032}, {320, 0, false, 32}}},
		"long prompts":      {requests: []request{{10000, 0, false, 1000}, {10000, 0, false, 2000}, {10000, 0, false, 3000}}},
		"rebuild and turns": {requests: []request{{20000, 0, true, 3000}, {10000, 0, false, 2000}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tokenTimes sync.Map
			config := fake.Config{BlockSize: 16, PrefillRate: 10000, InstantPrompts: test.instantPrompts}
			instance := startEngine(t, config, func(events []engine.Event) {
				for _, event := range events {
					if event.Kind == engine.EventToken {
						tokenTimes.Store(int(event.ID), time.Now())
					}
				}
			})
			// The idle time after the first round must not shorten the second.
			for _, firstID := range []int{10, 20} {
				start := time.Now()
				for index, request := range test.requests {
					command := makeStartCommand(firstID+index, request.tokenCount, request.blockCount)
					command.Sequence.IsRebuild = request.isRebuild
					instance.Send([]engine.Command{command})
					synctest.Wait()
				}
				time.Sleep(time.Minute)
				for index, request := range test.requests {
					tokenTime, _ := tokenTimes.LoadOrStore(firstID+index, time.Now())
					actual := tokenTime.(time.Time).Sub(start)
					expected := time.Duration(request.expected) * time.Millisecond
					if (actual - expected).Abs() > min(expected, 5*time.Millisecond) {
						t.Errorf("%s: request %d had its token after %v, expected %v", name, index, actual, expected)
					}
				}
			}
		})
	}
}

func TestCloseInterruptsPrefill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		received := make(chan engine.Event, 1)
		instance := startEngine(t, fake.Config{BlockSize: 16, PrefillRate: 1}, func(events []engine.Event) { received <- events[0] })
		start := time.Now()
		instance.Send([]engine.Command{makeStartCommand(1, 100, 0)})
		synctest.Wait()
		instance.Send([]engine.Command{{Kind: engine.CommandClose, ID: 1}})
		if event := <-received; event.Kind != engine.EventClosed || time.Since(start) > 0 {
			t.Errorf("received %+v after %v, expected EventClosed at once", event, time.Since(start))
		}
		time.Sleep(time.Hour)
		if len(received) > 0 {
			t.Errorf("received %+v after EventClosed", <-received)
		}
	})
}

func TestNewRejectsInvalidConfig(t *testing.T) {
	for _, config := range []fake.Config{{}, {BlockSize: 24}, {BlockSize: 16, PrefillRate: -1}, {BlockSize: 16, PrefillRate: math.NaN()}} {
		if _, err := fake.New(config); err == nil {
			t.Errorf("New accepted %+v", config)
		}
	}
}

func BenchmarkStepOf150Sequences(b *testing.B) {
	const sequenceCount = 150
	eventCounts := make(chan int)
	instance := startEngine(b, fake.Config{BlockSize: 16}, func(events []engine.Event) { eventCounts <- len(events) })
	commands := make([]engine.Command, sequenceCount)
	for index := range commands {
		commands[index] = makeStartCommand(index, 160, 10)
	}
	for b.Loop() {
		instance.Send(commands)
		if count := <-eventCounts; count != sequenceCount {
			b.Fatalf("the batch has %d events, expected %d", count, sequenceCount)
		}
		for index, command := range commands {
			commands[index] = engine.Command{Kind: engine.CommandAllow, ID: command.ID, Limit: command.Limit + 1}
		}
	}
}

func TestConformance(t *testing.T) {
	enginetest.Run(t, func(t *testing.T) engine.Engine {
		instance, err := fake.New(fake.Config{BlockSize: 20000})
		if err != nil {
			t.Fatal(err)
		}
		return instance
	}, fake.RandomModel)
}

func TestSlowPrefillReportsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		received := make(chan engine.EventKind)
		instance := startEngine(t, fake.Config{BlockSize: 16, PrefillRate: 1}, func(events []engine.Event) { received <- events[0].Kind })
		start := time.Now()
		instance.Send([]engine.Command{makeStartCommand(1, 20, 0)})
		for previous := start; <-received != engine.EventToken; previous = time.Now() {
			if gap := time.Since(previous); gap > 100*time.Millisecond {
				t.Errorf("the engine emitted no event for %v", gap)
			}
		}
		if elapsed := time.Since(start); elapsed != 16*time.Second {
			t.Errorf("one block took %v, expected 16s", elapsed)
		}
	})
}
