package test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// The blocks of longPrompt take about 1.5 s to copy with blockDelay.
const (
	longPrompt = 6400
	blockDelay = 3 * time.Millisecond
)

// newFullSizeConfig returns a Config with the default block size and link.
func newFullSizeConfig(nodeArguments ...string) harness.Config {
	return harness.Config{BlockSize: fake.DefaultBlockSize, MemoryBytes: 2 << 30, NodeArguments: nodeArguments}
}

// newRepairConfig returns a Config in which a new buddy needs a copy of all blocks.
func newRepairConfig(nodeArguments ...string) harness.Config {
	config := newFullSizeConfig(append(nodeArguments, "--log-only-standbys")...)
	config.FaultyEngine = true
	return config
}

// startLongStream is like startStream, for a session whose further copies take long.
func startLongStream(s *harness.Scenario) (*harness.Session, []*cluster.Member) {
	s.T.Helper()
	session, members := startStream(s, longPrompt)
	s.DelayBlocks(blockDelay)
	return session, members
}

const rebuiltBlocksMetric = "tandem_node_blocks_rebuilt_total"

// startRepair kills a buddy of the result of startLongStream. It returns the owner and the new
// buddy once the first block is on its way, and the other living nodes.
func startRepair(s *harness.Scenario, session *harness.Session, members []*cluster.Member) (pair, others []*cluster.Member) {
	waitForBlock := s.Intercept(func(packet proxy.Packet) bool {
		if packet.Block != nil && concernsSession(packet, session) && !slices.Contains(members, s.GetMember(packet.To)) {
			pair = []*cluster.Member{s.GetMember(packet.From), s.GetMember(packet.To)}
		}
		return pair != nil
	})
	s.Kill(members[1])
	waitForBlock()
	return pair, s.ListOtherNodes(members[1], pair[0], pair[1])
}

// withholdOwnersBlock keeps every copy of session from owner incomplete, however long the next steps take.
func withholdOwnersBlock(s *harness.Scenario, session *harness.Session, owner *cluster.Member, blockIndex uint32) {
	s.WithholdBlock(proxy.BlockID{From: owner.Name, SessionID: session.ID, Index: blockIndex})
}

// startIncompleteRepair is startRepair for a new buddy that never gets the block at blockIndex from the owner.
func startIncompleteRepair(s *harness.Scenario, blockIndex uint32) (session *harness.Session, pair, others []*cluster.Member) {
	session, members := startLongStream(s)
	withholdOwnersBlock(s, session, members[0], blockIndex)
	pair, others = startRepair(s, session, members)
	return session, pair, others
}

// TestLossDuringRepair loses a second node while a new buddy still lacks blocks.
// Only the loss of the last complete copy may cause a rebuild.
func TestLossDuringRepair(t *testing.T) {
	runSuites(t, newRepairConfig(), func(suite *harness.Suite) {
		for faultIndex, fault := range nodeFaults {
			for roleIndex, role := range roles {
				if !*isExhaustive && (faultIndex+roleIndex+suite.GetBuddyCount())%2 == 0 {
					continue
				}
				suite.Run(fmt.Sprintf("%s/%s", fault.name, role), func(s *harness.Scenario) {
					needsRebuild := roleIndex == 0 && s.Config.BuddyCount == 1
					if s.Config.BuddyCount == 1 {
						s.Limits.ExtraPause, s.Limits.OnlyIfAllMembersFail = history.PromisedPause, true
					}
					session, members := startLongStream(s)
					if needsRebuild {
						withholdOwnersBlock(s, session, members[0], 0)
					}
					pair, others := startRepair(s, session, members)
					survivors := slices.Concat(others, pair[1-roleIndex:][:1])
					rebuiltBefore := s.SumMetric(rebuiltBlocksMetric, survivors...)
					s.WaitForProgress(session.Turn)
					fault.inject(s, pair[roleIndex])
					s.WaitForProgress(session.Turn)
					// The history check requires a cause for each rebuild of a background session.
					blockCount, rebuilds := s.SumMetric(rebuiltBlocksMetric, survivors...)-rebuiltBefore, s.ListRebuilds()
					wasRebuilt := slices.ContainsFunc(rebuilds, func(rebuild history.Rebuild) bool { return rebuild.SessionID == session.ID })
					if wasRebuilt != needsRebuild || needsRebuild && blockCount == 0 || len(rebuilds) == 0 && blockCount > 0 {
						s.T.Errorf("%d blocks were rebuilt in %+v, but needsRebuild is %t for %s", blockCount, rebuilds, needsRebuild, session.ID)
					}
				})
			}
		}
	})
}

// TestSuccessorLoss loses the owner and then its successor, sooner than a copy could end.
func TestSuccessorLoss(t *testing.T) {
	config := newFullSizeConfig()
	config.WorkerCount = -1
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		for _, fault := range nodeFaults {
			suite.Run(fault.name, func(s *harness.Scenario) {
				session, _ := startStream(s, longPrompt)
				holders := session.WaitForThreeCopies()
				s.DelayBlocks(blockDelay)
				fault.inject(s, holders[0])
				s.WaitForProgress(session.Turn)
				if status := session.GetStatus(); status.CompleteCopies < 2 {
					s.T.Errorf("status %+v after the failover, expected two complete copies", status)
				}
				fault.inject(s, holders[1])
				s.WaitForEvents(blockEventCount, session.Turn)
				if count := s.SumMetric(rebuiltBlocksMetric, s.ListOtherNodes(holders[:2]...)...); count > 0 {
					s.T.Errorf("%d blocks were recomputed, expected none", count)
				}
			})
		}
	})
}

// TestInexactRebuild lets engines recompute other blocks than the log's checksums describe.
func TestInexactRebuild(t *testing.T) {
	config := newRepairConfig()
	config.Limits = history.Limits{ExtraPause: history.PromisedPause, OnlyIfAllMembersFail: true}
	runForBuddyCounts(t, []int{1}, config, func(suite *harness.Suite) {
		// A node that lacks only the last blocks counts as a complete copy.
		for _, blockIndex := range []uint32{0, longPrompt/fake.TokensPerBlock - 1} {
			suite.Run(fmt.Sprint("on_one_node/block=", blockIndex), func(s *harness.Scenario) {
				session, pair, _ := startIncompleteRepair(s, blockIndex)
				s.BreakEngine(pair[1], harness.InexactRebuilds)
				s.WaitForProgress(session.Turn)
				s.Kill(pair[0])
				s.WaitForLog(pair[1], "recomputed block")
				s.WaitForEvents(blockEventCount, session.Turn)
			})
		}
		suite.Run("on_every_node", func(s *harness.Scenario) {
			s.Limits.ErrorCodes = []wire.Code{wire.CodeRestoreFailed}
			session, pair, others := startIncompleteRepair(s, 0)
			for _, node := range append(others, pair[1]) {
				s.BreakEngine(node, harness.InexactRebuilds)
			}
			s.WaitForProgress(session.Turn)
			s.Kill(pair[0])
			session.Turn.ExpectOutcome(client.CodeRestoreFailed)
		})
	})
}

// TestReturningNode checks that a node that was replaced while it was paused is
// sent none of the blocks that it has.
func TestReturningNode(t *testing.T) {
	t.Parallel()
	// A node that was suspected twice is not taken back, so each case has a new cluster.
	for roleIndex, role := range roles {
		t.Run(role, func(t *testing.T) {
			runSuite(t, newRepairConfig(), func(suite *harness.Suite) {
				suite.Run("paused", func(s *harness.Scenario) { runReturningNode(s, roleIndex) })
			})
		})
	}
}

func runReturningNode(s *harness.Scenario, roleIndex int) {
	session, _ := startLongStream(s)
	s.WaitForEvents(blockEventCount, session.Turn)
	members, replacedEpoch := session.WaitForProtection(), session.GetStatus().Epoch
	heldBlockCount := uint32(longPrompt+session.Turn.GetLastEventID()-history.TransitTokens) / fake.TokensPerBlock
	node, pausedAt := members[roleIndex], s.Recorder.ReadClock()
	s.Pause(node)
	s.WaitForEvents(4, session.Turn)
	isMember := func(status client.Status) bool {
		return status.Owner == node.Name || status.Standby == node.Name || slices.Contains(status.Buddies, node.Name)
	}
	owner := s.GetMember(session.WaitForStatus(func(status client.Status) bool { return !isMember(status) }).Owner)
	s.Heal()
	// The new buddy's copy, and so the scenario, could otherwise end before the node has answered a ping.
	session.WaitForStatus(func(status client.Status) bool { return isMember(status) || s.CountSuspicions(owner, node) > 1 })
	members = session.WaitForProtection()
	suspicionCount := s.CountSuspicions(owner, node)
	if slices.Index(members, node) == 1 {
		// The node must be able to generate from the blocks that it kept.
		s.WaitForRepair()
		s.Kill(members[0])
		s.WaitForEvents(blockEventCount, session.Turn)
	}
	s.InspectHistory = func(recorded *history.History) {
		hasLeft, hasReturned := false, false
		for _, record := range recorded.Records {
			if record.SessionID == session.ID && record.Epoch > replacedEpoch {
				isListed := slices.ContainsFunc(record.ListMembers(), func(id wire.MemberID) bool { return s.GetMemberByID(id) == node })
				hasLeft, hasReturned = hasLeft || !isListed, hasReturned || hasLeft && isListed
			}
		}
		for _, block := range recorded.ListContextBlocks() {
			if block.SessionID == session.ID && block.Time > pausedAt && s.GetMemberByID(block.To) == node && block.Header.Index < heldBlockCount {
				s.T.Errorf("%s was sent block %d again", node.Name, block.Header.Index)
				break
			}
		}
		if !hasReturned && suspicionCount > 1 {
			s.T.Skipf("%s suspected %s %d times, so it need not take it back", owner.Name, node.Name, suspicionCount)
		} else if !hasReturned {
			s.T.Errorf("%s did not become a member again after one suspicion", node.Name)
		}
	}
}

// TestCorruptedBlock inverts a block in transit, and then makes its receiver generate.
func TestCorruptedBlock(t *testing.T) {
	runSuites(t, harness.Config{}, func(suite *harness.Suite) {
		for name, blockIndex := range map[string]uint32{"input": 0, "output": 2} {
			suite.Run(name, func(s *harness.Scenario) {
				const metric = "tandem_node_blocks_corrupt_total"
				countBefore := s.SumMetric(metric, s.Nodes...)
				session := s.NewSession(fake.RandomModel)
				var buddy wire.MemberID
				waitForCorruption := s.Intercept(func(packet proxy.Packet) bool {
					if !concernsSession(packet, session) {
						return false
					}
					if prepare := getBody[*wire.Prepare](packet); prepare != nil {
						buddy = prepare.Next.Buddies[0]
					}
					if packet.Block == nil || packet.Block.To != buddy || packet.Block.Header.Index != blockIndex {
						return false
					}
					for offset := range packet.Data {
						packet.Data[offset] ^= 0xff
					}
					return true
				})
				s.WaitForEvents(fake.TokensPerBlock, session.StartTurn(shortPrompt, harness.EndlessTurn))
				waitForCorruption()
				s.WaitUntil(func(context.Context) error {
					if count := s.SumMetric(metric, s.Nodes...) - countBefore; count != 1 {
						return fmt.Errorf("%s rose by %d, expected 1", metric, count)
					}
					return nil
				})
				s.Kill(session.WaitForProtection()[0])
				s.WaitForEvents(fake.TokensPerBlock, session.Turn)
			})
		}
	})
}

// TestLinkBudget saturates the budget, which every history is checked against, with a
// prompt and then with the copies that follow a crash. Each copy has 1.3 s of budget.
func TestLinkBudget(t *testing.T) {
	runSuite(t, newFullSizeConfig("--instant-prompts"), func(suite *harness.Suite) {
		suite.Run("prompt_and_repair", func(s *harness.Scenario) {
			s.Limits.AllowPromptCopy = true
			session, members := startStream(s, 40000)
			s.Kill(members[0])
			s.WaitForProgress(session.Turn)
			session.WaitForThreeCopies()
			s.InspectHistory = func(recorded *history.History) {
				peak := slices.Max(slices.Collect(maps.Values(recorded.FindPeakTraffic())))
				s.T.Logf("the busiest second had %.1f%% of the budget", 100*float64(peak)/float64(recorded.LinkBudget))
			}
		})
	})
}
