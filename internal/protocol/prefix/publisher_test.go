package prefix

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// publisherFixture is node 1, which owns the sessions with the UIDs from 1 to sessionCount. All
// have the same signature.
type publisherFixture struct {
	*Publisher
	sessionCount wire.UID
	hintCounts   map[wire.MemberID]int
}

var publishedRequest = newTextRequest(longText[:10_000])

// newPublisherFixture makes node 1 one of the two index nodes.
func newPublisherFixture(sessionCount wire.UID) *publisherFixture {
	f, nodes := &publisherFixture{hintCounts: map[wire.MemberID]int{}}, generateNodes(2, 2)
	f.Publisher = NewPublisher(nodes[0], NewIndex(), f, f, time.Hour)
	f.SetMembers(nodes)
	f.PublishHints(0, false)
	f.sessionCount = sessionCount
	return f
}

func (f *publisherFixture) Send(to wire.MemberID, _ wire.Message) { f.hintCounts[to]++ }

func (f *publisherFixture) CountPeers() int { return len(f.hintCounts) }

func (f *publisherFixture) ListUIDs() (uids []wire.UID) {
	for uid := range f.sessionCount {
		uids = append(uids, uid+1)
	}
	return uids
}

func (f *publisherFixture) DescribeHint(uid wire.UID) *wire.Hint {
	if uid > f.sessionCount {
		return nil
	}
	return newHint(uid, publishedRequest)
}

// requireTick runs a tick at now, after which each peer must have had expected hints in all.
func (f *publisherFixture) requireTick(t *testing.T, now clock.Running, expected map[wire.MemberID]int) {
	t.Helper()
	f.PublishHints(now, false)
	if !maps.Equal(f.hintCounts, expected) {
		t.Fatalf("hintCounts is %v, expected %v", f.hintCounts, expected)
	}
}

func TestMovedSessionIsPublishedAndWithdrawnAtItsEnd(t *testing.T) {
	f := newPublisherFixture(1)
	f.QueueSession(1)
	f.QueueSession(2) // no longer owned
	f.requireTick(t, 10, map[wire.MemberID]int{2: 1})
	if findBest(f.index, publishedRequest).Record.UID != 1 {
		t.Error("the node's own index lacks the hint")
	}
	final := f.DescribeHint(1)
	final.Record = wire.Record{UID: 1, Epoch: 2, Failure: wire.CodeSessionDeleted}
	f.WithdrawHint(final)
	f.requireTick(t, 11, map[wire.MemberID]int{2: 2})
	if findBest(f.index, publishedRequest).Record.UID != 0 {
		t.Error("the node's own index keeps the withdrawn hint")
	}
}

func TestRecoveringNodePublishesFewHints(t *testing.T) {
	f := newPublisherFixture(maxTickHints)
	for uid := range wire.UID(maxTickHints) {
		f.QueueSession(uid + 1)
	}
	f.PublishHints(1, true)
	if count := f.hintCounts[2]; count != throttledTickHints {
		t.Errorf("%d hints in a throttled tick, expected %d", count, throttledTickHints)
	}
	f.requireTick(t, 2, map[wire.MemberID]int{2: maxTickHints})
}

// distinctSessions is a publisherFixture whose sessions have different signatures.
type distinctSessions struct{ *publisherFixture }

func (distinctSessions) DescribeHint(uid wire.UID) *wire.Hint {
	hint := newHint(uid, publishedRequest)
	hint.Signature.ConversationAnchor, hint.Signature.RootAnchor = uint64(uid), 0
	return hint
}

func TestSuccessorDialsIndexNodesGradually(t *testing.T) {
	const sessionCount = 300
	f := newPublisherFixture(0)
	f.sessions = distinctSessions{f}
	f.SetMembers(generateNodes(2000, 50))
	for uid := range wire.UID(sessionCount) {
		f.QueueSession(uid + 1)
	}
	for range sessionCount {
		peerCount := f.CountPeers()
		f.PublishHints(1, false)
		if dialCount := f.CountPeers() - peerCount; dialCount > maxTickDials+1 { // a hint has two index nodes
			t.Fatalf("one tick dialed %d nodes, expected at most %d", dialCount, maxTickDials+1)
		}
	}
	hintCount := f.index.CountHints()
	for _, count := range f.hintCounts {
		hintCount += count
	}
	if hintCount != 2*sessionCount {
		t.Errorf("%d hints were published, expected %d", hintCount, 2*sessionCount)
	}
}

func TestOnlyANewIndexNodeGetsAllHintsInSlices(t *testing.T) {
	const sessionCount = 2*maxTickHints + 1
	f, nodes := newPublisherFixture(sessionCount), generateNodes(3, 3)
	f.SetMembers(nodes[:2])
	f.requireTick(t, 1, nil)
	f.SetMembers(nodes[1:])
	for _, expected := range []int{maxTickHints, 2 * maxTickHints, sessionCount, sessionCount} {
		f.requireTick(t, 1, map[wire.MemberID]int{3: expected})
	}
}

func TestHintExpiresUnlessItIsRepeated(t *testing.T) {
	f := newPublisherFixture(0)
	applyHints(t, f.index, newHint(1, publishedRequest), newHint(2, publishedRequest))
	f.PublishHints(clock.Running(time.Hour+turnAllowance), false)
	if f.index.CountHints() != 2 {
		t.Fatalf("the index has %d hints at the end of their lifetime, expected 2", f.index.CountHints())
	}
	applyHints(t, f.index, newHint(1, publishedRequest))
	f.PublishHints(clock.Running(2*time.Hour), false)
	if best := findBest(f.index, publishedRequest); best.Record.UID != 1 || f.index.CountHints() != 1 {
		t.Errorf("best candidate of %d is %+v, expected only session 1", f.index.CountHints(), best)
	}
}

func TestFormerIndexNodeForgetsItsHints(t *testing.T) {
	const hintCount = 100
	f, nodes := newPublisherFixture(0), generateNodes(6, 3)
	f.SetMembers(nodes)
	expectedCount := 0
	for uid := wire.UID(1); uid <= hintCount; uid++ {
		hint := newHint(uid, newTextRequest(fmt.Sprint(uid, longText[:1000])))
		applyHints(t, f.index, hint)
		if slices.Contains(NewRing(nodes).ListOwnerTargets(uid, &hint.Signature), nodes[0].ID) {
			expectedCount++
		}
	}
	for range hintCount {
		f.PublishHints(clock.Running(minHintLifetime-1), false)
	}
	if count := f.index.CountHints(); count != hintCount {
		t.Errorf("the index has %d hints before minHintLifetime, expected %d", count, hintCount)
	}
	for range hintCount {
		f.PublishHints(clock.Running(minHintLifetime), false)
	}
	if count := f.index.CountHints(); count != expectedCount || count == 0 || count == hintCount {
		t.Errorf("the index has %d of %d hints, expected the %d that the ring assigns to it", count, hintCount, expectedCount)
	}
}
