package pacer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestBucketRepaysOverdraft(t *testing.T) {
	bucket := NewBucket(1000, 100)
	requireDelay := func(now, expected time.Duration) {
		t.Helper()
		if actual := bucket.GetDelay(now); (actual - expected).Abs() > time.Microsecond {
			t.Fatalf("delay at %v is %v, expected %v", now, actual, expected)
		}
	}
	bucket.Charge(time.Hour, 600) // An idle hour has earned only the burst.
	requireDelay(time.Hour, 500*time.Millisecond)
	requireDelay(time.Minute, 500*time.Millisecond)
	bucket.SetRate(time.Hour+100*time.Millisecond, 500)
	requireDelay(time.Hour+100*time.Millisecond, 800*time.Millisecond)
	requireDelay(time.Hour+time.Second, 0)
}

func TestWindowCoversLastSecond(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window Window
	var times []time.Duration
	for now := time.Hour; len(times) < 2000; now += time.Duration(random.ExpFloat64() * random.ExpFloat64() * float64(100*time.Millisecond)) {
		window.Add(now, 1)
		times = append(times, now)
		var least, most int
		for _, added := range times {
			if now-added <= windowDuration {
				least++
			}
			if now-added < windowDuration+windowSlotDuration {
				most++
			}
		}
		if total := window.GetTotal(now); total < least || total > most {
			t.Fatalf("total at %v is %d, expected %d to %d", now, total, least, most)
		}
	}
}
