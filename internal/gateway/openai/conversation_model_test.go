package openai_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// modelClient makes random changes one after another, and records what their confirmations promise.
type modelClient struct {
	testConversation
	name   string
	random *rand.Rand
	// expected has the labels of its user messages and the IDs of its output items, in their order.
	expected []string
	// addedIDs maps a label to the ID that the reply has stated.
	addedIDs map[string]string
}

// sendUntilConfirmed repeats a request with one idempotency key, also after a reply that it discards.
func (m *modelClient) sendUntilConfirmed(route, body, key string) result {
	for {
		reply := newTestReply(m.t, gatewaytest.SendRequest(m.t, m.url, route, body, http.Header{"Idempotency-Key": {key}}))
		if reply.StatusCode != http.StatusServiceUnavailable && m.random.IntN(5) > 0 {
			return reply.readResult(200)
		}
		reply.Body.Close()
	}
}

func (m *modelClient) makeChange(index int) {
	label := fmt.Sprint(m.name, "-", index)
	switch choice := m.random.IntN(8); {
	case choice < 3:
		m.addedIDs[label] = m.sendUntilConfirmed("POST "+m.getPath()+"/items", formatItems(formatUserItem(label)), label).Data[0].ID
		m.expected = append(m.expected, label)
	case choice == 3:
		if index := slices.IndexFunc(m.expected, func(label string) bool { return m.addedIDs[label] != "" }); index >= 0 {
			m.sendUntilConfirmed("DELETE "+m.getPath()+"/items/"+m.addedIDs[m.expected[index]], "", label)
			m.expected = slices.Delete(m.expected, index, index+1)
		}
	default:
		fields := fmt.Sprintf(`"input":%q`, label)
		if choice == 4 {
			fields += "," + compactionFields
		}
		m.expected = append(m.expected, label)
		for _, output := range m.sendUntilConfirmed("POST /v1/responses", m.formatBody(fields), label).Output {
			m.expected = append(m.expected, output.ID)
		}
	}
}

// Concurrent changes, lost replies of the store and of the gateway, compactions and a node's crash leave each confirmed
// item once, and in its client's order.
func TestRandomChangesKeepEachItemOnce(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const clientCount, changeCount = 4, 30
	c := startConversation(t, 0)
	c.cluster.StartNode(3, 0)
	urls := []string{c.url, c.cluster.StartGateway(nil).URL}
	c.store.afterWrite.Store(new(func() error {
		result := []error{objectstore.ErrExists, errors.New("the reply was lost"), nil, nil}[rand.IntN(4)]
		if result != nil {
			time.Sleep(rand.N(20 * time.Millisecond)) // Another writer may empty the object.
		}
		return result
	}))
	var clients []*modelClient
	var group sync.WaitGroup
	for clientIndex := range clientCount {
		m := &modelClient{testConversation: *c, name: fmt.Sprint("client", clientIndex), random: rand.New(rand.NewPCG(1, uint64(clientIndex))), addedIDs: map[string]string{}}
		m.url, clients = urls[clientIndex%len(urls)], append(clients, m)
		group.Go(func() {
			for index := range changeCount {
				if clientIndex == 0 && index == changeCount/2 {
					c.cluster.CrashNodes("node-0")
				}
				m.makeChange(index)
			}
		})
	}
	group.Wait()
	c.store.afterWrite.Store(nil)

	var names []string
	for _, item := range c.listItems() {
		name := item.ID
		if item.Role == "user" {
			name = item.getLabel()
		}
		names = append(names, name)
	}
	expectedCount := 0
	for _, m := range clients {
		actual := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(m.expected, name) })
		if expectedCount += len(m.expected); !slices.Equal(actual, m.expected) {
			t.Errorf("the items of %s are %v, expected %v", m.name, actual, m.expected)
		}
	}
	expectEqual(t, "item count", len(names), expectedCount)
}
