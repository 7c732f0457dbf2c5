package reconfig

import (
	"errors"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/transcript"
)

var (
	baseRecord   = wire.Record{UID: transcript.UID, Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	kinds        = map[string]Kind{"creation": KindCreation, "failover": KindFailover, "move": KindMove, "deletion": KindDeletion, "failure": KindFailure}
	phaseNames   = [...]string{PhaseSelecting: "selecting", PhasePreparing: "preparing", PhaseSwapping: "swapping"}
	outcomeNames = [...]string{OutcomePending: "pending", OutcomeUnknown: "unknown", OutcomeUnavailable: "unavailable", OutcomeConflict: "conflict"}
)

// cluster has nodes 1 to 4, each a possible proposer and candidate. The script supplies
// the directory's results.
type cluster struct {
	*transcript.Script
	changes   [5]Change
	proposals [5]Proposals
}

func TestInteractions(t *testing.T) {
	transcript.Run(t, func(script *transcript.Script) transcript.System { return &cluster{Script: script} })
}

func (c *cluster) RunCommand(command transcript.Command) {
	id := command.GetMember("node")
	change := &c.changes[id]
	switch command.Name {
	case "propose":
		kind := kinds[transcript.GetArgument(command, "kind", "")]
		*change = NewChange(c.Now.Running, kind, buildPrepare(id, kind), c.NewSender(id))
		change.Permit = wire.Permit{Registration: 8, Number: 1}
		change.SkipsRead = command.HasFlag("skips-read")
	case "start-attempt":
		change.StartAttempt(transcript.GetArgument(command, "attempt", uint64(1)), command.ListMembers("buddies"))
	case "postpone-attempt":
		change.PostponeAttempt(c.Now.Running)
	case "abort-attempt":
		change.AbortAttempt()
	case "release-candidates":
		change.ReleaseCandidates()
	case "repeat-prepare":
		change.RepeatPrepare(command.GetMember("peer"))
	case "take-request":
		c.takeRequest(id, !command.HasFlag("joint-uncommitted"))
	case "result":
		outcome := change.HandleResult(c.Now.Running, parseResult(command))
		c.Printf("%d: outcome=%s phase=%s CanAbandon=%t", id, outcomeNames[outcome], phaseNames[change.GetPhase()], change.CanAbandon())
	default:
		c.runCandidateCommand(id, command)
	}
}

func (c *cluster) runCandidateCommand(id wire.MemberID, command transcript.Command) {
	proposals, sender := &c.proposals[id], c.NewSender(id)
	switch command.Name {
	case "accept", "refuse":
		for _, proposal := range *proposals {
			proposals.Answer(proposal, command.Name == "accept", sender)
		}
	case "resolve-record":
		record := wire.Record{
			Epoch: transcript.GetArgument(command, "epoch", uint64(0)), Proposer: command.GetMember("proposer"),
			Attempt: transcript.GetArgument(command, "attempt", uint64(1)),
		}
		winner := proposals.ResolveRecord(&record, sender)
		if winner != nil {
			c.Printf("%d: starts %s", id, transcript.FormatValue(winner.Next))
		}
	case "query-proposers":
		isSuspected := func(peer wire.MemberID) bool { return peer == command.GetMember("suspected") }
		c.Printf("%d: needsRead=%t", id, proposals.QueryProposers(c.Now.Running, sender, isSuspected))
	case "list-proposals":
		c.Printf("%d: proposal count is %d", id, len(*proposals))
		for _, proposal := range *proposals {
			c.Printf("   Proposer=%d Attempt=%d IsAccepted=%t", proposal.Next.Proposer, proposal.Next.Attempt, proposal.IsAccepted)
		}
	default:
		command.Fail("unknown command")
	}
}

func buildPrepare(proposer wire.MemberID, kind Kind) wire.Prepare {
	prepare := wire.Prepare{Base: baseRecord, Next: wire.Record{UID: transcript.UID, Epoch: 2, Owner: proposer, Proposer: proposer}}
	switch kind {
	case KindCreation:
		prepare.Base = wire.Record{}
		prepare.Next.Epoch = 1
		prepare.Registration = 7
	case KindDeletion:
		prepare.Next.Owner = 0
		prepare.Next.Failure = wire.CodeSessionDeleted
	case KindFailure:
		prepare.Next.Owner = 0
		prepare.Next.Failure = wire.CodeProtectionLost
	}
	return prepare
}

func parseResult(command transcript.Command) *wire.DirectoryResult {
	result := &wire.DirectoryResult{
		Version: transcript.GetArgument(command, "version", ""), Refused: command.HasFlag("refused"), RegistrationEnded: command.HasFlag("registration-ended"),
	}
	if result.Refused || command.HasFlag("timeout") {
		result.Err = errors.New("the request has failed")
	}
	if result.Version != "" {
		result.Record = baseRecord
	}
	return result
}

func (c *cluster) takeRequest(id wire.MemberID, maySwap bool) {
	change := &c.changes[id]
	request, isDue := change.TakeRequest(c.Now.Running, maySwap)
	if isDue {
		c.Printf("%d: %s", id, transcript.FormatValue(request))
	} else {
		c.Printf("%d: no request is due; phase=%s unprepared=%v", id, phaseNames[change.GetPhase()], change.ListUnprepared())
	}
}

func (c *cluster) HandleMessage(from, to wire.MemberID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Prepare:
		if !IsValidPrepare(message, from, to) {
			c.Printf("%d: the Prepare is invalid", to)
		}
		c.proposals[to].AddPrepare(c.Now.Running, message, c.NewSender(to))
	case *wire.PrepareReply:
		isRefused := c.changes[to].HandlePrepareReply(from, message)
		c.Printf("%d: isRefused=%t unprepared=%v", to, isRefused, c.changes[to].ListUnprepared())
	case *wire.Abort:
		c.proposals[to].RemoveAttempt(from, message.Attempt)
	case *wire.Query:
		if !c.changes[to].IsCurrentAttempt(message.Attempt) {
			c.NewSender(to).Send(from, (*wire.Abort)(message))
		}
	}
}

func TestInvalidPreparesAreRejected(t *testing.T) {
	const proposer, candidate = 2, 3
	valid := buildPrepare(proposer, KindFailover)
	valid.Next.Attempt = 1
	valid.Next.Buddies = []wire.MemberID{candidate}
	if !IsValidPrepare(&valid, proposer, candidate) {
		t.Fatalf("%+v is rejected", valid)
	}
	for name, modify := range map[string]func(*wire.Prepare){
		"long key":                func(p *wire.Prepare) { p.Key = strings.Repeat("k", wire.MaxKeySize+1) },
		"large state":             func(p *wire.Prepare) { p.Checkpoint.State = make([]byte, engine.MaxStateSize+1) },
		"negative length":         func(p *wire.Prepare) { p.Checkpoint.Length = -1 },
		"base of another session": func(p *wire.Prepare) { p.Base.UID++ },
		"failed base":             func(p *wire.Prepare) { p.Base.Failure = wire.CodeSessionLost },
		"sender outside the base": func(p *wire.Prepare) { p.Base.Buddies = []wire.MemberID{4} },
		"UID 0":                   func(p *wire.Prepare) { p.Base.UID, p.Next.UID = 0, 0 },
		"another proposer":        func(p *wire.Prepare) { p.Next.Proposer = 1 },
		"attempt 0":               func(p *wire.Prepare) { p.Next.Attempt = 0 },
		"skipped epoch":           func(p *wire.Prepare) { p.Next.Epoch++ },
		"duplicate member":        func(p *wire.Prepare) { p.Next.Owner = candidate },
		"receiver is no member":   func(p *wire.Prepare) { p.Next.Buddies = []wire.MemberID{4} },
	} {
		prepare := valid
		modify(&prepare)
		if IsValidPrepare(&prepare, proposer, candidate) {
			t.Errorf("%s: the Prepare is accepted", name)
		}
	}
}
