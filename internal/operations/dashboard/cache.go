package dashboard

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/caldera-inference/tandem/internal/operations/overview"
)

const (
	// A snapshot is reused for minCacheTime, or cacheTimePerMember for each member
	// if that is longer, which limits the average to 400 queries a second.
	minCacheTime       = 900 * time.Millisecond
	cacheTimePerMember = 2500 * time.Microsecond
	// After maxResponseDelay a request gets 202 and the collection continues, so that
	// the page can tell a slow collection from a frozen server.
	maxResponseDelay = 500 * time.Millisecond
)

// encodedSnapshot is an immutable result of one collection.
type encodedSnapshot struct {
	plain, compressed []byte
	err               error
	expiresAt         time.Time
}

type snapshotCache struct {
	collector *overview.Collector
	calls     singleflight.Group // serializes getSnapshot
	latest    encodedSnapshot
}

func (c *snapshotCache) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// One viewer's disconnect must not cancel the collection that others wait for.
	ctx := context.WithoutCancel(request.Context())
	writer.Header().Set("Cache-Control", "no-cache")
	select {
	case result := <-c.calls.DoChan("", func() (any, error) { return c.getSnapshot(ctx), nil }):
		result.Val.(encodedSnapshot).ServeHTTP(writer, request)
	case <-time.After(maxResponseDelay):
		writer.WriteHeader(http.StatusAccepted)
	}
}

func (c *snapshotCache) getSnapshot(ctx context.Context) encodedSnapshot {
	if time.Now().Before(c.latest.expiresAt) {
		return c.latest
	}
	snapshot := c.collector.CollectCluster(ctx)
	c.latest = encodeSnapshot(snapshot)
	c.latest.expiresAt = time.Now().Add(max(minCacheTime, time.Duration(len(snapshot.Nodes)+len(snapshot.Gateways))*cacheTimePerMember))
	return c.latest
}

func encodeSnapshot(snapshot *overview.Snapshot) encodedSnapshot {
	var plain, compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	err := errors.Join(json.NewEncoder(io.MultiWriter(&plain, compressor)).Encode(snapshot), compressor.Close())
	return encodedSnapshot{plain: plain.Bytes(), compressed: compressed.Bytes(), err: err}
}

func (s encodedSnapshot) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if s.err != nil {
		http.Error(writer, s.err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Vary", "Accept-Encoding")
	writer.Header().Set("ETag", fmt.Sprintf(`W/"%d"`, s.expiresAt.UnixNano()))
	body := s.plain
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		writer.Header().Set("Content-Encoding", "gzip")
		body = s.compressed
	}
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
}
