package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// progressInterval is the time between two lines of a drain's progress.
const progressInterval = 500 * time.Millisecond

// DrainProgress is one line of the response to POST /v1/drain?wait=true.
type DrainProgress struct {
	// Remaining describes the work that keeps the member from exiting.
	Remaining string `json:"remaining,omitempty"`
	// Done marks the last line. The drain succeeded unless Error is set.
	Done  bool   `json:"done"`
	Error string `json:"error,omitempty"`
}

// DrainHandler serves POST /v1/drain, which starts a drain and responds with 202.
// With ?wait=true the response continues with a DrainProgress on each line until
// Finish is called, so the caller can tell a completed drain from a crash.
//
// With ?member=ID it responds with 409 unless ID is this member's: a loopback admin
// URL from the directory can reach a different member on the caller's machine.
type DrainHandler struct {
	self              wire.MemberID
	start             func()
	describeRemaining func() string
	finished          chan struct{}
	result            DrainProgress // set before finished is closed
}

// NewDrainHandler returns a handler that calls start, which must be idempotent,
// for every request.
func NewDrainHandler(self wire.MemberID, start func(), describeRemaining func() string) *DrainHandler {
	return &DrainHandler{self: self, start: start, describeRemaining: describeRemaining, finished: make(chan struct{})}
}

// Finish reports the drain's outcome to all waiting callers. Call it once.
func (h *DrainHandler) Finish(err error) {
	h.result.Done = true
	if err != nil {
		h.result.Error = err.Error()
	}
	close(h.finished)
}

func (h *DrainHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if id := request.URL.Query().Get("member"); id != "" && id != fmt.Sprint(h.self) {
		http.Error(writer, "another member listens on this address; run the command on the member's own machine", http.StatusConflict)
		return
	}
	h.start()
	writer.Header().Set("Content-Type", "application/x-ndjson")
	writer.WriteHeader(http.StatusAccepted)
	if request.URL.Query().Get("wait") != "true" {
		return
	}
	encoder, controller := json.NewEncoder(writer), http.NewResponseController(writer)
	for encoder.Encode(DrainProgress{Remaining: h.describeRemaining()}) == nil && controller.Flush() == nil {
		select {
		case <-h.finished:
			_ = encoder.Encode(h.result) // Fails only if the caller has gone.
			return
		case <-request.Context().Done():
			return
		case <-time.After(progressInterval):
		}
	}
}
