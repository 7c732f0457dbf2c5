package session

import (
	"bytes"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	candidateID wire.MemberID = iota + 1
	ownerID
	buddyID
)

// candidateFixture passes hand-built frames to a Host, in orders that package
// link would not produce. Package sim tests everything else.
type candidateFixture struct {
	Environment
	host       *Host
	now        wire.Instant
	sentAt     map[wire.MemberID]wire.Instant
	lastFrames map[wire.MemberID][]byte
}

func (f *candidateFixture) SendFrame(peer wire.MemberID, frame []byte) {
	f.lastFrames[peer] = bytes.Clone(frame)
}

type sentMessage struct {
	from    wire.MemberID
	message wire.Message
}

func newCandidateFixture() *candidateFixture {
	config := NewDefaultConfig()
	config.Self.ID, config.MemoryBytes, config.Engine = candidateID, 1<<20, engine.Info{BlockSize: 16, TokensPerBlock: 16, ExactRebuild: true}
	f := &candidateFixture{now: time.Hour, sentAt: map[wire.MemberID]wire.Instant{}, lastFrames: map[wire.MemberID][]byte{}}
	f.host = NewHost(config, f)
	return f
}

func (f *candidateFixture) receiveMessage(sent sentMessage) error {
	header := wire.Header{Previous: f.sentAt[sent.from], SentAt: f.sentAt[sent.from] + 1, Echo: f.now}
	f.sentAt[sent.from] = header.SentAt
	return f.host.HandleFrame(f.now, sent.from, wire.EncodeMessage(header.Encode(nil), sent.message))
}

func newRecord(epoch uint64, proposer wire.MemberID, attempt uint64) wire.Record {
	return wire.Record{UID: 1, Epoch: epoch, Owner: proposer, Buddies: []wire.MemberID{candidateID}, Proposer: proposer, Attempt: attempt}
}

// newPrepareMessage proposes next with a log that has one token for each attempt.
func newPrepareMessage(base, next wire.Record) sentMessage {
	entries := (&wire.Entry{Kind: wire.EntryTurn, Turn: wire.Turn{MaxTokens: 15}}).Encode(nil)
	for range next.Attempt {
		entries = (&wire.Entry{Kind: wire.EntryToken}).Encode(entries)
	}
	return sentMessage{next.Proposer, &wire.Prepare{
		Key: "key", Base: base, Next: next, Priority: wire.PriorityRepair, Entries: entries, Checkpoint: wire.Checkpoint{Cursor: int(next.Attempt)},
	}}
}

func TestCandidateStartsFromRecordedAttempt(t *testing.T) {
	base := wire.Record{UID: 1, Epoch: 1, Owner: ownerID, Buddies: []wire.MemberID{buddyID}}
	recorded := newRecord(2, ownerID, 5)
	for name, messages := range map[string][]sentMessage{
		"another proposer (rule 6)":       {newPrepareMessage(base, newRecord(2, buddyID, 9))},
		"aborted later epoch (rule 7)":    {newPrepareMessage(recorded, newRecord(3, ownerID, 6)), {ownerID, &wire.Abort{UID: 1, Attempt: 6}}},
		"delayed attempt (rule 8)":        {newPrepareMessage(base, newRecord(2, ownerID, 4))},
		"abort of an earlier attempt":     {{ownerID, &wire.Abort{UID: 1, Attempt: 4}}},
		"abort from a different proposer": {{buddyID, &wire.Abort{UID: 1, Attempt: 5}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCandidateFixture()
			messages = append([]sentMessage{newPrepareMessage(base, recorded)}, messages...)
			for _, sent := range append(messages, sentMessage{ownerID, &wire.Notice{Record: recorded}}) {
				if err := f.receiveMessage(sent); err != nil {
					t.Fatal(err)
				}
			}
			if sessions := f.host.ListSessions(); len(sessions) != 1 || sessions[0].Epoch != 2 || sessions[0].LastEventID != recorded.Attempt {
				t.Fatalf("candidate has %+v, expected epoch 2 with %d events", sessions, recorded.Attempt)
			}
		})
	}
}

func TestCandidateTellsLosingProposerOfRecord(t *testing.T) {
	base := wire.Record{UID: 1, Epoch: 1, Owner: ownerID, Buddies: []wire.MemberID{buddyID}}
	f, recorded := newCandidateFixture(), newRecord(2, ownerID, 5)
	for _, sent := range []sentMessage{
		newPrepareMessage(base, recorded), {ownerID, &wire.Notice{Record: recorded}}, newPrepareMessage(base, newRecord(2, buddyID, 9)),
	} {
		if err := f.receiveMessage(sent); err != nil {
			t.Fatal(err)
		}
	}
	f.host.links.Flush()
	if notice := wire.EncodeMessage(nil, &wire.Notice{Record: recorded}); !bytes.Contains(f.lastFrames[buddyID], notice) {
		t.Fatalf("the frame %x to the losing proposer lacks the notice %x", f.lastFrames[buddyID], notice)
	}
}
