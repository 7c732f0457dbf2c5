package openai

import (
	"cmp"
	"context"
	"net/http"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// retrieveOptions holds the options of a GET of a response.
type retrieveOptions struct {
	isStreamed    bool
	startingAfter int64
}

// parseRetrieveOptions reads the query and also the body, in which the official Go
// SDK sends the stream option.
func parseRetrieveOptions(request *api.Request) (retrieveOptions, *api.Error) {
	options := retrieveOptions{startingAfter: fromFirstEvent}
	if len(request.Content) > 0 {
		body := jsonbody.Parse(request.Content)
		options.isStreamed = body.GetField("stream").GetBool()
		cursor := body.GetField("starting_after")
		if !cursor.IsNull() {
			options.startingAfter = cursor.GetInt()
		}
		if body.GetError() != nil {
			return options, body.GetError()
		}
	}
	var err error
	query := request.URL.Query()
	if text := query.Get("stream"); text != "" {
		options.isStreamed, err = strconv.ParseBool(text)
		if err != nil {
			return options, api.NewFieldError("stream", "must be true or false, got %.64q", text)
		}
	}
	if text := query.Get("starting_after"); text != "" {
		options.startingAfter, err = strconv.ParseInt(text, 10, 64)
		if err != nil {
			return options, api.NewFieldError("starting_after", "must be a sequence number in decimal digits, got %.64q", text)
		}
	}
	return options, nil
}

func (h handlers) getResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	options, err := parseRetrieveOptions(request)
	if err != nil {
		return err
	}
	if options.isStreamed {
		return h.replayResponse(writer, request, options.startingAfter)
	}
	return h.writeResponse(writer, request)
}

// writeResponse sends the current state of the response in the path of request.
func (h handlers) writeResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	query := newPathQuery(request, true)
	query.isPoll = true
	stored, call, err := h.openResponse(request.Context(), query)
	if err != nil {
		return err
	}
	writer.Header().Set(api.SessionIDHeader, stored.turn.SessionID)
	if call.Reply.Turn.DoneID == 0 {
		call.Close()
		api.WriteJSON(writer, stored.formatRunning())
		return nil
	}
	output, err := completion.CollectOutput(request.Context(), call, stored.metadata.Options.Stop)
	if err != nil && (err.Code == wire.CodeRestoreFailed || err.Code == wire.CodeInvalidRequest) {
		failed := stored.formatFailed(output, err)
		failed.Usage = nil // Only a done event states it.
		api.WriteJSON(writer, failed)
		return nil
	}
	if err != nil {
		return err
	}
	api.WriteJSON(writer, stored.formatFinished(output))
	return nil
}

func (h handlers) replayResponse(writer http.ResponseWriter, request *api.Request, startingAfter int64) *api.Error {
	stored, call, err := h.openResponse(request.Context(), newPathQuery(request, true))
	if err != nil {
		return err
	}
	encoder := &resumedEncoder{responseEncoder: newResponseEncoder(stored.savedResponse, call.Reply.Turn.InputTokens, startingAfter)}
	if err := encoder.seekCursor(request.Context(), call); err != nil {
		call.Close()
		return err
	}
	call.Stream(writer, request, encoder, nil)
	return nil
}

// resumedEncoder is a responseEncoder that has had the events through lastID before its stream starts.
type resumedEncoder struct {
	*responseEncoder
	lastID uint64
	// output is the part of those events that follows startingAfter.
	output []byte
}

// seekCursor reads the events up to startingAfter, which it refuses if the response has fewer so far.
// Sequence numbers depend on all earlier text.
func (e *resumedEncoder) seekCursor(ctx context.Context, call *api.Call) *api.Error {
	e.output = e.responseEncoder.AppendBegin(nil)
	lastEventID := call.Reply.Status.LastEventID
	if e.sequenceNumber < e.startingAfter && lastEventID > call.Reply.Turn.After {
		var refusal *api.Error
		chargedSize := 0 // The stream takes the charge over.
		err := call.ReadUntil(ctx, func(id uint64, entry *wire.Entry) bool {
			e.output, e.lastID = e.responseEncoder.AppendEvent(e.output, id, entry), id
			if size := e.GetRetainedSize(); size-chargedSize >= api.OutputChargeStep {
				refusal, chargedSize = api.ChargeOutput(ctx, size-chargedSize), size
			}
			return refusal != nil || id == lastEventID || e.sequenceNumber >= e.startingAfter
		})
		if err = cmp.Or(err, refusal); err != nil {
			return err
		}
	}
	if e.startingAfter > e.sequenceNumber {
		return api.NewFieldError("starting_after", "%d is past the last event, whose sequence number is %d", e.startingAfter, e.sequenceNumber)
	}
	return nil
}

func (e *resumedEncoder) AppendBegin(buffer []byte) []byte {
	buffer, e.output = append(buffer, e.output...), nil
	return buffer
}

func (e *resumedEncoder) AppendEvent(buffer []byte, id uint64, entry *wire.Entry) []byte {
	if id == e.lastID {
		return buffer
	}
	return e.responseEncoder.AppendEvent(buffer, id, entry)
}

func (h handlers) cancelResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	stored, err := h.findResponse(request.Context(), newPathQuery(request, false))
	if err != nil {
		return err
	}
	if _, err := h.service.Call(request.Context(), request.Tenant, stored.turn.NewOperation(wire.OperationCancel)); err != nil {
		return err
	}
	return h.writeResponse(writer, request)
}

// deleteResponse erases one turn, even a lost one, whose input the store still has. An erasure must read the
// session, so one that is damaged is deleted with all its turns.
func (h handlers) deleteResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	query, kind := newPathQuery(request, false), wire.OperationErase
	stored, err := h.findResponse(request.Context(), query)
	if err == nil || err.Status == http.StatusGone {
		err = h.leaveConversation(request, query.id, stored)
	}
	if err != nil && err.Code == wire.CodeStoreCorrupt {
		kind = wire.OperationDelete
	} else if err != nil {
		return err
	}
	// The response existed. An erasure that is repeated after a failover may find that its
	// first attempt has already ended the session.
	operation, _ := query.newOperation(kind) // findResponse has checked the ID.
	_, err = h.service.Call(request.Context(), request.Tenant, operation)
	if err != nil && err.Code != wire.CodeNotFound {
		return query.translateError(err)
	}
	api.WriteJSON(writer, map[string]any{"id": query.id, "object": "response", "deleted": true})
	return nil
}
