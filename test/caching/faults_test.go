package caching_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/testtools/hoststall"
)

const conversationCount = 12

func (c *testCluster) startConversations() (conversations []*conversation) {
	for index := range conversationCount {
		conversations = append(conversations, &conversation{send: sendChat})
		c.addTurn(conversations[index], generateText(index, 3000))
	}
	c.waitForCopies(conversationCount)
	return conversations
}

// No turn runs during a fault, so only the owners can have kept the hints current.
func TestConversationsAreFoundAfterFaults(t *testing.T) {
	c := startCluster(t)
	conversations := c.startConversations()
	continueAll := func(description string) {
		for _, v := range conversations {
			c.continueConversation(v, description)
		}
		c.waitForCopies(conversationCount)
	}
	for description, victims := range map[string][]*cluster.Member{"after a crash": {c.Nodes[0]}, "after a rack's loss": {c.Nodes[1], c.Nodes[4]}} {
		c.stopMembers(syscall.SIGKILL, victims...)
		continueAll(description)
		c.restartMembers(victims...)
		c.waitForCopies(conversationCount)
	}
	for _, member := range slices.Concat(c.Nodes, c.Gateways) {
		c.stopMembers(syscall.SIGTERM, member)
		c.restartMembers(member)
	}
	continueAll("after a rolling restart")
}

func TestFrozenNodeCostsNoHit(t *testing.T) {
	c := startCluster(t)
	conversations := c.startConversations()
	c.checkError(c.Signal(c.Nodes[0], syscall.SIGSTOP))
	for _, v := range conversations {
		stopwatch := hoststall.Start()
		c.continueConversation(v, "with a frozen node")
		if elapsed := stopwatch.Elapsed(); elapsed > 3*time.Second {
			t.Errorf("the turn took %v", elapsed)
		}
	}
}

func TestLostSessionIsReplacedAtOnce(t *testing.T) {
	c, v := startCluster(t), &conversation{send: sendStoredResponse}
	first := c.addTurn(v, generateText(0, 3000))
	_, content := c.sendRequest(http.MethodGet, c.selectURL("/v1/sessions/"+first.sessionID), nil)
	var status struct {
		Owner   string
		Buddies []string
		Standby string
	}
	c.checkError(json.Unmarshal(content, &status))
	c.stopMembers(syscall.SIGKILL, slices.DeleteFunc(slices.Clone(c.Nodes), func(node *cluster.Member) bool {
		return node.Name != status.Owner && node.Name != status.Buddies[0] && node.Name != status.Standby
	})...)
	stopwatch := hoststall.Start()
	next := c.addTurn(v, "next")
	if elapsed := stopwatch.Elapsed(); elapsed > 3*time.Second || next.sessionID == first.sessionID {
		t.Errorf("the turn took %v in session %s, expected a session other than %s", elapsed, next.sessionID, first.sessionID)
	}
}
