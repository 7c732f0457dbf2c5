// Package sessionapi implements the HTTP API under /v1/sessions.
package sessionapi

import (
	"crypto/rand"
	"fmt"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// sessionUIDHeader tells a session from the earlier and later ones with its ID.
const sessionUIDHeader = "Tandem-Session-Uid"

func setSessionUID(writer http.ResponseWriter, reply *wire.Reply) {
	if uid := reply.GetSessionUID(); uid != 0 {
		writer.Header().Set(sessionUIDHeader, fmt.Sprintf("%016x", uint64(uid)))
	}
}

// DeleteHook precedes the deletion of the session with sessionID, whose turns another API may still need.
type DeleteHook func(service *api.Service, request *api.Request, sessionID string) *api.Error

type handlers struct {
	service       *api.Service
	prepareDelete DeleteHook
}

// Register adds the routes of the session API to mux.
func Register(mux *http.ServeMux, service *api.Service, prepareDelete DeleteHook) {
	h := handlers{service, prepareDelete}
	for pattern, handle := range map[string]api.HandlerFunc{
		"POST /v1/sessions":             h.createSession,
		"POST /v1/sessions/{id}/turns":  h.startTurn,
		"POST /v1/sessions/{id}/branch": h.branchSession,
		"GET /v1/sessions/{id}/events":  h.readEvents,
		"GET /v1/sessions/{id}":         h.getStatus,
		"POST /v1/sessions/{id}/cancel": h.cancelTurn,
		"DELETE /v1/sessions/{id}":      h.deleteSession,
	} {
		mux.Handle(pattern, service.NewHandler(handle, (*api.Error).AppendJSON))
	}
}

func (h handlers) createSession(writer http.ResponseWriter, request *api.Request) *api.Error {
	operation, options, err := parseCreate(request)
	if err != nil {
		return err
	}
	return h.streamTurn(writer, request, operation, options, h.service.GetModel(options.Model))
}

func (h handlers) startTurn(writer http.ResponseWriter, request *api.Request) *api.Error {
	operation, options, err := parseTurn(request)
	if err != nil {
		return err
	}
	var model api.Model
	if options.DependsOnModel() {
		reply, err := h.service.Call(request.Context(), request.Tenant, operation.NewStatusRequest())
		if err != nil {
			return err
		}
		operation.BoundUID = reply.Record.UID
		model = h.service.GetModel(reply.Status.Model)
	}
	return h.streamTurn(writer, request, operation, options, model)
}

func (h handlers) streamTurn(writer http.ResponseWriter, request *api.Request, operation wire.Request, options *completion.Options, model api.Model) *api.Error {
	if model.IsEndless && options.MaxTokens == 0 {
		return api.NewFieldError("max_tokens", "is required and must be positive, because model %q never ends a turn", model.Name)
	}
	plan, err := options.Validate(nil, model)
	if err != nil {
		return err
	}
	if err := plan.FillOperation(&operation); err != nil {
		return err
	}
	plan.ReportIgnored(writer.Header())
	return h.streamOperation(writer, request, operation)
}

// generateBranchID prefers an ID whose home cell is available.
func (h handlers) generateBranchID(request *api.Request) (id string) {
	const maxDrawCount = 32
	for range maxDrawCount {
		if id = rand.Text(); h.service.AreHomesAvailable(request.Tenant.MakeKey(id)) {
			break
		}
	}
	return id
}

func (h handlers) branchSession(writer http.ResponseWriter, request *api.Request) *api.Error {
	source, key, err := parseBranch(request, h.generateBranchID(request))
	if err != nil {
		return err
	}
	reply, err := h.service.Branch(request.Context(), request.Tenant, source, key)
	if err != nil {
		return err
	}
	_, sessionID := tenant.SplitKey(key)
	writer.Header().Set(api.SessionIDHeader, sessionID)
	setSessionUID(writer, reply)
	api.WriteJSON(writer, newStatus(sessionID, reply, nil))
	return nil
}

func (h handlers) readEvents(writer http.ResponseWriter, request *api.Request) *api.Error {
	operation, err := parseCursorOperation(wire.OperationRead, request)
	if err != nil {
		return err
	}
	operation.IsSessionRead = true
	switch err := h.streamOperation(writer, request, operation); {
	case err == nil:
	case err.Code == wire.CodeNoEvents:
		writer.WriteHeader(http.StatusNoContent)
	case err.Retryable:
		// EventSource reconnects only after a 200 response.
		h.service.CountRefusal(request.Request, err)
		httpstream.SetHeaders(writer.Header())
		_, _ = writer.Write(encoder{}.AppendError(nil, err)) // Fails only if the client has disconnected.
	default:
		return err
	}
	return nil
}

func (h handlers) streamOperation(writer http.ResponseWriter, request *api.Request, operation wire.Request) *api.Error {
	call, err := h.service.Open(request.Context(), request.Tenant, operation)
	if err != nil {
		return err
	}
	setSessionUID(writer, call.Reply)
	if operation.Operation != wire.OperationRead {
		call.ReportTier(writer.Header())
	}
	call.Stream(writer, request, encoder{}, nil)
	return nil
}

func (h handlers) getStatus(writer http.ResponseWriter, request *api.Request) *api.Error {
	operation, _, err := parseSessionOperation(wire.OperationStatus, request)
	if err != nil {
		return err
	}
	reply, err := h.service.Call(request.Context(), request.Tenant, operation)
	setSessionUID(writer, reply)
	if err != nil && err.Status != http.StatusGone {
		return err
	}
	api.WriteJSON(writer, newStatus(request.PathValue("id"), reply, err))
	return nil
}

func (h handlers) cancelTurn(writer http.ResponseWriter, request *api.Request) *api.Error {
	operation, err := parseCursorOperation(wire.OperationCancel, request)
	if err != nil {
		return err
	}
	operation.UnnamedSince = completion.GetUnnamedSince()
	reply, err := h.service.Call(request.Context(), request.Tenant, operation)
	if err != nil {
		return err
	}
	api.WriteJSON(writer, newStatus(request.PathValue("id"), reply, nil))
	return nil
}

func (h handlers) deleteSession(writer http.ResponseWriter, request *api.Request) *api.Error {
	operation, _, err := parseSessionOperation(wire.OperationDelete, request)
	if err != nil {
		return err
	}
	operation.UnnamedSince = completion.GetUnnamedSince()
	if err := h.prepareDelete(h.service, request, request.PathValue("id")); err != nil {
		return err
	}
	if _, err := h.service.Call(request.Context(), request.Tenant, operation); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
