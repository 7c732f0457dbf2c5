package acceptance

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

const cellFlags = "--cells 3 --nodes 9 --racks 3 --gateways 2 --block-size 256 --instant-prompts "

func findCellMembers(members []*member, number int) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.getFlagValue("--cell") != fmt.Sprint("cell-", number) })
}

// runCellCommand runs `tandem cell` with the coordinators of cell 0.
func (c *cluster) runCellCommand(arguments ...string) {
	start := time.Now()
	runCommand(c.t, 0, slices.Concat([]string{"cell"}, arguments, []string{"--etcd-endpoints", c.Coordinators[0].Address})...)
	c.t.Logf("%s: tandem cell %v took %v", start.Format(time.StampMilli), arguments, time.Since(start).Round(time.Millisecond))
}

// runCompetingCreates sends two creates with one ID and different prompts to each gateway.
// Exactly one may succeed, and the session must then be the same through every gateway.
func runCompetingCreates(w *worker) {
	c, id := w.cluster, w.newSession().id
	turns, responses := make([]*turn, 2*len(c.Gateways)), make([]*response, 2*len(c.Gateways))
	var group sync.WaitGroup
	for index := range turns {
		s := w.newSession()
		s.id = id
		u := s.newTurn(generatePrompt(20), 2)
		u.request.gateway, turns[index] = c.Gateways[index/2], u
		group.Go(func() { responses[index] = c.retryRequest(u.request) })
	}
	group.Wait()
	var winners []*turn
	for index, r := range responses {
		if r.Status == 200 {
			winners = append(winners, turns[index])
		} else {
			c.expectResponse(r, 409, "conflict")
		}
	}
	if len(winners) != 1 {
		c.t.Errorf("%s: %d creates of %s succeeded, expected 1", time.Now().Format(time.StampMilli), len(winners), id)
		return
	}
	u := winners[0]
	defer u.session.deleteSession()
	u.request.gateway = nil
	u.startStream()
	if !u.expectOutcome("length") {
		return
	}
	for range 4 {
		w.sleepUpTo(time.Second)
		for _, r := range c.sendToAllGateways(u.session.buildRequest("GET", "/events")) {
			u.expectSameBytes(r)
		}
		rival := w.newSession()
		rival.id = id
		c.expectResponse(c.retryRequest(rival.newTurn("rival", 1).request), 409, "conflict")
	}
}

// runStoredBranches reads, branches and deletes stored responses through random gateways.
func runStoredBranches(w *worker) {
	c := w.cluster
	responses := []storedResponse{c.createResponse("", generatePrompt(300))}
	for range 3 {
		responses = append(responses, c.createResponse(responses[w.random.IntN(len(responses))].ID, generatePrompt(20)))
	}
	for _, stored := range responses {
		r := c.sendResponseRequest("GET", stored.ID)
		c.expectResponse(r, 200, "")
		expectEqual(c.t, "text of "+stored.ID, decodeJSON[storedResponse](c, r.body).getText(), stored.getText())
		if r = c.sendResponseRequest("DELETE", stored.ID); r.Status != 404 {
			c.expectResponse(r, 200, "")
		}
		c.expectResponse(c.sendResponseRequest("GET", stored.ID), 404, "not_found")
	}
}

func runCachedConversation(w *worker) {
	v := w.cluster.newConversation(w.apiKey, generatePrompt(1000))
	v.sendMessage(generatePrompt(500), 16)
	for index := 0; index < 4 && w.ctx.Err() == nil; index++ {
		v.continueFromCache("next turn", 500, 16)
	}
}

// TestCellChanges drains, removes and adds a cell under load, with a node's crash beside each command.
func TestCellChanges(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, cellFlags+"--queue-timeout 0 --cache-timeout 8s --idle-timeout 15s")
	stopLoad := c.startLoad(40, []workload{runCompetingCreates, runCompetingCreates, runStoredBranches, runKeyedConversation, runDeleteAndReuse})
	defer stopLoad()
	endpoint := "2=" + findCellMembers(c.Coordinators, 2)[0].Address
	for index, arguments := range [][]string{{"drain", "1"}, {"add", "1"}, {"remove", "2"}, {"add", endpoint}} {
		c.waitForFullProtection()
		victim := findCellMembers(c.Nodes, index%2)[index%3]
		c.sendSignal(syscall.SIGKILL, victim)
		c.runCellCommand(arguments...)
		c.restartMembers(victim)
		time.Sleep(time.Second)
	}
	stopLoad()
	c.checkUsage()
	c.checkRecord("conflict", "not_found", "session_deleted", "no_capacity", "directory_unavailable")
}

// TestCellWithoutQuorum freezes each cell's etcd in turn, and then all nodes of one cell.
func TestCellWithoutQuorum(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, cellFlags)
	stopLoad := c.startLoad(40, []workload{runCompetingCreates, runStoredBranches, runKeyedConversation, runLongStream})
	defer stopLoad()
	for _, members := range [][]*member{findCellMembers(c.Coordinators, 0), findCellMembers(c.Coordinators, 1), findCellMembers(c.Nodes, 2)} {
		c.waitForFullProtection()
		c.t.Logf("%s: freezing %s", time.Now().Format(time.StampMilli), members[0].Name)
		c.sendSignal(syscall.SIGSTOP, members...)
		var group sync.WaitGroup
		for range 70 {
			time.Sleep(100 * time.Millisecond)
			group.Go(func() {
				v := c.newConversation("", generatePrompt(300))
				v.appendMessage("user", "Hello")
				r := c.sendRequest(v.buildRequest("fake", 16))
				if r.Status != 200 || r.HeaderDelay > pauseLimit {
					t.Errorf("new conversation while %s is frozen, expected 200 within %v: %s", members[0].Name, pauseLimit, encodeJSON(r.exchange))
				}
			})
		}
		c.sendSignal(syscall.SIGCONT, members...)
		group.Wait()
		c.waitForReadiness(c.Nodes...)
		time.Sleep(2 * time.Second)
	}
	stopLoad()
	c.checkUsage()
}

// TestCacheAcrossCells expects cache hits for later turns through every gateway, also in a drained cell.
func TestCacheAcrossCells(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, cellFlags)
	stopLoad := c.startLoad(16, []workload{runCachedConversation})
	defer stopLoad()
	time.Sleep(3 * time.Second)
	for _, arguments := range [][]string{{"drain", "1"}, {"add", "1"}} {
		c.runCellCommand(arguments...)
		time.Sleep(3 * time.Second)
	}
	stopLoad()
	c.checkUsage()
}

// TestCellChangesWithStaleGateway freezes a gateway while the list of cells changes, so that it
// resumes with an earlier list and with requests that it has routed by that list.
func TestCellChangesWithStaleGateway(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, cellFlags+"--cache-timeout 8s --idle-timeout 30s")
	c.runCellCommand("remove", "2")
	stopLoad := c.startLoad(60, []workload{runCompetingCreates, runCompetingCreates, runKeyedConversation})
	defer stopLoad()
	endpoint := "2=" + findCellMembers(c.Coordinators, 2)[0].Address
	for _, arguments := range [][]string{{"add", endpoint}, {"drain", "0"}, {"add", "0"}, {"drain", "2"}, {"add", "2"}} {
		time.Sleep(1500 * time.Millisecond)
		c.sendSignal(syscall.SIGSTOP, c.Gateways[1])
		c.runCellCommand(arguments...)
		time.Sleep(500 * time.Millisecond)
		c.sendSignal(syscall.SIGCONT, c.Gateways[1])
	}
	stopLoad()
	c.checkUsage()
}
