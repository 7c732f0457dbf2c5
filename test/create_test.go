package test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/test/harness"
	"github.com/caldera-inference/tandem/test/proxy"
)

// createDelays lists the ways to delay a create. Each returns whether it did so at packet.
var createDelays = []struct {
	name   string
	inject func(*harness.Scenario, proxy.Packet) bool
}{
	{"request_in_transit", func(s *harness.Scenario, packet proxy.Packet) bool {
		if getBody[*wire.Request](packet) == nil {
			return false
		}
		s.Cut(packet.Path)
		return true
	}},
	{"node_paused_at_request", pauseReceiverOf[*wire.Request]},
	{"node_paused_before_write", pauseReceiverOf[*wire.PrepareReply]},
	{"write_in_transit", func(s *harness.Scenario, packet proxy.Packet) bool {
		if packet.To != proxy.Etcd || s.GetMember(packet.From).Rack == "" {
			return false
		}
		s.Pause(s.GetMember(packet.From))
		s.Cut(packet.Path)
		return true
	}},
}

func pauseReceiverOf[Body wire.Message](s *harness.Scenario, packet proxy.Packet) bool {
	if packet.Message == nil {
		return false
	}
	_, matches := packet.Message.Body.(Body)
	if matches {
		s.Pause(s.GetMember(packet.To))
	}
	return matches
}

// TestDelayedCreate delays a create while the session is placed elsewhere, used and
// deleted. The history check requires that it never exists again. Without -exhaustive, the
// durations rotate.
func TestDelayedCreate(t *testing.T) {
	t.Parallel()
	durations := []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 1500 * time.Millisecond, 700 * time.Millisecond, 5 * time.Second}
	for variantIndex, variant := range []struct {
		name           string
		gatewayIndexes []int
	}{{"one_create", []int{0}}, {"two_creates_on_one_gateway", []int{0, 0}}, {"two_creates_on_two_gateways", []int{0, 1}}} {
		t.Run(variant.name, func(t *testing.T) {
			// There is no other load, whose relayed frames could make the node discard the late one.
			runSuite(t, harness.Config{WorkerCount: -1}, func(suite *harness.Suite) {
				for delayIndex, delay := range createDelays {
					for _, duration := range selectByMode(durations[(2*variantIndex+delayIndex+1)%len(durations):][:1], durations) {
						suite.Run(fmt.Sprintf("%s/%v", delay.name, duration), func(s *harness.Scenario) {
							var gateways []*cluster.Member
							for _, index := range variant.gatewayIndexes {
								gateways = append(gateways, s.Gateways[index])
							}
							runDelayedCreate(s, gateways, delay.inject, duration)
						})
					}
				}
			})
		})
	}
}

// runDelayedCreate sends the same create to each of gateways at once, and delays one by duration.
func runDelayedCreate(s *harness.Scenario, gateways []*cluster.Member, injectDelay func(*harness.Scenario, proxy.Packet) bool, duration time.Duration) {
	const observationDuration = 500 * time.Millisecond
	session := s.NewSession(harness.Models[0])
	waitUntilInjected := s.Intercept(func(packet proxy.Packet) bool { return concernsSession(packet, session) && injectDelay(s, packet) })
	var creates []*harness.Reader
	for _, gateway := range gateways {
		creates = append(creates, session.StartCreate(gateway, shortPrompt, 1))
	}
	waitUntilInjected()
	var isObserved atomic.Bool
	healTimer := time.AfterFunc(duration, func() {
		s.Heal()
		time.AfterFunc(observationDuration, func() { isObserved.Store(true) })
	})
	defer healTimer.Stop()

	for _, create := range creates {
		create.ExpectOutcome("length")
	}
	for range 2 {
		session.StartTurn(shortPrompt, 1).ExpectOutcome("length")
	}
	s.Require(session.Delete())
	for isLastPoll := false; !isLastPoll && !s.T.Failed(); time.Sleep(5 * time.Millisecond) {
		isLastPoll = isObserved.Load()
		expectNotFound(s, session)
	}
}
