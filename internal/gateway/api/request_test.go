package api

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

var busyKey, otherKey = tenant.GenerateKey(), tenant.GenerateKey()

// testServer serves the tenants of busyKey and otherKey with one handler.
type testServer struct {
	t       *testing.T
	service *Service
	handler http.Handler
}

func newTestServer(t *testing.T, handle HandlerFunc) testServer {
	logger := slog.New(slog.DiscardHandler)
	path := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(path, []byte(busyKey+" busy\n"+otherKey+" other\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	keys, err := tenant.LoadKeyFile(path, logger)
	if err != nil {
		t.Fatal(err)
	}
	service := NewService(Config{Logger: logger, Keys: keys})
	return testServer{t, service, service.NewHandler(handle, (*Error).AppendJSON)}
}

func echoContent(writer http.ResponseWriter, request *Request) *Error {
	_, _ = writer.Write(request.Content)
	return nil
}

func newPost(apiKey string, parts ...io.Reader) *http.Request {
	// MultiReader hides the length, as chunked encoding does.
	request := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(parts...))
	request.Header.Set("X-Api-Key", apiKey)
	return request
}

func newBody(size int) io.Reader { return bytes.NewReader(make([]byte, size)) }

func (s testServer) expectResponse(request *http.Request, expectedStatus int, expectedText string) {
	s.t.Helper()
	recorder := httptest.NewRecorder()
	s.handler.ServeHTTP(recorder, request)
	if recorder.Code != expectedStatus || !strings.Contains(recorder.Body.String(), expectedText) {
		s.t.Errorf("response is %d %.300s, expected %d with %q", recorder.Code, recorder.Body, expectedStatus, expectedText)
	}
}

func TestBodyLimits(t *testing.T) {
	server := newTestServer(t, echoContent)
	server.expectResponse(newPost(busyKey, newBody(MaxBodySize)), 200, "")
	server.expectResponse(newPost(busyKey, newBody(MaxBodySize+1)), 413, "26214400 bytes")
	server.expectResponse(newPost(busyKey, newBody(1<<20), iotest.ErrReader(os.ErrDeadlineExceeded)), 408, "")
	if free := server.service.shares.bodyMemory.free; free != bodyMemorySize {
		t.Errorf("finished requests still hold %d bytes", bodyMemorySize-free)
	}
}

func TestCompressedBodies(t *testing.T) {
	server := newTestServer(t, echoContent)
	expectResponse := func(encoding string, body []byte, status int, text string) {
		t.Helper()
		request := newPost(busyKey, bytes.NewReader(body))
		request.Header.Set("Content-Encoding", encoding)
		server.expectResponse(request, status, text)
	}
	const text = `{"prompt": "Name a river."}`
	for encoding, newWriter := range map[string]func(io.Writer) io.WriteCloser{
		"GZip":    func(output io.Writer) io.WriteCloser { return gzip.NewWriter(output) },
		"deflate": func(output io.Writer) io.WriteCloser { return zlib.NewWriter(output) },
		"br":      func(output io.Writer) io.WriteCloser { return brotli.NewWriterLevel(output, 1) },
		"zstd": func(output io.Writer) io.WriteCloser {
			writer, _ := zstd.NewWriter(output) // Only options can fail.
			return writer
		},
	} {
		compressBytes := func(content []byte) []byte {
			var output bytes.Buffer
			writer := newWriter(&output)
			_, _ = writer.Write(content)
			writer.Close()
			return output.Bytes()
		}
		expectResponse(encoding, compressBytes([]byte(text)), 200, text)
		expectResponse(encoding, compressBytes([]byte(text))[:12], 400, "Content-Encoding "+encoding)
		expectResponse(encoding, compressBytes(make([]byte, MaxBodySize+1)), 413, "")
	}
	expectResponse("identity", []byte(text), 200, text)
	expectResponse("none", []byte(text), 200, text)
	expectResponse("lzma", []byte(text), 415, "lzma")
}

// blockingConn is a client that neither sends nor reads until it is closed.
type blockingConn struct {
	*httptest.ResponseRecorder
	closed <-chan struct{}
}

func (c blockingConn) Read([]byte) (int, error) {
	<-c.closed
	return 0, io.ErrUnexpectedEOF
}

func (c blockingConn) Write(data []byte) (int, error) { return c.Read(data) }

func TestStalledUploadsDoNotAffectOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t, echoContent)
		for _, size := range []int{16 << 20, 1 << 20, 64 << 10} {
			for range 20 {
				go server.handler.ServeHTTP(httptest.NewRecorder(), newPost(busyKey, newBody(size), blockingConn{closed: t.Context().Done()}))
				synctest.Wait()
			}
		}
		server.expectResponse(newPost(busyKey, newBody(1<<20)), 503, "its share")
		server.expectResponse(newPost(busyKey, newBody(unchargedBodySize)), 200, "")
		server.expectResponse(newPost(otherKey, newBody(MaxBodySize)), 200, "")
	})
}

func TestBusyHandlersDoNotDelayOtherTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCount atomic.Int32
		server := newTestServer(t, func(_ http.ResponseWriter, request *Request) *Error {
			if request.Tenant.Name == "busy" {
				runningCount.Add(1)
				<-t.Context().Done()
			}
			return nil
		})
		for range 200 {
			go server.handler.ServeHTTP(httptest.NewRecorder(), newPost(busyKey, newBody(1)))
		}
		synctest.Wait()
		if count := runningCount.Load(); count > maxTenantProcessors {
			t.Errorf("%d handlers of one tenant run at once, expected at most %d", count, maxTenantProcessors)
		}
		server.expectResponse(newPost(otherKey, newBody(1)), 200, "")
	})
}

func TestUnreadResponsesHoldOnlyTheirTenantsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t, echoContent)
		server.service.shares.connections.free = 80
		for range 70 {
			server.expectResponse(newPost(busyKey), 200, "")
			go server.handler.ServeHTTP(blockingConn{httptest.NewRecorder(), t.Context().Done()}, newPost(busyKey))
			synctest.Wait()
		}
		server.expectResponse(newPost(busyKey), 503, "file descriptors")
		server.expectResponse(newPost(otherKey), 200, "")
	})
}

func TestReaderLimitsWithoutQuotas(t *testing.T) {
	share := newShareTable().getShare("")
	addReaders := func(key string) (count int) {
		for share.addReader(tenant.Tenant{}, key) == nil {
			count++
		}
		return count
	}
	share.connections.pool.free = 1 << 20
	counts := []int{addReaders("/a"), addReaders("/b")}
	share.removeReader("/a")
	counts = append(counts, addReaders("/b"))
	if fmt.Sprint(counts) != "[1004 4 1]" {
		t.Errorf("admitted reader counts are %v, expected [1004 4 1]", counts)
	}
}

func TestRefusalReachesClientThatWritesFirst(t *testing.T) {
	server := httptest.NewServer(newTestServer(t, echoContent).handler)
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	request := newPost(busyKey, newBody(MaxBodySize+1))
	request.ContentLength = MaxBodySize + 1
	if err := request.Write(connection); err != nil {
		t.Fatal(err)
	}
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	if !strings.HasPrefix(statusLine, "HTTP/1.1 413") {
		t.Errorf("status line is %q with error %v, expected 413", statusLine, err)
	}
}
