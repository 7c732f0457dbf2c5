package upstream

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

// modelLister answers each request as /v1/models does.
type modelLister string

func (model modelLister) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"data":[{"id":"` + string(model) + `"}]}`))}, nil
}

// NewWithDriver returns an engine that uses no network.
func NewWithDriver(t *testing.T, model string, driver Driver) *Engine {
	config := Config{URL: "127.0.0.1", SilenceTimeout: DefaultSilenceTimeout, ProgressTimeout: DefaultProgressTimeout}
	client, err := NewClient(config)
	if err != nil {
		t.Fatal(err)
	}
	client.client.Transport = modelLister(model)
	e := &Engine{config: config, client: client, driver: driver, commands: queue.New[engine.Command]()}
	if e.info, _, err = e.describeServer(t.Context()); err != nil {
		t.Fatal(err)
	}
	return e
}
