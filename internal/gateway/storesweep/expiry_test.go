package storesweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// The flag and the tenant's line change at random, and gateways restart with an empty directory. A sweep must expire
// exactly the sessions whose last use precedes the timeout that is configured now, or that the absent tenant had last.
func TestSweepExpiresByCurrentTimeout(t *testing.T) {
	timeouts := []time.Duration{3 * day, 10 * day, 30 * day, 90 * day}
	for seed := range uint64(50) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		lastUses, lastOption := map[string]time.Time{}, time.Duration(0)
		for step := range 60 {
			switch random.IntN(8) {
			case 0:
				f.defaultTimeout = timeouts[random.IntN(len(timeouts))]
			case 1:
				lastOption = time.Duration(random.IntN(2)) * timeouts[random.IntN(len(timeouts))]
				f.keyFile = map[string]time.Duration{"acme": lastOption}
			case 2:
				f.keyFile = nil
			case 3:
				f.resetGateway()
			}
			if f.keyFile != nil {
				key, idleFor := fmt.Sprint("acme/", step), time.Duration(random.IntN(3))*day
				f.writeSnapshot(sessionstore.Header{Key: key, Sequence: 1, IdleFor: idleFor})
				lastUses[key] = f.now.Add(-idleFor)
			}
			actual := f.sweepAfter(time.Duration(1+random.IntN(5)) * day)
			var expected []string
			for key, usedAt := range lastUses {
				if f.now.Sub(usedAt) >= cmp.Or(lastOption, f.defaultTimeout) {
					expected = append(expected, key)
					delete(lastUses, key)
					if err := f.Delete(t.Context(), sessionstore.FormatObjectKey(key, 1)); err != nil {
						t.Fatal(err)
					}
				}
			}
			if slices.Sort(expected); !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: the sweep expires %q, expected %q", seed, step, actual, expected)
			}
		}
	}
}

func TestSweepChecksOpenResidenciesOnRequest(t *testing.T) {
	f := newFixture(t)
	f.writeSnapshot(sessionstore.Header{Key: "/open", Sequence: 2, Writer: 1})
	f.writeSnapshot(sessionstore.Header{Key: "/evicted", Sequence: 2, Writer: 1, IdleFor: time.Hour})
	for range 3 {
		if checked := f.sweepAfter(time.Minute); len(checked) > 0 {
			t.Errorf("an ordinary sweep checks %q", checked)
		}
	}
	f.checksResidencies = true
	if checked := f.sweepAfter(time.Minute); len(checked) > 0 {
		t.Errorf("the sweep checks %q, which a node may still have", checked)
	}
	f.checksResidencies = false
	if checked := f.sweepAfter(2 * time.Hour); !slices.Equal(checked, []string{"/open"}) {
		t.Errorf("the sweep checks %q, expected the open residency", checked)
	}
	if checked := f.sweepAfter(time.Hour); len(checked) > 0 {
		t.Errorf("the sweep checks %q again", checked)
	}
}

func TestFailedInspectionRepeatsOnlyItself(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"/a", "/b", "/refused"} {
		f.writeSnapshot(sessionstore.Header{Key: key, Sequence: 1})
	}
	f.refusedPrefix = sessionstore.FormatSessionPrefix("/refused")
	for range 4 {
		f.sweepAfter(time.Minute)
	}
	if count := f.readCount.Load(); count != 1 {
		t.Errorf("the sweep has read %d objects, expected only the one that fails", count)
	}
}

// stallingBucket never answers its first listing of the sessions.
type stallingBucket struct {
	*objectstore.Memory
	hasStalled atomic.Bool
}

func (b *stallingBucket) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	if !strings.HasPrefix(prefix, sessionstore.RootPrefix) || b.hasStalled.Swap(true) {
		return b.Memory.List(ctx, prefix)
	}
	return func(yield func(objectstore.Object, error) bool) {
		<-ctx.Done()
		yield(objectstore.Object{}, errors.New("request was cancelled"))
	}
}

func TestSweepIsRepeatedSoonAfterUnansweredListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := &stallingBucket{Memory: objectstore.NewMemory()}
		runner := NewRunner(Config{Bucket: bucket, Retention: newFixture(t).tracker, Logger: slog.New(slog.DiscardHandler)}, NewUsage(bucket))
		runner.SetElected(true)
		go runner.Run(t.Context())
		time.Sleep(requestTimeout + 3*pollInterval)
		if runner.GetSummary().StartedAt.IsZero() {
			t.Errorf("no sweep has ended %v after the stalled listing's timeout", 3*pollInterval)
		}
	})
}
