package admin

import (
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestOnlyMembersSeeTenantsInMetrics(t *testing.T) {
	registry, labels := prometheus.NewRegistry(), []string{"tenant", "model"}
	tokens := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "tokens_total"}, labels)
	delays := promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{Name: "delay_seconds", Buckets: []float64{1}}, labels)
	for _, name := range []string{"acme", "globex"} {
		tokens.WithLabelValues(name, "fake").Add(3)
		delays.WithLabelValues(name, "fake").Observe(0.5)
	}
	_, identity := issueIdentity(t)
	server, err := Listen(Config{Address: ":0", Identity: identity, Gatherer: registry, Logger: discardLogger})
	requireNoError(t, err)
	defer server.Close()
	go func() { _ = server.Serve(func() bool { return true }) }()
	fetchMetrics := func(config *tls.Config) string {
		client := Client{httpClient: http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}}
		body, err := client.send(t.Context(), http.MethodGet, server.FormatURL("127.0.0.1")+"/metrics")
		requireNoError(t, err)
		defer body.Close()
		text, err := io.ReadAll(body)
		requireNoError(t, err)
		return string(text)
	}

	for range 2 { // A public scrape must not change the collectors.
		public := fetchMetrics(&tls.Config{InsecureSkipVerify: true})
		hasSums := strings.Contains(public, `tokens_total{model="fake"} 6`) && strings.Contains(public, `delay_seconds_bucket{model="fake",le="1"} 2`)
		if !hasSums || strings.Contains(public, "acme") {
			t.Errorf("expected only sums without a certificate, received:\n%s", public)
		}
		if restricted := fetchMetrics(identity.NewClientConfig()); !strings.Contains(restricted, `tokens_total{model="fake",tenant="acme"} 3`) {
			t.Errorf("expected each tenant with a member certificate, received:\n%s", restricted)
		}
	}
}
