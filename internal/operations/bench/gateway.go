package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/caldera-inference/tandem/client"
)

// gateway is one target of the load.
type gateway struct {
	url string
	// clients has a client for each tenant. They fall back on the other gateways.
	clients []*client.Client
	// isDown is set from a fault until the gateway is ready again.
	isDown atomic.Bool
}

// connectGateways returns an error unless every gateway is reachable and accepts
// every API key.
func connectGateways(ctx context.Context, config *Config, gatewayURLs []string, httpClient *http.Client) ([]*gateway, error) {
	var gateways []*gateway
	for index := range gatewayURLs {
		g := new(gateway)
		for _, apiKey := range config.APIKeys {
			urls := slices.Concat(gatewayURLs[index:], gatewayURLs[:index])
			settings := client.Config{Gateways: urls, APIKey: apiKey, HTTPClient: httpClient, RetryTimeout: -1}
			probe, err := client.New(settings)
			if err != nil {
				return nil, err
			}
			g.url = probe.GetGatewayURL()
			// The probe's ID may belong to a failed cell, which new sessions avoid.
			_, err = probe.GetStatus(ctx, rand.Text())
			if refusal, isRefused := errors.AsType[*client.Error](err); !errors.Is(err, client.ErrNotFound) && (!isRefused || refusal.Code != client.CodeDirectoryUnavailable) {
				return nil, fmt.Errorf("gateway %s is not usable: %w", g.url, err)
			}
			settings.RetryTimeout = reconnectTimeout
			tenantClient, _ := client.New(settings) // The probe had the same URLs.
			g.clients = append(g.clients, tenantClient)
		}
		gateways = append(gateways, g)
	}
	return gateways, nil
}
