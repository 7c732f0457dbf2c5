package gateway_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// deadlineFreeListener keeps a gateway from dropping a client that has read nothing for a minute.
type deadlineFreeListener struct{ net.Listener }

type deadlineFreeConn struct{ *net.TCPConn }

func (l deadlineFreeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return deadlineFreeConn{conn.(*net.TCPConn)}, nil
}

func (deadlineFreeConn) SetWriteDeadline(time.Time) error { return nil }

// TestUnreadInputItemsAreCharged uses an input that exceeds the buffers of a socket.
func TestUnreadInputItemsAreCharged(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const inputSize, shareSize = 12 << 20, 256 << 20
	var text strings.Builder
	for text.Len() < inputSize {
		fmt.Fprint(&text, text.Len(), " ")
	}
	cluster := gatewaytest.StartCluster(t, 2, 0, func(config *nodeconfig.Config) {
		config.MemoryBytes, config.MaxContextTokens = 1<<30, inputSize/3
	})
	member := cluster.StartGateway(func(config *gateway.Config) {
		config.APIKeysPath, config.HTTPListener = gatewaytest.WriteKeyFile(t, "busy", "other"), deadlineFreeListener{config.HTTPListener}
	})
	busy := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("busy"))
	other := newClient(t, member).withHeader("X-Api-Key", gatewaytest.GetAPIKey("other"))
	storeInput := func(client testClient, input string) (route string) {
		var response struct{ ID string }
		body := fmt.Sprintf(`{"model":"fake","max_output_tokens":1,"background":true,"input":%q}`, input)
		if err := json.Unmarshal([]byte(client.sendRequest("POST /v1/responses", body).expectStatus(200).readBody()), &response); err != nil {
			t.Fatal(err)
		}
		return "GET /v1/responses/" + response.ID + "/input_items"
	}
	shortInput := text.String()[:1<<20]
	busyRoute, otherRoute := storeInput(busy, text.String()), storeInput(other, shortInput)

	response := busy.sendRequest(busyRoute, "")
	for unreadSize := 0; response.StatusCode == http.StatusOK; unreadSize += inputSize {
		if unreadSize > shareSize {
			t.Fatalf("the tenant has %d unread bytes, expected at most %d", unreadSize, shareSize)
		}
		response = busy.sendRequest(busyRoute, "")
	}
	if body := response.expectStatus(503).readBody(); !strings.Contains(body, "share of the gateway's memory") {
		t.Errorf("the refusal is %s, expected one for the tenant's share of memory", body)
	}
	if !strings.Contains(other.sendRequest(otherRoute, "").expectStatus(200).readBody(), shortInput) {
		t.Error("the other tenant's input items differ from its input")
	}
}
