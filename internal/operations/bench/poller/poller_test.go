package poller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

func readServerEvents(ctx context.Context, p *Poller, server *httptest.Server, handler Handler) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
	response, err := Send(request, server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		return err
	}
	defer response.Close()
	return p.ReadEvents(ctx, response, handler)
}

func startPoller(t *testing.T) *Poller {
	p, err := New(2, func(time.Time, time.Duration) {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func TestReadEventsDeliversEveryEvent(t *testing.T) {
	const eventCount = 40
	formatData := func(index int) string { return strings.Repeat("x", index*index*index*2) }
	for name, newServer := range map[string]func(http.Handler) *httptest.Server{"plaintext": httptest.NewServer, "TLS": httptest.NewTLSServer} {
		t.Run(name, func(t *testing.T) {
			server := newServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				for index := range eventCount {
					fmt.Fprintf(writer, ": keep-alive\ndata: %s\n\n", formatData(index))
					writer.(http.Flusher).Flush()
					time.Sleep(time.Duration(index%3) * time.Millisecond)
				}
			}))
			defer server.Close()
			p := startPoller(t)
			var group sync.WaitGroup
			for range 8 {
				group.Go(func() {
					count := 0
					err := readServerEvents(t.Context(), p, server, func(event sse.Event, _ time.Time) error {
						if string(event.Data) != formatData(count) {
							return fmt.Errorf("event has %d bytes", len(event.Data))
						}
						count++
						return nil
					})
					if !errors.Is(err, io.EOF) || count != eventCount {
						t.Errorf("error %v after %d events, expected EOF after %d", err, count, eventCount)
					}
				})
			}
			group.Wait()
		})
	}
}

func TestReadEventsEndsWithContext(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, "data: a\n\n")
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := readServerEvents(ctx, startPoller(t), server, func(sse.Event, time.Time) error { cancel(); return nil })
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error is %v, expected context.Canceled", err)
	}
}

func decodeInPieces(body []byte, isChunked bool, pieceSize int) (events []string, err error) {
	decoder := bodyDecoder{isChunked: isChunked, handler: func(event sse.Event, _ time.Time) error {
		events = append(events, fmt.Sprintf("%q", event))
		return nil
	}}
	for piece := range slices.Chunk(bytes.Clone(body), pieceSize) {
		if err = decoder.decode(piece, time.Time{}); err != nil {
			break
		}
	}
	return events, err
}

func FuzzDecodeIgnoresBoundaries(f *testing.F) {
	f.Add([]byte("id: 1\ndata: a\n\n: comment\ndata: b\r\ndata: c\r\n\r\n"), uint8(26), uint8(0))
	f.Add([]byte("FFFFFFFFFFFFFFFFF\r\ndata"), uint8(0), uint8(6))
	f.Fuzz(func(t *testing.T, body []byte, chunkSize, pieceSize uint8) {
		_, _ = decodeInPieces(body, true, int(pieceSize)+1) // Invalid framing must not panic.

		var chunked bytes.Buffer
		writer := httputil.NewChunkedWriter(&chunked)
		for chunk := range slices.Chunk(body, int(chunkSize)+1) {
			_, _ = writer.Write(chunk)
		}
		writer.Close()
		expected, _ := decodeInPieces(body, false, len(body)+1)
		actual, err := decodeInPieces(chunked.Bytes(), true, int(pieceSize)+1)
		if !errors.Is(err, io.EOF) || !slices.Equal(actual, expected) {
			t.Fatalf("decoded %v with error %v, expected %v", actual, err, expected)
		}
	})
}
