package gateway

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/anthropic"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/openai"
	"github.com/caldera-inference/tandem/internal/gateway/sessionapi"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const fallbackPattern = "/"

// newHandler returns the handler of the public listener.
func (g *Gateway) newHandler() http.Handler {
	mux := http.NewServeMux()
	sessionapi.Register(mux, g.service)
	openai.Register(mux, g.service)
	anthropic.Register(mux, g.service)
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", g.serveReadiness)
	mux.HandleFunc(fallbackPattern, func(writer http.ResponseWriter, request *http.Request) {
		g.service.WriteRefusal(writer, request, describeUnknownRoute(mux, writer.Header(), request), (*api.Error).AppendJSON)
	})
	var handler http.Handler = mux
	if g.keys == nil {
		handler = g.restrictOrigins(handler)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store") // Browsers cache a 410 by default.
		if g.service.IsDraining() {
			header.Set("Connection", "close") // A load balancer then routes the retry anew.
		}
		handler.ServeHTTP(writer, request)
	})
}

func (g *Gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if g.IsReady() {
		fmt.Fprintln(writer, "ok")
	} else {
		http.Error(writer, "not ready", http.StatusServiceUnavailable)
	}
}

// describeUnknownRoute returns the refusal of a request that matches no route of
// mux, and sets the Allow header if its path has other methods.
func describeUnknownRoute(mux *http.ServeMux, header http.Header, request *http.Request) *api.Error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: request.URL}); pattern != fallbackPattern {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		return api.NewError(wire.CodeNotFound, fmt.Sprintf("the API has no path %.200q", request.URL.Path))
	}
	header.Set("Allow", strings.Join(allowed, ", "))
	return api.NewError(api.CodeMethodNotAllowed, fmt.Sprintf("the path supports %s, not %.16s", header.Get("Allow"), request.Method))
}
