package storesweep

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/objectstore/buckettest"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

const day, idleTimeout = 24 * time.Hour, 30 * 24 * time.Hour

// fixture is a store on a virtual clock.
type fixture struct {
	*objectstore.Memory
	t   *testing.T
	now time.Time
	// defaultTimeout and keyFile are the configuration of the next sweep.
	defaultTimeout    time.Duration
	keyFile           map[string]time.Duration
	table             retention.Table
	tracker           *retention.Tracker
	checksResidencies bool
	// refusedPrefix, unless it is empty, starts the keys whose reads fail.
	refusedPrefix string
	readCount     atomic.Int64

	mutex   sync.Mutex
	expired []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Memory: objectstore.NewMemory(), t: t, now: time.Unix(1e9, 0), defaultTimeout: idleTimeout, keyFile: map[string]time.Duration{"acme": 0}}
	f.Now = func() time.Time { return f.now }
	f.resetGateway()
	return f
}

// resetGateway forgets all that is not in the store.
func (f *fixture) resetGateway() { f.table, f.tracker = nil, retention.NewTracker(idleTimeout) }

func (f *fixture) Get(ctx context.Context, key string) ([]byte, error) {
	if key != summaryKey {
		f.readCount.Add(1)
	}
	if f.refusedPrefix != "" && strings.HasPrefix(key, f.refusedPrefix) {
		return nil, errors.New("access denied")
	}
	return f.Memory.Get(ctx, key)
}

// writeSnapshot stores an object as a writer that is killed before it purges.
func (f *fixture) writeSnapshot(header sessionstore.Header) {
	header.Base, header.IdleTimeout = header.Sequence, idleTimeout
	object := sessionstore.Object{Header: header}
	if !header.IsDeleted {
		object.Entries = (&wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{MaxTokens: 1}}).Encode(nil)
	}
	data, err := object.Encode()
	if err != nil || f.Create(f.t.Context(), sessionstore.FormatObjectKey(header.Key, header.Sequence), data) != nil {
		f.t.Fatal("cannot write ", header)
	}
}

// sweepAfter returns the sessions that a sweep expires once elapsed has passed.
func (f *fixture) sweepAfter(elapsed time.Duration) []string {
	f.now, f.expired = f.now.Add(elapsed), nil
	f.readCount.Store(0)
	f.table = f.table.MergeKeyFile(f.keyFile, f.defaultTimeout, true, f.now)
	f.tracker.SetMembers([]*wire.Member{{Kind: wire.KindNode, Store: "test", IdleTimeout: f.defaultTimeout}})
	f.tracker.SetTable(0, f.table, f.keyFile)
	_, err := Sweep(f.t.Context(), Config{
		Bucket: f, Retention: f.tracker, ResidentTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler),
		CheckSession: func(_ context.Context, key string, _ bool) error {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.expired = append(f.expired, key)
			return nil
		},
	}, f.now, f.checksResidencies)
	if (err != nil) != (f.refusedPrefix != "") {
		f.t.Fatal(err)
	}
	return slices.Sorted(slices.Values(f.expired))
}

// expectChain takes one letter for each object of key: e if it is empty, and otherwise x.
func (f *fixture) expectChain(key, expected string) {
	f.t.Helper()
	var actual string
	for object := range f.List(f.t.Context(), sessionstore.FormatSessionPrefix(key)) {
		actual += map[bool]string{true: "e", false: "x"}[object.Size == 0]
	}
	if actual != expected {
		f.t.Errorf("%s has the objects %q, expected %q", key, actual, expected)
	}
}

func TestSweepCompletesPurgesAndKeepsFencesForTheGracePeriod(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"/deleted", "/compacted"} {
		f.writeSnapshot(sessionstore.Header{Key: key, Sequence: 1})
	}
	for range 3 {
		f.sweepAfter(2 * day)
	}
	f.writeSnapshot(sessionstore.Header{Key: "/deleted", Sequence: 2, IsDeleted: true})
	f.writeSnapshot(sessionstore.Header{Key: "/compacted", Sequence: 2})
	for _, elapsed := range []time.Duration{time.Minute, time.Minute, GracePeriod - 3*time.Minute} {
		f.sweepAfter(elapsed)
		f.expectChain("/deleted", "ex")
		f.expectChain("/compacted", "ex")
	}
	f.sweepAfter(time.Minute)
	f.expectChain("/deleted", "")
	f.expectChain("/compacted", "x")
}

func TestSweepShortensChainThatKeepsChanging(t *testing.T) {
	f := newFixture(t)
	for sequence := range uint64(20) {
		f.writeSnapshot(sessionstore.Header{Key: "/active", Sequence: sequence + 1})
		f.sweepAfter(GracePeriod / 4)
	}
	f.expectChain("/active", "eeeex")
}

func TestSweepReadsOnlyWhatIsNewOrDue(t *testing.T) {
	f := newFixture(t)
	f.writeSnapshot(sessionstore.Header{Key: "acme/used", Sequence: 1})
	f.writeSnapshot(sessionstore.Header{Key: "acme/rewritten", Sequence: 1, IdleFor: 20 * day})
	if err := f.Put(t.Context(), sessionstore.FormatObjectKey("acme/damaged", 1), []byte("other bytes")); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		f.sweepAfter(time.Minute)
	}
	if expired := f.sweepAfter(9 * day); len(expired) > 0 || f.readCount.Load() > 0 {
		t.Errorf("the sweep has read %d objects and expired %q", f.readCount.Load(), expired)
	}
	if expired := f.sweepAfter(day); !slices.Equal(expired, []string{"acme/rewritten"}) {
		t.Errorf("after 10 days, %q expire", expired)
	}
	f.keyFile["acme"] = 90 * day
	if expired := f.sweepAfter(20 * day); len(expired) > 0 {
		t.Errorf("with the tenant's longer timeout, %q expire", expired)
	}
	f.keyFile["acme"] = 0
	if expired := f.sweepAfter(0); len(expired) != 3 {
		t.Errorf("after 30 days, %q expire", expired)
	}
}

func TestQuotaIncludesWhatOtherGatewaysHaveStored(t *testing.T) {
	f := newFixture(t)
	f.now = time.Now()
	usage, owner := NewUsage(f), tenant.Tenant{Name: "acme", StoredBytes: 10}
	if err := usage.CheckQuota(t.Context(), owner); err != nil {
		t.Fatal(err)
	}
	f.writeSnapshot(sessionstore.Header{Key: "acme/a", Sequence: 1})
	f.sweepAfter(time.Minute)
	summary, _ := ReadSummary(t.Context(), f)
	if usage.applySummary(summary); usage.CheckQuota(t.Context(), owner) == nil {
		t.Errorf("a turn is admitted after %+v", summary)
	}
	if keys := buckettest.ListKeys(t, f, sessionstore.RootPrefix); len(keys) != summary.ObjectCount {
		t.Errorf("the summary counts %d of %d objects", summary.ObjectCount, len(keys))
	}
}
