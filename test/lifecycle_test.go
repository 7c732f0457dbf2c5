package test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/history"
	"github.com/caldera-inference/tandem/test/proxy"
)

// lifecycleCase injects one fault into one member of a new session.
type lifecycleCase struct {
	*harness.Scenario
	session   *harness.Session
	fault     nodeFault
	roleIndex int
}

// injectAt injects the fault while the first packet that satisfies isTrigger is in
// transit. isTrigger sees the session's messages and blocks, and etcd traffic.
func (c *lifecycleCase) injectAt(isTrigger func(proxy.Packet) bool) (waitUntilInjected func()) {
	var members []wire.MemberID
	return c.Intercept(func(packet proxy.Packet) bool {
		if !concernsSession(packet, c.session) {
			return false
		}
		if prepare := getBody[*wire.Prepare](packet); prepare != nil {
			members = prepare.Next.ListMembers()
		}
		if members == nil || !isTrigger(packet) {
			return false
		}
		c.fault.inject(c.Scenario, c.GetMemberByID(members[c.roleIndex]))
		return true
	})
}

// runTurn runs a turn with the fault at isTrigger, and another one after it.
func (c *lifecycleCase) runTurn(promptTokens, maxTokens int, isTrigger func(proxy.Packet) bool) {
	waitUntilInjected := c.injectAt(isTrigger)
	c.session.StartTurn(promptTokens, maxTokens).ExpectOutcome("length")
	waitUntilInjected()
	c.runNextTurn()
}

func (c *lifecycleCase) runNextTurn() { c.session.StartTurn(shortPrompt, 2).ExpectOutcome("length") }

func concernsSession(packet proxy.Packet, session *harness.Session) bool {
	switch {
	case packet.Message != nil:
		return packet.Message.SessionID == session.ID
	case packet.Block != nil:
		return packet.Block.SessionID == session.ID
	default:
		return bytes.Contains(packet.Data, []byte(session.ID))
	}
}

// getBody returns the packet's message, or nil if that is not a Body.
func getBody[Body wire.Message](packet proxy.Packet) (body Body) {
	if packet.Message != nil {
		body, _ = packet.Message.Body.(Body)
	}
	return body
}

func matchAppend(kind wire.EntryKind) func(proxy.Packet) bool {
	return func(packet proxy.Packet) bool {
		message := getBody[*wire.Append](packet)
		return message != nil && slices.ContainsFunc(history.DecodeEntries(message.Entries), func(entry wire.Entry) bool { return entry.Kind == kind })
	}
}

var lifecycleStages = []struct {
	name string
	run  func(*lifecycleCase)
}{
	{"creation", func(c *lifecycleCase) {
		c.runTurn(shortPrompt, 3, func(packet proxy.Packet) bool { return getBody[*wire.PrepareReply](packet) != nil })
	}},
	{"prefill", func(c *lifecycleCase) {
		c.runTurn(2000, 3, func(packet proxy.Packet) bool { return packet.Block != nil && packet.Block.Header.Index >= 40 })
	}},
	{"first_token", func(c *lifecycleCase) { c.runTurn(shortPrompt, 4, matchAppend(wire.EntryToken)) }},
	{"block_boundary", func(c *lifecycleCase) {
		c.runTurn(45, 6, func(packet proxy.Packet) bool { return packet.Block != nil && packet.Block.Header.Index == 2 })
	}},
	{"last_token", func(c *lifecycleCase) { c.runTurn(shortPrompt, 3, matchAppend(wire.EntryDone)) }},
	{"between_turns", func(c *lifecycleCase) {
		c.runNextTurn()
		c.fault.inject(c.Scenario, c.session.WaitForProtection()[c.roleIndex])
		c.runNextTurn()
	}},
	{"cancel", func(c *lifecycleCase) {
		waitUntilInjected := c.injectAt(matchAppend(wire.EntryDone))
		c.WaitForEvents(1, c.session.StartTurn(shortPrompt, harness.EndlessTurn))
		c.Require(c.session.Cancel())
		waitUntilInjected()
		c.session.Turn.ExpectOutcome("cancelled")
		c.runNextTurn()
	}},
	{"delete", func(c *lifecycleCase) {
		wasRequested := false
		waitUntilInjected := c.injectAt(func(packet proxy.Packet) bool {
			request := getBody[*wire.Request](packet)
			wasRequested = wasRequested || request != nil && request.Operation == wire.OperationDelete
			return wasRequested && packet.To == proxy.Etcd
		})
		c.WaitForEvents(1, c.session.StartTurn(shortPrompt, harness.EndlessTurn))
		c.Require(c.session.Delete())
		waitUntilInjected()
		c.session.Turn.ExpectOutcome(client.CodeSessionDeleted)
		expectNotFound(c.Scenario, c.session)
	}},
}

func expectNotFound(s *harness.Scenario, session *harness.Session) {
	s.T.Helper()
	for _, gateway := range s.Gateways {
		if status, err := s.NewClient(harness.NoRetry, gateway).GetStatus(s.T.Context(), session.ID); !errors.Is(err, client.ErrNotFound) {
			s.T.Errorf("%s returned status %+v and error %v for %s, expected 404", gateway.Name, status, err, session.ID)
		}
	}
}

// TestNodeLoss loses the owner or a buddy at each stage of a session. The fault
// lasts until the session has continued. Without -exhaustive, it rotates the models, and
// with two buddies also the roles.
func TestNodeLoss(t *testing.T) {
	t.Parallel()
	for faultIndex, fault := range nodeFaults {
		t.Run(fault.name, func(t *testing.T) {
			runSuites(t, harness.Config{}, func(suite *harness.Suite) {
				for stageIndex, stage := range lifecycleStages {
					for roleIndex, role := range roles {
						if !*isExhaustive && suite.GetBuddyCount() == 2 && (faultIndex+stageIndex+roleIndex)%2 == 0 {
							continue
						}
						modelIndex := (faultIndex + roleIndex + suite.GetBuddyCount()) % 2
						for _, model := range selectByMode(harness.Models[modelIndex:][:1], harness.Models) {
							suite.Run(fmt.Sprintf("%s/%s/%s", stage.name, role, model), func(s *harness.Scenario) {
								stage.run(&lifecycleCase{s, s.NewSession(model), fault, roleIndex})
								s.WaitForProgress()
							})
						}
					}
				}
			})
		})
	}
}

// TestFastRestart restarts a node under its name and address before its peers
// have noticed its death.
func TestFastRestart(t *testing.T) {
	runSuites(t, harness.Config{}, func(suite *harness.Suite) {
		for roleIndex, role := range roles {
			suite.Run(role, func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				// The cutoff withholds the connection resets until the restart.
				s.CutOff(members[roleIndex])
				s.Kill(members[roleIndex])
				s.RestartMembers()
				s.Recover()
				s.WaitForProgress(session.Turn)
			})
		}
	})
}

func TestMutualTLS(t *testing.T) {
	runSuite(t, harness.Config{Topology: harness.Direct, TLS: true}, func(suite *harness.Suite) {
		for _, fault := range []nodeFault{kill, pause, drain} {
			suite.Run(fault.name, func(s *harness.Scenario) {
				session, members := startStream(s, shortPrompt)
				fault.inject(s, members[0])
				s.WaitForProgress(session.Turn)
			})
		}
	})
}
