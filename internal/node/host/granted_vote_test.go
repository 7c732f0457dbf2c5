package host

import (
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// prepareRecorder notes the Prepare of a Host that reaches no other node.
type prepareRecorder struct {
	silentEnvironment
	prepare *wire.Prepare
}

func (r *prepareRecorder) SendFrame(_ wire.MemberID, frame []byte) {
	for message := range nodetest.ReadMessages(frame) {
		if prepare, isPrepare := message.(*wire.Prepare); isPrepare {
			r.prepare = prepare
		}
	}
}

func (*prepareRecorder) Report(telemetry.Event)              {}
func (*prepareRecorder) CallDirectory(wire.DirectoryRequest) {}

func TestStandbyOfProtocol4TakesOverOnlyWithVote(t *testing.T) {
	type step struct{ index, missingBytes int }
	for name, test := range map[string]struct {
		// Each of grants has GrantsVote, and others follow them.
		grants, others []step
		mayHoldVote    bool
		expected       bool
	}{
		"batches only":           {others: []step{{0, 0}}},
		"granted":                {grants: []step{{1, 0}}, expected: true},
		"grant without its log":  {grants: []step{{1, 10}}},
		"ended":                  {grants: []step{{1, 0}}, others: []step{{2, 0}}},
		"end not acknowledged":   {grants: []step{{1, 0}}, others: []step{{2, 10}}, expected: true},
		"batch after the grant":  {grants: []step{{1, 0}}, others: []step{{0, 0}}, expected: true},
		"forgotten earlier vote": {grants: []step{{1, 0}}, mayHoldVote: true},
	} {
		recorder, now := &prepareRecorder{}, clock.Monotonic(time.Hour)
		h, entries := newIdleHost(recorder, now)
		record := wire.Record{UID: 1, Epoch: 1, Owner: 2, Buddies: []wire.MemberID{3}, Standby: 1, Proposer: 2, Attempt: 1}
		messages := []wire.Message{&wire.Follow{Key: "acme/id", Record: record, Role: wire.RoleStandby, MayHoldVote: test.mayHoldVote}}
		for index, step := range append(test.grants, test.others...) {
			message := &wire.Append{UID: 1, Epoch: 1, Index: uint64(step.index), Checkpoint: wire.Checkpoint{Length: len(entries) + step.missingBytes}, GrantsVote: index < len(test.grants)}
			if step.missingBytes == 0 {
				message.Entries = entries
			}
			messages = append(messages, message)
		}
		for _, message := range messages {
			nodetest.RequireEqual(t, "error", h.dispatcher.HandleMessage(h.services.Peers.GetPeer(2), message), nil)
		}
		h.Flush(now)
		h.HandleRefused(now, 2)
		h.HandleRefused(now, 3)
		for range 20 {
			now = now.Add(10 * time.Millisecond)
			h.Flush(now)
		}
		if hasProposed := recorder.prepare != nil; hasProposed != test.expected || (hasProposed && recorder.prepare.Checkpoint.Length != len(entries)) {
			t.Errorf("%s: the Prepare is %+v, expected one with %d bytes: %t", name, recorder.prepare, len(entries), test.expected)
		}
	}
}
