// Package dashboard serves a live view of a cluster. The cluster is queried only
// when a viewer asks, and all viewers share one result. The package has no access
// control: mount it with admin.Server.Handle.
package dashboard

import (
	"cmp"
	"embed"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/caldera-inference/tandem/internal/operations/overview"
)

const (
	// concurrency is low because a gateway delivers tokens meanwhile.
	concurrency = 32

	contentSecurityPolicy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed static
var assets embed.FS

// Mux is implemented by admin.Server and http.ServeMux.
type Mux interface {
	Handle(pattern string, handler http.Handler)
}

// Mount adds the page at /, its assets, and its data at /v1/overview to mux.
func Mount(mux Mux, cells overview.CellSource, client overview.AdminClient) {
	mux.Handle("GET /{$}", http.HandlerFunc(serveAsset))
	mux.Handle("GET /static/{name}", http.HandlerFunc(serveAsset))
	collector := overview.NewCollector(cells, client, concurrency)
	mux.Handle("GET /v1/overview", &snapshotCache{collector: collector})
	mux.Handle("GET /v1/overview/session", newSessionHandler(collector))
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(writer, request, assets, "static/"+cmp.Or(request.PathValue("name"), "index.html"))
}

func newSessionHandler(collector *overview.Collector) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		session, err := collector.CollectSession(request.Context(), request.FormValue("tenant"), request.FormValue("id"))
		switch {
		case errors.Is(err, overview.ErrNotFound):
			http.Error(writer, err.Error(), http.StatusNotFound)
		case errors.Is(err, overview.ErrAmbiguous):
			http.Error(writer, err.Error(), http.StatusConflict)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(session) // Fails only if the viewer has gone.
		}
	}
}
