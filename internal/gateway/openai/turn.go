package openai

import (
	"context"
	"crypto/rand"
	"net/http"
	"strconv"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// paddingInterval is the silence after which a request that is not streamed gets
// its status line or another space. It is below the 60 s of nginx and the 300 s of
// Node's fetch, and long enough for most failures to get an error status.
const paddingInterval = 20 * time.Second

// turnID names one turn of a tenant's session.
type turnID struct {
	owner     tenant.Tenant
	sessionID string
	// after is the ID of the event before the turn's first.
	after uint64
}

// newFirstTurnID names the first turn of a new session.
func newFirstTurnID(owner tenant.Tenant) turnID { return turnID{owner: owner, sessionID: rand.Text()} }

func (t turnID) newOperation(kind wire.Operation) wire.Request {
	return wire.Request{Operation: kind, Key: t.owner.MakeKey(t.sessionID), After: t.after, HasAfter: true}
}

// startTurn creates the session of turn, or appends turn to it.
func (h handlers) startTurn(writer http.ResponseWriter, request *api.Request, turn turnID, options turnOptions, input, metadata []byte) (*api.Call, *api.Error) {
	operation := turn.newOperation(wire.OperationTurn)
	if turn.after == 0 {
		operation.Operation, operation.KeyIsNew = wire.OperationCreate, true
		operation.Model, operation.Seed = options.model, options.seed
	}
	operation.Input, operation.Metadata = input, metadata
	operation.MaxTokens, operation.Stop, operation.Lifetime = options.maxTokens, options.stop, options.lifetime
	// A disconnect must not end this wait: only an accepted turn can be cancelled.
	call, err := h.service.Open(context.WithoutCancel(request.Context()), turn.owner, operation)
	if err != nil {
		return nil, err
	}
	request.ReleaseContent()
	writer.Header().Set(api.SessionIDHeader, turn.sessionID)
	options.reportIgnored(writer.Header())
	return call, nil
}

// endTurn cancels turn or deletes its session, after its client has left. If that
// fails, the owner does the same after its abandon timeout.
func (h handlers) endTurn(turn turnID, kind wire.Operation) {
	_, _ = h.service.Call(context.Background(), turn.owner, turn.newOperation(kind))
}

// turnOutput is the result of a finished turn.
type turnOutput struct {
	text []byte
	done wire.Done
}

func collectOutput(ctx context.Context, call *api.Call, stop []string) (turnOutput, *api.Error) {
	var output turnOutput
	filter := newStopFilter(stop)
	err := call.Collect(ctx, func(_ uint64, entry *wire.Entry) {
		output.text, output.done = append(output.text, filter.releaseText(entry)...), entry.Done
	})
	return output, err
}

// writeWhenReady sends the result of produce as JSON, or returns its error.
//
// If produce is slow, the status 200 and leading spaces keep proxies and clients
// from timing out. A later error has no status to use, and SDKs return any valid
// JSON as a result. It is therefore sent without its last brace, in a body that is
// not terminated.
func writeWhenReady(writer http.ResponseWriter, produce func() (any, *api.Error)) *api.Error {
	var result any
	produced := make(chan *api.Error)
	go func() {
		var err *api.Error
		result, err = produce()
		produced <- err
	}()
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	for isPadded := false; ; isPadded = true {
		select {
		case <-time.After(paddingInterval):
			header.Set("X-Accel-Buffering", "no")
			writeAndFlush(writer, []byte(" "))
		case err := <-produced:
			if err == nil {
				body := append(appendJSON(nil, result), '\n')
				// With the length, the client does not wait for the handler's cleanup.
				header.Set("Content-Length", strconv.Itoa(len(body)))
				writeAndFlush(writer, body)
			} else if isPadded {
				body := appendErrorBody(err, nil)
				writeAndFlush(writer, body[:len(body)-1])
				panic(http.ErrAbortHandler)
			}
			return err
		}
	}
}

// writeAndFlush ignores errors: a disconnect also ends the request's context.
func writeAndFlush(writer http.ResponseWriter, data []byte) {
	_, _ = writer.Write(data)
	_ = http.NewResponseController(writer).Flush()
}
