package host

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// silentEnvironment discards the output of a Host that only accepts idle sessions.
type silentEnvironment struct{ Environment }

func (silentEnvironment) SendFrame(wire.MemberID, []byte)   {}
func (silentEnvironment) SendCommands([]generation.Command) {}
func (silentEnvironment) SamplePath(wire.MemberID) detector.PathSample {
	return detector.PathSample{}
}

// newIdleHost returns node 1 of four, and the log of an idle session that it could continue.
func newIdleHost(environment Environment, now clock.Monotonic) (h *Host, entries []byte) {
	members := nodetest.NewMembers(4)
	config := nodetest.NewConfig(members[0])
	config.MemoryBytes = 4 << 30
	h = New(config, environment)
	h.SetMembers(now, members)
	h.SetRegistration(now, 1, clock.Never)
	h.HandleOutputs(now, []generation.Output{{Event: engine.Event{Kind: engine.EventReady}}})
	turn := wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{Model: "model", MaxTokens: 1, Fingerprint: h.services.Settings.Fingerprint}}
	return h, (&wire.Entry{Kind: wire.EntryDone}).Encode(turn.Encode(nil))
}

// newBuddyHost returns the buddy of sessionCount idle sessions.
func newBuddyHost(t testing.TB, sessionCount int, otherBuddies ...wire.MemberID) *Host {
	now := clock.Monotonic(time.Hour)
	h, entries := newIdleHost(silentEnvironment{}, now)
	for index := range sessionCount {
		record := wire.Record{UID: wire.UID(index + 1), Epoch: 1, Owner: 2, Buddies: append([]wire.MemberID{1}, otherBuddies...), Proposer: 2, Attempt: 1}
		prepare := wire.Prepare{Key: fmt.Sprint("acme/", index), Next: record, Checkpoint: wire.Checkpoint{Length: len(entries)}, Entries: entries}
		for _, message := range []wire.Message{&prepare, &wire.Notice{Record: record}} {
			if err := h.dispatcher.HandleMessage(h.services.Peers.GetPeer(2), message); err != nil {
				t.Fatal(err)
			}
			h.Flush(now)
		}
	}
	return h
}

func TestListingIsPagedAndSurvivesRemovals(t *testing.T) {
	h := newBuddyHost(t, 1000)
	isListed := map[string]bool{}
	for cursor := FirstPage; cursor != 0; {
		page, next := h.ListSessionPage("acme/", cursor)
		if len(page) > pageSize {
			t.Fatalf("a page has %d sessions, expected at most %d", len(page), pageSize)
		}
		for _, summary := range page {
			isListed[summary.Key] = true
		}
		removed := h.sessions.ListAll()[next/2]
		h.sessions.RemoveSession(removed.GetKey(), removed.GetUID(), removed)
		cursor = next
	}
	for _, s := range h.sessions.ListAll() {
		if !isListed[s.GetKey()] {
			t.Fatalf("the listing lacks %s", s.GetKey())
		}
	}
	if page, _ := h.ListSessionPage("other/", FirstPage); len(page) > 0 {
		t.Errorf("another tenant's page has %d sessions", len(page))
	}
}

func TestUnregisteredStandbyHasName(t *testing.T) {
	summary, _ := newBuddyHost(t, 1, 77).GetSession("acme/0")
	if summary.Standby != "unregistered-77" {
		t.Errorf("the standby is %q, expected unregistered-77", summary.Standby)
	}
}

func TestLogBytesCoverTheHeapOfIdleSessions(t *testing.T) {
	measureHeap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := measureHeap()
	h := newBuddyHost(t, 10_000)
	if heapBytes, logBytes := measureHeap()-before, h.GetStats().LogBytes; heapBytes > logBytes {
		t.Errorf("the sessions take %d bytes of heap, but LogBytes is %d", heapBytes, logBytes)
	}
}

func BenchmarkOperatorReads(b *testing.B) {
	h := newBuddyHost(b, 100_000)
	b.Run("page", func(b *testing.B) {
		for cursor := FirstPage; b.Loop(); {
			if _, cursor = h.ListSessionPage("", cursor); cursor == 0 {
				cursor = FirstPage
			}
		}
	})
	b.Run("stats", func(b *testing.B) {
		for b.Loop() {
			h.GetStats()
		}
	})
}
