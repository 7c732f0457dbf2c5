package openai

import (
	"context"
	"net/http"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// storedResponse is the state of a response, without its output.
type storedResponse struct {
	turn  turnID
	saved *savedFields
	// doneID is the ID of the turn's done event, or 0 while the turn runs.
	doneID uint64
	// isLatest reports that no turn follows.
	isLatest bool
}

// findResponse looks up the response or the message called id. If the session has
// failed, it returns the turn together with the error.
func (h handlers) findResponse(ctx context.Context, owner tenant.Tenant, prefix, id string) (storedResponse, *api.Error) {
	turn, err := parseID(owner, prefix, id)
	if err != nil {
		return storedResponse{}, err
	}
	reply, err := h.service.Call(ctx, owner, turn.newOperation(wire.OperationStatus))
	if err != nil {
		// invalid_request means that turn.after is beyond the session's last event.
		if err.Status == http.StatusNotFound || err.Code == wire.CodeInvalidRequest {
			err = newNotFoundError(id)
		}
		return storedResponse{turn: turn}, err
	}
	saved, err := decodeSavedFields(turn, reply)
	if err != nil || !saved.Store {
		return storedResponse{}, newNotFoundError(id)
	}
	doneID := reply.Turn.DoneID
	return storedResponse{turn, saved, doneID, doneID == 0 || doneID == reply.Status.LastEventID && !reply.Status.Generating}, nil
}

// findRequestedResponse looks up the response in the path of request.
func (h handlers) findRequestedResponse(writer http.ResponseWriter, request *api.Request) (storedResponse, *api.Error) {
	stored, err := h.findResponse(request.Context(), request.Tenant, responsePrefix, request.PathValue("id"))
	if err == nil {
		writer.Header().Set(api.SessionIDHeader, stored.turn.sessionID)
	}
	return stored, err
}

// readOutput returns the events after turn.after, through the next done event.
func (h handlers) readOutput(ctx context.Context, turn turnID, stop []string) (turnOutput, *api.Error) {
	call, err := h.service.Open(ctx, turn.owner, turn.newOperation(wire.OperationRead))
	if err != nil {
		return turnOutput{}, err
	}
	return collectOutput(ctx, call, stop)
}

// retrieveOptions holds the options of a GET of a response.
type retrieveOptions struct {
	Stream        bool  `json:"stream"`
	StartingAfter int64 `json:"starting_after"`
}

// parseRetrieveOptions reads the query and also the body, in which the official Go
// SDK sends the stream option.
func parseRetrieveOptions(request *api.Request) (retrieveOptions, *api.Error) {
	options := retrieveOptions{StartingAfter: fromFirstEvent}
	if len(request.Content) > 0 {
		if err := api.DecodeJSON(request.Content, &options, api.IgnoreUnknownFields); err != nil {
			return options, err
		}
	}
	var err error
	query := request.URL.Query()
	if text := query.Get("stream"); text != "" {
		if options.Stream, err = strconv.ParseBool(text); err != nil {
			return options, api.NewFieldError("stream", "must be true or false, got %.64q", text)
		}
	}
	if text := query.Get("starting_after"); text != "" {
		if options.StartingAfter, err = strconv.ParseInt(text, 10, 64); err != nil {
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
	stored, err := h.findRequestedResponse(writer, request)
	switch {
	case err != nil && err.Status == http.StatusGone && !options.Stream:
		api.WriteJSON(writer, newFailedResponse(stored.turn, err))
	case err != nil:
		return err
	case options.Stream:
		call, err := h.service.Open(request.Context(), request.Tenant, stored.turn.newOperation(wire.OperationRead))
		if err != nil {
			return err
		}
		call.Stream(writer, request, newResponseEncoder(stored.turn, stored.saved, options.StartingAfter), nil)
	case stored.doneID == 0:
		api.WriteJSON(writer, newRunningResponse(stored.turn, stored.saved))
	default:
		return h.writeFinishedResponse(writer, request, stored)
	}
	return nil
}

func (h handlers) writeFinishedResponse(writer http.ResponseWriter, request *api.Request, stored storedResponse) *api.Error {
	output, err := h.readOutput(request.Context(), stored.turn, stored.saved.Stop)
	if err == nil {
		api.WriteJSON(writer, newFinishedResponse(stored.turn, stored.saved, output))
	}
	return err
}

func (h handlers) cancelResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	stored, err := h.findRequestedResponse(writer, request)
	if err != nil {
		return err
	}
	if _, err := h.service.Call(request.Context(), request.Tenant, stored.turn.newOperation(wire.OperationCancel)); err != nil {
		return err
	}
	return h.writeFinishedResponse(writer, request, stored)
}

// deleteResponse deletes the whole session, even a failed one. It refuses a
// response that has a successor, which the client may still need.
func (h handlers) deleteResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	stored, err := h.findRequestedResponse(writer, request)
	if err != nil && err.Status != http.StatusGone {
		return err
	}
	if err == nil && !stored.isLatest {
		return api.NewFieldError("response_id", "is part of a later response's context; deleting the latest response deletes the whole conversation")
	}
	if _, err := h.service.Call(request.Context(), request.Tenant, stored.turn.newOperation(wire.OperationDelete)); err != nil {
		return err
	}
	api.WriteJSON(writer, map[string]any{"id": request.PathValue("id"), "object": "response", "deleted": true})
	return nil
}
