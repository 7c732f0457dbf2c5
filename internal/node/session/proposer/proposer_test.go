package proposer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/placement"
	"github.com/caldera-inference/tandem/internal/node/admission"
	"github.com/caldera-inference/tandem/internal/node/planner"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/nodetest"
)

// newFixture returns node 1 of nodeCount, and a running session with record.
func newFixture(nodeCount int, record wire.Record) (*nodetest.Node, *Services, Base) {
	n := nodetest.NewNode(nodeCount)
	selector := planner.New(planner.Config{
		Self: n.Settings.Self, BuddyCount: 1, BudgetBlocks: 1, Ledger: n.Ledger, Random: rand.New(rand.NewPCG(1, 1)), DescribeNode: n.Peers.DescribeNode,
	})
	selector.SetPeers(placement.PeerSet{Partners: n.Members[1:]})
	s := n.AddSession("", wire.RoleOwner)
	s.StartTurn(1, 1, 1)
	return n, &Services{Settings: n.Settings, Now: &n.Now, Peers: n.Peers, Planner: selector}, Base{Record: record, Log: &s.Log}
}

// requireAttempt ends the test unless p continues with the owner and buddies in members.
func requireAttempt(t *testing.T, p *Proposer, verdict Verdict, attempt uint64, members ...wire.MemberID) {
	t.Helper()
	nodetest.RequireEqual(t, "verdict", verdict, VerdictContinue)
	nodetest.RequireEqual(t, "members", p.GetNext().ListMembers(), members)
	nodetest.RequireEqual(t, fmt.Sprintf("IsCurrentAttempt(%d)", attempt), p.IsCurrentAttempt(attempt), true)
}

var size admission.Share

func TestCreationReplacesABoundedNumberOfCandidates(t *testing.T) {
	n, services, base := newFixture(9, wire.Record{})
	n.Settings.BuddyCount = 2
	p := NewCreation(services, base, 1, &wire.Request{}, []wire.MemberID{7})
	requireAttempt(t, &p, p.ReconcileAttempt(size), 1, 1, 7, 2)
	requireAttempt(t, &p, p.ReconcileAttempt(size), 1, 1, 7, 2)
	requireAttempt(t, &p, p.HandleRefusal(2, "", size), 2, 1, 7, 3)
	n.Peers.HandleRefused(7)
	requireAttempt(t, &p, p.ReconcileAttempt(size), 3, 1, 3, 4)
	requireAttempt(t, &p, p.HandleRefusal(4, "", size), 4, 1, 3, 5)
	nodetest.RequireEqual(t, "verdict of the fourth rejection", p.HandleRefusal(5, "", size), VerdictNoCandidate)
}

func TestCreationNeedsAllBuddies(t *testing.T) {
	n, services, base := newFixture(2, wire.Record{})
	n.Settings.BuddyCount = 2
	p := NewCreation(services, base, 1, &wire.Request{}, nil)
	nodetest.RequireEqual(t, "verdict", p.ReconcileAttempt(size), VerdictNoCandidate)
	n.RequireMessages(t)
}

func TestFailoverTriesTheOtherVoterThenTheSpareThenAnyNode(t *testing.T) {
	n, services, base := newFixture(5, wire.Record{Epoch: 1, Owner: 2, Buddies: []wire.MemberID{1, 4}})
	n.Peers.GetPeer(2)
	n.Peers.HandleRefused(2)
	p := NewFailover(services, base, Failover{Failed: n.Peers.GetPeer(2), Spare: 5, Checkpoint: &wire.Checkpoint{}, IsUrgent: true})
	nodetest.RequireEqual(t, "Cause", p.Cause, telemetry.CauseOwnerCrashed)
	requireAttempt(t, &p, p.ReconcileAttempt(size), 1, 1, 4)
	requireAttempt(t, &p, p.HandleRefusal(4, "", size), 2, 1, 5)
	requireAttempt(t, &p, p.HandleRefusal(5, "", size), 3, 1, 3)
	p.HandleRefusal(3, "", size)
	p.ReconcileAttempt(size)
	nodetest.RequireEqual(t, "phase after all have refused", p.GetPhase(), reconfig.PhaseSelecting)
	n.AdvanceClocks(reconfig.RetryInterval)
	requireAttempt(t, &p, p.ReconcileAttempt(size), 4, 1, 5)
}

// repeatRefusals lets the peer id refuse connections for as long as a crash requires. Only the clock of n.Peers advances.
func repeatRefusals(n *nodetest.Node, id wire.MemberID) {
	for range wire.RegistrationTTL/link.TickInterval + 1 {
		n.Peers.SetTime(n.Peers.GetTime().Add(link.TickInterval))
		n.Peers.HandleRefused(id)
	}
}

func TestProtectionIsLostOnlyOnceTheOtherMemberIsGone(t *testing.T) {
	for hasCrashed, expected := range map[bool]Verdict{false: VerdictContinue, true: VerdictLastNode} {
		n, services, base := newFixture(2, wire.Record{Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}})
		p := NewFailover(services, base, Failover{Failed: n.Peers.GetPeer(2), Checkpoint: &wire.Checkpoint{}})
		repeatRefusals(n, 2)
		if hasCrashed {
			n.Peers.SetMembers(n.Members[:1])
		}
		n.AdvanceClocks(protectionTimeout - reconfig.RetryInterval)
		nodetest.RequireEqual(t, "verdict before protectionTimeout", p.ReconcileAttempt(size), VerdictContinue)
		n.AdvanceClocks(reconfig.RetryInterval)
		nodetest.RequireEqual(t, fmt.Sprint("verdict with hasCrashed ", hasCrashed), p.ReconcileAttempt(size), expected)
	}
}

// A refusal that names no resource does not show that the log lacks memory.
func TestProtectionIsLostOnceAllOtherNodesHaveRefusedTheLog(t *testing.T) {
	for lastShortage, expected := range map[wire.Resource]Verdict{wire.ResourceLogMemory: VerdictProtectionLost, "": VerdictContinue} {
		n, services, base := newFixture(4, wire.Record{Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}})
		p := NewFailover(services, base, Failover{Failed: n.Peers.GetPeer(2), Checkpoint: &wire.Checkpoint{}})
		repeatRefusals(n, 2)
		n.Peers.SetMembers([]*wire.Member{n.Members[0], n.Members[2], n.Members[3]})
		n.AdvanceClocks(protectionTimeout)
		nodetest.RequireEqual(t, "verdict before any refusal", p.ReconcileAttempt(size), VerdictContinue)
		nodetest.RequireEqual(t, "verdict of the first refusal", p.HandleRefusal(p.GetNext().Buddies[0], wire.ResourceLogMemory, size), VerdictContinue)
		nodetest.RequireEqual(t, "verdict of the last refusal", p.HandleRefusal(p.GetNext().Buddies[0], lastShortage, size), expected)
	}
}

func TestIdleFailoverAndCreationAddAnOptionalStandby(t *testing.T) {
	n, services, base := newFixture(4, wire.Record{Epoch: 1, Owner: 2, Buddies: []wire.MemberID{1, 4}})
	p := NewFailover(services, base, Failover{Failed: n.Peers.GetPeer(2), Checkpoint: &wire.Checkpoint{}})
	requireAttempt(t, &p, p.ReconcileAttempt(size), 1, 1, 4, 3)
	requireAttempt(t, &p, p.HandleRefusal(3, "", size), 2, 1, 4)

	_, services, base = newFixture(3, wire.Record{})
	p = NewCreation(services, base, 1, &wire.Request{}, []wire.MemberID{3})
	requireAttempt(t, &p, p.ReconcileAttempt(size), 1, 1, 3, 2)
	requireAttempt(t, &p, p.HandleRefusal(2, "", size), 2, 1, 3)
}

func TestMoveProposesOnlyItsTarget(t *testing.T) {
	for move, expected := range map[planner.Move][]wire.MemberID{{Target: 3, IsHandover: true}: {3, 2, 1}, {Target: 4, Replaced: 2}: {1, 3, 4}} {
		_, services, base := newFixture(5, wire.Record{Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2, 3}})
		p := NewMove(services, base, move, expected[1:])
		requireAttempt(t, &p, p.ReconcileAttempt(size), 1, expected...)
		nodetest.RequireEqual(t, "verdict of a rejection", p.HandleRefusal(move.Target, "", size), VerdictNoCandidate)
	}
}
