package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// The gateway starts after the only node of a model has lost its registration.
func TestNewGatewayReadsModelsFromRoster(t *testing.T) {
	for _, test := range []struct {
		name   string
		models []string
		// unknownStatus is the status for a model that no node has ever served.
		unknownStatus int
	}{
		{"listed models", []string{"absent"}, 404},
		{"entry without models", nil, 503},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster := gatewaytest.StartCluster(t, 2, 0)
			ctx, deregister := context.WithCancel(t.Context())
			defer deregister()
			node := wire.Member{ID: 1, Kind: wire.KindNode, Name: "departed", Rack: "other", Models: test.models}
			cluster.Directory.Register(ctx, node, func(wire.Registration, time.Time) { deregister() })
			sender := newClient(t, cluster.StartGateway(nil))
			for model, status := range map[string]int{"absent": 503, "unknown": test.unknownStatus} {
				body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":"a"}]}`, model)
				sender.sendRequest("POST /v1/chat/completions", body).expectStatus(status).readBody()
				sender.sendRequest("GET /v1/models/"+model, "").expectStatus(status).readBody()
			}
			list := sender.sendRequest("GET /v1/models", "").expectStatus(200).readBody()
			if isListed := strings.Contains(list, `"id":"absent"`); isListed != (test.models != nil) || !strings.Contains(list, `"id":"fake"`) {
				t.Errorf("the list of models is %s", list)
			}
		})
	}
}
