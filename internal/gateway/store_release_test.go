package gateway_test

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// releasedStore holds the objects that a release has written, and that release's answers from them. Never rewrite one.
type releasedStore struct {
	Objects   map[string][]byte
	Exchanges []struct {
		Route, Body string
		Status      int
		// Answer is empty for a refusal.
		Answer string
	}
}

// The store has sessions that were evicted, restored, branched, deleted, created again, idle in a crash and lost in
// one, responses with an erasure and a tool call, and a conversation.
func TestStoreOfTheReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	var released releasedStore
	content, err := os.ReadFile("testdata/store-5be62f35.json")
	if err == nil {
		err = json.Unmarshal(content, &released)
	}
	if err != nil {
		t.Fatal(err)
	}
	store := gatewaytest.NewStore()
	for key, data := range released.Objects {
		if err := store.Put(t.Context(), key, data); err != nil {
			t.Fatal(err)
		}
	}
	c := startStoredCluster(t, store, 2, 0)
	for _, exchange := range released.Exchanges {
		if actual := c.sendRequest(exchange.Route, exchange.Body).expectStatus(exchange.Status).readBody(); exchange.Status == http.StatusOK && actual != exchange.Answer {
			t.Errorf("%s answers\n%s, and the release answered\n%s", exchange.Route, actual, exchange.Answer)
		}
	}
}
