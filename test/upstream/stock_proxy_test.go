package upstream

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
)

// A request's top_k is 1 + the index of its case in faultCases. It does not change the scripted output.
var topKPattern = regexp.MustCompile(`"top_k":(\d+)`)

// pause identifies a stream that a proxy has paused.
type pause struct{ nodeIndex, caseIndex int }

// trap pauses streams at their case's word.
type trap struct {
	pauses chan pause
	// released is closed after the fault. The streams of victimIndex then break, or stay silent.
	released    chan struct{}
	victimIndex int
	isCrash     bool
}

// proxy connects a node to its server, so that a fault hits each stream at an exact word.
type proxy struct {
	server
	url       string
	nodeIndex int
	trap      *atomic.Pointer[trap]
}

func startProxy(t *testing.T, p *proxy) server {
	listener := httptest.NewServer(p)
	t.Cleanup(listener.Close)
	p.url = listener.URL
	return p
}

func (p *proxy) getURL() string { return p.url }

func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	abortOnError := func(err error) {
		if err != nil {
			panic(http.ErrAbortHandler)
		}
	}
	body, err := io.ReadAll(request.Body)
	abortOnError(err)
	forwarded, err := http.NewRequestWithContext(request.Context(), request.Method, p.server.getURL()+request.URL.Path, bytes.NewReader(body))
	abortOnError(err)
	forwarded.Header, forwarded.Close = request.Header, true
	response, err := http.DefaultTransport.RoundTrip(forwarded)
	abortOnError(err)
	defer response.Body.Close()
	writer.WriteHeader(response.StatusCode)

	trap, caseIndex := p.trap.Load(), -1
	if match := topKPattern.FindSubmatch(body); match != nil && trap != nil {
		topK, _ := strconv.Atoi(string(match[1]))
		caseIndex = topK - 1
	}
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadBytes('\n')
		if caseIndex >= 0 && bytes.Contains(line, []byte(faultCases[caseIndex].word)) {
			abortOnError(p.pauseStream(request.Context(), trap, caseIndex))
			caseIndex = -1
		}
		_, _ = writer.Write(line) // Flush returns the error.
		abortOnError(http.NewResponseController(writer).Flush())
		if err == io.EOF {
			return
		}
		abortOnError(err)
	}
}

func (p *proxy) pauseStream(ctx context.Context, trap *trap, caseIndex int) error {
	select {
	case trap.pauses <- pause{p.nodeIndex, caseIndex}:
	case <-trap.released:
		return nil
	}
	<-trap.released
	switch {
	case p.nodeIndex != trap.victimIndex:
		return nil
	case !trap.isCrash:
		<-ctx.Done()
	}
	return io.ErrUnexpectedEOF
}
