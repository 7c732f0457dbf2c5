package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const buddyID, standbyID = 2, 3

// standbySender delivers the standby's Appends at once.
type standbySender struct {
	t       *testing.T
	standby *Follower
}

func (s standbySender) Send(to wire.MemberID, message wire.Message) {
	if to == standbyID {
		if err := s.standby.HandleAppend(message.(*wire.Append)); err != nil {
			s.t.Fatal(err)
		}
	}
}

func TestStandbyVotesOnlyWithTheEngineState(t *testing.T) {
	checkpoint := wire.Checkpoint{State: []byte("sampler")}
	standby := NewFollower(new(sessionlog.New(16)), wire.Checkpoint{})
	leader := NewLeader(LeaderConfig{Record: wire.Record{Epoch: 1, Buddies: []wire.MemberID{buddyID}}, Log: new(sessionlog.New(16)), Sender: standbySender{t, &standby}})
	leader.SetRole(standbyID, wire.RoleStandby)
	var scratch wire.Append
	sendAppend := func() { leader.SendAppend(clock.Time{}, &checkpoint, 0, &scratch) }
	steps := []func(){
		sendAppend,
		func() { leader.RevokeVote() },
		func() { leader.GrantVote(1, leader.FindFollower(standbyID), &scratch) },
		func() {
			_, appliedIndex := standby.GetApplied()
			leader.HandleAck(1, leader.FindFollower(standbyID), &wire.Ack{Epoch: 1, Index: appliedIndex}, &scratch)
			leader.HandleAck(1, leader.FindFollower(buddyID), &wire.Ack{Epoch: 1, Index: leader.lastIndex}, &scratch)
			for leader.HasUncommitted() {
				leader.AdvanceCommit()
			}
		},
	}
	random, grantCount := rand.New(rand.NewPCG(1, 1)), 0
	for stepIndex := range 1000 {
		hadVote := standby.HasVote()
		steps[random.IntN(len(steps))]()
		if applied, _ := standby.GetApplied(); standby.HasVote() && string(applied.State) != "sampler" {
			t.Fatalf("after step %d, the standby has a vote and the state %q", stepIndex, applied.State)
		}
		if standby.HasVote() && !hadVote {
			grantCount++
		}
	}
	if grantCount < 10 {
		t.Errorf("the standby got %d votes, expected at least 10", grantCount)
	}
}
