package acceptance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// doubleFault fails two nodes at once, and returns the function that brings them back.
type doubleFault struct {
	name     string
	duration time.Duration
	inject   func(c *cluster, pair []*member) (undo func())
}

func newSignalPair(first, second syscall.Signal, duration time.Duration) doubleFault {
	return doubleFault{
		name: fmt.Sprint(first, " and ", second, " for ", duration), duration: duration,
		inject: func(c *cluster, pair []*member) func() {
			c.sendSignal(syscall.SIGSTOP, pair...) // Neither node may react to the other's crash.
			c.sendSignal(first, pair[0])
			c.sendSignal(second, pair[1])
			return func() {
				c.undoSignal(second, pair[1])
				c.undoSignal(first, pair[0])
			}
		},
	}
}

// doubleFaultRound is one fault. Each client prepares an idle session, and then waits for the fault.
type doubleFaultRound struct {
	cluster           *cluster
	fault             doubleFault
	prepared          sync.WaitGroup
	start             time.Time // Valid once scheduled closes.
	scheduled, healed chan struct{}
}

func (r *doubleFaultRound) waitForOffset(offset time.Duration) {
	r.prepared.Done()
	<-r.scheduled
	time.Sleep(time.Until(r.start.Add(offset)))
}

// waitForRace returns within 30 ms of the fault.
func (r *doubleFaultRound) waitForRace() {
	r.waitForOffset(rand.N(40*time.Millisecond) - 30*time.Millisecond)
}

func (r *doubleFaultRound) expectReplay(turns ...*turn) {
	for _, u := range turns {
		u.expectSameBytes(u.session.sendRequest("GET", fmt.Sprint("/events?after=", u.after)))
	}
}

// runLaterTurn sends a turn while both nodes are absent. It must not wait for their return.
func runLaterTurn(r *doubleFaultRound) {
	s := r.cluster.newSession()
	defer s.deleteSession()
	first := s.runTurn(generatePrompt(200), 3)
	r.waitForOffset(200 * time.Millisecond)
	start := time.Now()
	second := s.runTurn(generatePrompt(20), 3)
	if duration, limit := time.Since(start), max(pauseLimit, r.fault.duration-time.Second); duration > limit {
		r.cluster.t.Errorf("%s: turn of idle %s took %v, expected at most %v", r.fault.name, s.id, duration, limit)
	}
	<-r.healed
	r.expectReplay(first, second, s.runTurn("", 2))
}

// runTurnAfterReturn sends no request while the nodes are absent.
func runTurnAfterReturn(r *doubleFaultRound) {
	s := r.cluster.newSession()
	defer s.deleteSession()
	first := s.runTurn(generatePrompt(200), 3)
	r.waitForOffset(r.fault.duration)
	r.expectReplay(first, s.runTurn(generatePrompt(20), 3))
}

func runRacingTurn(r *doubleFaultRound) {
	s := r.cluster.newSession()
	defer s.deleteSession()
	first := s.runTurn(generatePrompt(200), 3)
	r.waitForRace()
	second := s.runTurn(generatePrompt(20), 1+rand.IntN(3))
	<-r.healed
	r.expectReplay(first, second, s.runTurn("", 2))
}

// runStreamingTurn starts a turn before the fault that ends after it, on the same connection.
func runStreamingTurn(r *doubleFaultRound) {
	s := r.cluster.newSession()
	defer s.deleteSession()
	first := s.runTurn(generatePrompt(200), 3)
	r.waitForOffset(-100 * time.Millisecond)
	second := s.runTurn(generatePrompt(20), 40)
	<-r.healed
	r.expectReplay(first, second)
}

// runRacingDelete reuses the ID for every second session.
func runRacingDelete(r *doubleFaultRound) {
	s := r.cluster.newSession()
	s.runTurn(generatePrompt(200), 3)
	r.waitForRace()
	s.deleteSession()
	if rand.IntN(2) == 0 {
		<-r.healed
		r.cluster.expectResponse(s.sendRequest("GET", "/events"), 404, "not_found")
		return
	}
	time.Sleep(time.Until(r.start.Add(200 * time.Millisecond)))
	successor := r.cluster.newSession()
	successor.id = s.id
	defer successor.deleteSession()
	first := successor.runTurn(generatePrompt(20), 3)
	<-r.healed
	r.expectReplay(first, successor.runTurn("", 2))
}

func (c *cluster) createResponse(previousID, input string) storedResponse {
	body := object{"model": "fake", "input": input, "max_output_tokens": 16}
	if previousID != "" {
		body["previous_response_id"] = previousID
	}
	r := c.retryRequest(request{method: "POST", path: responsesPath, body: encodeJSON(body)})
	c.expectResponse(r, 200, "")
	return decodeJSON[storedResponse](c, r.body)
}

func (c *cluster) sendResponseRequest(method, id string) *response {
	return c.retryRequest(request{method: method, path: responsesPath + "/" + id})
}

// runRacingErasure deletes one of a session's two stored responses.
func runRacingErasure(r *doubleFaultRound) {
	c := r.cluster
	erased := c.createResponse("", generatePrompt(200))
	kept := c.createResponse(erased.ID, "next")
	if rand.IntN(2) == 0 {
		erased, kept = kept, erased
	}
	r.waitForRace()
	if deletion := c.sendResponseRequest("DELETE", erased.ID); deletion.Status != 404 {
		c.expectResponse(deletion, 200, "")
	}
	expectState := func() {
		c.expectResponse(c.sendResponseRequest("GET", erased.ID), 404, "not_found")
		reply := c.sendResponseRequest("GET", kept.ID)
		c.expectResponse(reply, 200, "")
		expectEqual(c.t, r.fault.name+": text of "+kept.ID, decodeJSON[storedResponse](c, reply.body).getText(), kept.getText())
	}
	expectState()
	<-r.healed
	expectState()
	c.expectResponse(c.sendResponseRequest("DELETE", kept.ID), 200, "")
}

func (c *cluster) runDoubleFault(f doubleFault, clientCount int) {
	pair := slices.Clone(c.Nodes)
	rand.Shuffle(len(pair), func(i, j int) { pair[i], pair[j] = pair[j], pair[i] })
	r := &doubleFaultRound{cluster: c, fault: f, scheduled: make(chan struct{}), healed: make(chan struct{})}
	clients := []func(*doubleFaultRound){runLaterTurn, runTurnAfterReturn, runStreamingTurn, runRacingTurn, runRacingDelete, runRacingErasure}
	var group sync.WaitGroup
	r.prepared.Add(clientCount)
	for index := range clientCount {
		group.Go(func() { clients[index%len(clients)](r) })
	}
	r.prepared.Wait()
	c.waitForFullProtection()
	c.waitForZeroMetrics(time.Minute, "sessions_standby_incomplete")
	r.start = time.Now().Add(100 * time.Millisecond)
	close(r.scheduled)
	time.Sleep(time.Until(r.start))
	c.t.Logf("%s: %s and %s at %s", f.name, pair[0].Name, pair[1].Name, r.start.Format(time.StampMilli))
	undo := f.inject(c, pair[:2])
	time.Sleep(f.duration)
	undo()
	c.waitForReadiness(c.Nodes...)
	time.Sleep(time.Second)
	close(r.healed)
	group.Wait()
}

// TestRequestsRaceDoubleFaults sends turns, deletes and erasures as two nodes fail, and streams through the fault.
func TestRequestsRaceDoubleFaults(t *testing.T) {
	requireLongRun(t)
	for name, f := range map[string]doubleFault{
		"crashes":          newSignalPair(syscall.SIGKILL, syscall.SIGKILL, 4*time.Second),
		"freezes":          newSignalPair(syscall.SIGSTOP, syscall.SIGSTOP, 8*time.Second),
		"short_freezes":    newSignalPair(syscall.SIGSTOP, syscall.SIGSTOP, 400*time.Millisecond),
		"crash_and_freeze": newSignalPair(syscall.SIGKILL, syscall.SIGSTOP, 8*time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "--nodes 5 --gateways 2 --block-size 256 --instant-prompts --cache-timeout 1s")
			for range 2 {
				c.runDoubleFault(f, 200)
			}
			c.checkUsage()
			c.waitForEmptyNodes()
		})
	}
}

// TestRequestsRaceDoubleCutoffs cuts two nodes off, which still reach each other and the last gateway.
func TestRequestsRaceDoubleCutoffs(t *testing.T) {
	requireNamespaces(t)
	for name, percents := range map[string][2]int{"both_directions": {100, 100}, "outbound": {100, 0}, "inbound": {0, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startBridgedCluster(t, "--nodes 5 --gateways 2 --block-size 256 --instant-prompts --cache-timeout 1s")
			for range 2 {
				c.runDoubleFault(doubleFault{name: name, duration: networkFaultDuration, inject: func(c *cluster, pair []*member) func() {
					others := slices.DeleteFunc(slices.Concat(c.Coordinators, c.Nodes, c.Gateways[:1]), func(m *member) bool { return slices.Contains(pair, m) })
					if percents[0] > 0 {
						c.bridge.dropPackets(pair, others, 100)
					}
					if percents[1] > 0 {
						c.bridge.dropPackets(others, pair, 100)
					}
					return c.bridge.removeDropRules
				}}, 200)
			}
			c.checkUsage()
			c.waitForEmptyNodes()
		})
	}
}
