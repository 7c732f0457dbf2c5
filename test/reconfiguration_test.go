package test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// reconfigurationSteps lists the packets of one reconfiguration in order.
var reconfigurationSteps = []struct {
	name    string
	matches func(packet proxy.Packet, proposer string, next *wire.Record) bool
}{
	{"prepare", func(packet proxy.Packet, _ string, _ *wire.Record) bool { return getBody[*wire.Prepare](packet) != nil }},
	{"prepare_reply", func(packet proxy.Packet, proposer string, next *wire.Record) bool {
		reply := getBody[*wire.PrepareReply](packet)
		return reply != nil && packet.To == proposer && *reply == wire.PrepareReply{UID: next.UID, Attempt: next.Attempt, Accepted: true}
	}},
	{"swap", func(packet proxy.Packet, proposer string, next *wire.Record) bool {
		return packet.From == proposer && packet.To == proxy.Etcd && bytes.Contains(packet.Data, fmt.Appendf(nil, `"uid":%d,"epoch":%d,`, next.UID, next.Epoch))
	}},
	{"swap_reply", func(packet proxy.Packet, proposer string, _ *wire.Record) bool {
		const maxHTTP2ControlSize = 30 // a window update and a ping, which precede the reply
		return packet.From == proxy.Etcd && packet.To == proposer && len(packet.Data) > maxHTTP2ControlSize
	}},
	{"resume", func(packet proxy.Packet, _ string, next *wire.Record) bool {
		fence := getBody[*wire.Fence](packet)
		return fence != nil && fence.Record.UID == next.UID && fence.Record.Epoch == next.Epoch && fence.Record.Proposer == next.Proposer
	}},
}

// swapStepIndex is the first step at which the directory may have the next record.
const swapStepIndex = 2

// reconfigurationCauses lists first faults, which make a member propose an epoch.
var reconfigurationCauses = []struct {
	name   string
	inject func(s *harness.Scenario, owner, buddy *cluster.Member)
}{
	{"owner_killed", func(s *harness.Scenario, owner, _ *cluster.Member) { s.Kill(owner) }},
	{"pair_partitioned", func(s *harness.Scenario, owner, buddy *cluster.Member) { s.Cut(listPaths(owner.Name, buddy.Name)...) }},
	{"buddy_killed", func(s *harness.Scenario, _, buddy *cluster.Member) { s.Kill(buddy) }},
	{"owner_drained", func(s *harness.Scenario, owner, _ *cluster.Member) { s.Drain(owner) }},
}

// interceptStep calls inject when any proposal for session reaches stepIndex.
func interceptStep(s *harness.Scenario, session *harness.Session, stepIndex int, inject func(proposer, candidate *cluster.Member)) (waitUntilInjected func()) {
	nextSteps := map[*wire.Record]int{}
	return s.Intercept(func(packet proxy.Packet) bool {
		if prepare := getBody[*wire.Prepare](packet); prepare != nil && concernsSession(packet, session) {
			nextSteps[&prepare.Next] = 0
		}
		for next, index := range nextSteps {
			proposer := s.GetMemberByID(next.Proposer)
			if !reconfigurationSteps[index].matches(packet, proposer.Name, next) {
				continue
			}
			if nextSteps[next]++; index == stepIndex {
				candidates := slices.DeleteFunc(next.ListMembers(), func(id wire.MemberID) bool { return id == next.Proposer })
				inject(proposer, s.GetMemberByID(candidates[len(candidates)-1]))
				return true
			}
		}
		return false
	})
}

// TestReconfiguration injects a second fault at each step of the reconfiguration
// that a first fault has caused. Without -exhaustive, it rotates the causes and roles.
func TestReconfiguration(t *testing.T) {
	t.Parallel()
	for faultIndex, fault := range nodeFaults {
		t.Run(fault.name, func(t *testing.T) {
			runSuites(t, harness.Config{}, func(suite *harness.Suite) {
				for stepIndex, step := range reconfigurationSteps {
					for roleIndex, role := range []string{"proposer", "candidate"} {
						for causeIndex, cause := range reconfigurationCauses {
							if *isExhaustive || causeIndex == (faultIndex+stepIndex+roleIndex)%len(reconfigurationCauses) && (stepIndex+roleIndex+suite.GetBuddyCount())%2 == 1 {
								suite.Run(fmt.Sprintf("%s/%s/%s", step.name, role, cause.name), func(s *harness.Scenario) {
									runReconfiguration(s, causeIndex, stepIndex, roleIndex, fault)
								})
							}
						}
					}
				}
			})
		})
	}
}

func runReconfiguration(s *harness.Scenario, causeIndex, stepIndex, roleIndex int, fault nodeFault) {
	// A session whose only living replica is paused or cut off waits for it.
	const faultDuration = 700 * time.Millisecond
	s.Limits.ExtraPause, s.Limits.OnlyIfAllMembersFail = history.PromisedPause, true
	cause := reconfigurationCauses[causeIndex]

	session, members := startStream(s, shortPrompt)
	waitUntilInjected := interceptStep(s, session, stepIndex, func(proposer, candidate *cluster.Member) {
		fault.inject(s, []*cluster.Member{proposer, candidate}[roleIndex])
	})
	cause.inject(s, members[0], members[1])
	waitUntilInjected()
	time.Sleep(faultDuration)
	s.Recover()
	if s.WaitForProgress(session.Turn); !session.Turn.HasEnded() {
		s.Require(session.Cancel())
	}
	session.Turn.ExpectOutcome("cancelled")
}
