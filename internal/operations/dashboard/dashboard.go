// Package dashboard serves a live view of a cluster. The cluster is queried only
// when a viewer asks, and all viewers share one result. The package has no access
// control: mount it with admin.Server.Handle.
package dashboard

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/overview"
)

const (
	// A snapshot is reused for minCacheTime, or cacheTimePerMember for each member
	// if that is longer, which limits the average to 400 queries a second.
	minCacheTime       = 900 * time.Millisecond
	cacheTimePerMember = 2500 * time.Microsecond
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
func Mount(mux Mux, directory overview.Directory, client overview.AdminClient) {
	mux.Handle("GET /{$}", http.HandlerFunc(serveAsset))
	mux.Handle("GET /static/{name}", http.HandlerFunc(serveAsset))
	mux.Handle("GET /v1/overview", &snapshotCache{collector: overview.NewCollector(directory, client, concurrency)})
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	http.ServeFileFS(writer, request, assets, "static/"+cmp.Or(request.PathValue("name"), "index.html"))
}

// encodedSnapshot is an immutable result of one collection.
type encodedSnapshot struct {
	plain, compressed []byte
	err               error
	expiresAt         time.Time
}

type snapshotCache struct {
	mutex     sync.Mutex // held during a collection, so concurrent requests share it
	collector *overview.Collector
	latest    encodedSnapshot
}

func (c *snapshotCache) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// One viewer's disconnect must not cancel the collection that others wait for.
	snapshot := c.getSnapshot(context.WithoutCancel(request.Context()))
	if snapshot.err != nil {
		http.Error(writer, snapshot.err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-cache")
	writer.Header().Set("Vary", "Accept-Encoding")
	writer.Header().Set("ETag", fmt.Sprintf(`W/"%d"`, snapshot.expiresAt.UnixNano()))
	body := snapshot.plain
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		writer.Header().Set("Content-Encoding", "gzip")
		body = snapshot.compressed
	}
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
}

func (c *snapshotCache) getSnapshot(ctx context.Context) encodedSnapshot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().Before(c.latest.expiresAt) {
		return c.latest
	}
	cacheTime := minCacheTime
	if snapshot, err := c.collector.CollectCluster(ctx); err != nil {
		c.latest = encodedSnapshot{err: err}
	} else {
		c.latest = encodeSnapshot(snapshot)
		cacheTime = max(cacheTime, time.Duration(len(snapshot.Nodes)+len(snapshot.Gateways))*cacheTimePerMember)
	}
	c.latest.expiresAt = time.Now().Add(cacheTime)
	return c.latest
}

func encodeSnapshot(snapshot *overview.Snapshot) encodedSnapshot {
	var plain, compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	err := errors.Join(json.NewEncoder(io.MultiWriter(&plain, compressor)).Encode(snapshot), compressor.Close())
	return encodedSnapshot{plain: plain.Bytes(), compressed: compressed.Bytes(), err: err}
}
