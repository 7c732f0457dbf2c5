package gateway

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/anthropic"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/openai"
	"github.com/caldera-inference/tandem/internal/gateway/sessionapi"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	fallbackPattern = "/"
	// maxRouteSegments is the length of the longest route after /v1.
	maxRouteSegments = 4
)

// newHandler returns the handler of the public listener.
func (g *Gateway) newHandler() http.Handler {
	mux := http.NewServeMux()
	sessionapi.Register(mux, g.service, openai.SettleConversations)
	openai.Register(mux, g.service)
	anthropic.Register(mux, g.service)
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", g.serveReadiness)
	mux.HandleFunc("GET /health", g.serveReadiness) // Clients of vLLM ask for this path.
	mux.HandleFunc(fallbackPattern, func(writer http.ResponseWriter, request *http.Request) {
		g.service.WriteRefusal(writer, request, describeUnknownRoute(mux, writer.Header(), request), (*api.Error).AppendJSON)
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		g.busyCount.Add(1)
		defer g.busyCount.Add(-1)
		header := writer.Header()
		api.SetRequestID(header, request)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store") // Browsers cache a 410 by default.
		if g.IsDraining() {
			header.Set("Connection", "close") // The next request then reaches another gateway.
		}
		if err := g.origins.checkOrigin(header, request); err != nil {
			g.service.WriteRefusal(writer, request, err, (*api.Error).AppendJSON)
			return
		}
		if isPreflight(request) {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		request.URL = normalizePath(mux, request.URL)
		mux.ServeHTTP(writer, request)
	})
}

// normalizePath corrects what clients make of a base URL: a missing or repeated /v1,
// and surplus slashes. It returns target itself unless the result has a route.
func normalizePath(mux *http.ServeMux, target *url.URL) *url.URL {
	segments := splitPath(target)
	for len(segments) > 0 && strings.EqualFold(segments[0], "v1") {
		segments = segments[1:]
	}
	normalized := joinPath(segments)
	if normalized.Path == target.Path || len(listMethods(mux, normalized)) == 0 {
		return target
	}
	normalized.RawQuery = target.RawQuery
	return normalized
}

func splitPath(target *url.URL) []string {
	return strings.FieldsFunc(target.EscapedPath(), func(character rune) bool { return character == '/' })
}

func joinPath(segments []string) *url.URL { return (&url.URL{Path: "/v1"}).JoinPath(segments...) }

// listMethods returns the methods for which mux has a route to target.
func listMethods(mux *http.ServeMux, target *url.URL) (methods []string) {
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: target}); pattern != fallbackPattern {
			methods = append(methods, method)
		}
	}
	return methods
}

// suggestPath returns a hint at the route that differs from target only in its prefix
// or letter case, or "".
func suggestPath(mux *http.ServeMux, target *url.URL) string {
	segments := splitPath(&url.URL{Path: strings.ToLower(target.Path)})
	for index := max(len(segments)-maxRouteSegments, 0); index < len(segments); index++ {
		if candidate := joinPath(segments[index:]); len(listMethods(mux, candidate)) > 0 {
			return fmt.Sprintf("; did you mean %.200q?", candidate.Path)
		}
	}
	return ""
}

// serveReadiness answers load balancers. It passes without etcd, because existing sessions
// continue then, and all gateways would fail it at once.
func (g *Gateway) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if stats := g.GetStats(); !stats.Draining && (stats.ReadyCells > 0 || stats.IsRegistered && stats.NodesWithoutDirectory > 0) {
		fmt.Fprintln(writer, "ok")
	} else {
		http.Error(writer, "not ready", http.StatusServiceUnavailable)
	}
}

// describeUnknownRoute returns the refusal of a request that matches no route of
// mux, and sets the Allow header if its path has other methods.
func describeUnknownRoute(mux *http.ServeMux, header http.Header, request *http.Request) *api.Error {
	allowed := listMethods(mux, request.URL)
	if len(allowed) == 0 {
		return api.NewError(wire.CodeNotFound, fmt.Sprintf("the API has no path %.200q%s", request.URL.Path, suggestPath(mux, request.URL)))
	}
	if request.Header.Get("Sec-WebSocket-Key") != "" || strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
		// Codex CLI falls back to HTTP at once on this status, and retries any other.
		err := api.NewError(api.CodeMethodNotAllowed, "WebSockets are not supported; use "+strings.Join(allowed, " or "))
		err.Status = http.StatusUpgradeRequired
		return err
	}
	header.Set("Allow", strings.Join(allowed, ", "))
	return api.NewError(api.CodeMethodNotAllowed, fmt.Sprintf("the path supports %s, not %.16s", header.Get("Allow"), request.Method))
}
