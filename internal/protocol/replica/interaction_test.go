package replica

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

const ownerID = 1

var roles = map[string]wire.Role{"none": wire.RoleNone, "standby": wire.RoleStandby, "learner": wire.RoleLearner}

// group is one session's Leader on node 1, and a Follower on each other node.
type group struct {
	*transcript.Script
	log        sessionlog.Log
	state      []byte
	heldBlocks int
	leader     Leader
	followers  map[wire.MemberID]*Follower
}

func TestInteractions(t *testing.T) {
	transcript.Run(t, func(script *transcript.Script) transcript.System {
		g := &group{Script: script, log: sessionlog.New(4), followers: map[wire.MemberID]*Follower{}}
		for id := wire.MemberID(2); id <= 4; id++ {
			g.followers[id] = new(NewFollower(new(sessionlog.New(4)), wire.Checkpoint{}))
		}
		return g
	})
}

func (g *group) RunCommand(command transcript.Command) {
	id := command.GetMember("node")
	switch command.Name {
	case "start":
		record := wire.Record{UID: transcript.UID, Epoch: 1, Owner: ownerID, Buddies: command.ListMembers("buddies")}
		g.leader = NewLeader(LeaderConfig{Record: record, BuddyCount: 1, Log: &g.log, Sender: g.NewSender(ownerID), MaxPushSize: 64})
	case "append":
		g.heldBlocks = transcript.GetArgument(command, "blocks", g.heldBlocks)
		g.appendEntries(command.ListEntries())
	case "set-role":
		g.leader.SetRole(id, roles[transcript.GetArgument(command, "role", "")])
	case "fetch":
		f := g.followers[id]
		offset := f.log.GetReceivedLength()
		g.Printf("%d: fetches [%d, %d)", id, offset, f.GetOwnerLength())
		command.RequireNoError(f.log.WriteAt(offset, g.log.ReadRange(offset, f.GetOwnerLength())))
		f.ApplyPending()
		g.sendAck(id)
	case "seal", "unseal":
		g.setSealed(id, command.Name == "seal")
	case "begin-joint":
		g.leader.BeginJoint(&wire.Record{Owner: command.GetMember("owner"), Buddies: command.ListMembers("buddies")})
	case "end-joint":
		g.leader.EndJoint()
		g.advanceCommit()
	case "send-ack":
		g.NewSender(id).Send(ownerID, &wire.Ack{UID: transcript.UID, Epoch: 1, Index: transcript.GetArgument(command, "index", uint64(0))})
	case "status":
		g.printStatus()
	default:
		command.Fail("unknown command")
	}
}

// appendEntries uses the text of the last token as the engine's state, and overwrites it in place.
func (g *group) appendEntries(entries []*wire.Entry) {
	for _, entry := range entries {
		g.log.AppendEntry(entry)
		g.state = append(g.state[:0], entry.Text...)
	}
	g.leader.SendAppend(g.Now, &wire.Checkpoint{Length: g.log.GetLength(), State: g.state}, g.heldBlocks, wire.SnapshotOffers{}, new(wire.Append))
}

func (g *group) setSealed(id wire.MemberID, isSealed bool) {
	if id == ownerID {
		g.leader.SetSealed(isSealed)
		g.advanceCommit()
		return
	}
	g.followers[id].SetSealed(isSealed)
	if !isSealed {
		g.sendAck(id)
	}
}

func (g *group) HandleMessage(from, to wire.MemberID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Append:
		err := g.followers[to].HandleAppend(message)
		if err != nil {
			g.Printf("%d: %v", to, err)
		}
		g.sendAck(to)
	case *wire.Ack:
		g.leader.HandleAck(g.Now.Running, g.leader.FindFollower(from), message, new(wire.Append))
		g.advanceCommit()
	}
}

func (g *group) sendAck(id wire.MemberID) {
	f := g.followers[id]
	_, index := f.GetApplied()
	g.NewSender(id).Send(ownerID, &wire.Ack{UID: transcript.UID, Epoch: 1, Index: index, Length: f.log.GetLength()})
}

func (g *group) advanceCommit() {
	for g.leader.AdvanceCommit() {
		committed := g.leader.GetCommitted()
		g.Printf("1: commits Index=%d EventCount=%d %s", committed.Index, committed.EventCount, transcript.FormatValue(committed.Checkpoint))
	}
}

func (g *group) printStatus() {
	l := &g.leader
	g.Printf("1: HasLease=%t HasUncommitted=%t IsJointCommitted=%t", l.HasLease(g.Now.Monotonic), l.HasUncommitted(), l.IsJointCommitted())
	for _, progress := range l.ListFollowers() {
		applied, _ := g.followers[progress.ID].GetApplied()
		g.Printf("%d: IsVoter=%t IsCurrent=%t AckDelay=%v applied %s",
			progress.ID, progress.IsVoter, l.IsCurrent(progress), progress.GetAckDelay(g.Now.Running), transcript.FormatValue(applied))
	}
}
