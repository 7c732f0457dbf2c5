package openai

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/openai/prompt"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	previousIDField = "previous_response_id"
	// maxReferenceCount limits the reads of other sessions that one request causes.
	maxReferenceCount = 1024
)

// responseRequest is a request to create a response.
type responseRequest struct {
	options turnOptions
	saved   savedFields
	input   conversation
	// turn is the turn to start, and previous the preamble of the turn before it.
	turn     turnID
	previous preamble
}

// parseResponseRequest returns a request for the first turn of a new session.
func parseResponseRequest(owner tenant.Tenant, content []byte) (*responseRequest, *api.Error) {
	body, err := decodeBody(content)
	if err != nil {
		return nil, err
	}
	previousID := body.takeField(previousIDField).getString()
	if previousID == "" {
		body.getField("model").requireValue()
		body.getField("input").requireValue()
	}
	options := takeTurnOptions(body, "max_output_tokens")
	store, parallelToolCalls := body.takeField("store"), body.takeField("parallel_tool_calls")
	r := &responseRequest{options: options, turn: newFirstTurnID(owner), previous: emptyPreamble, saved: savedFields{
		CreatedAt:          time.Now().Unix(),
		Model:              options.model,
		Background:         body.takeField("background").getBool(),
		Store:              store.isNull() || store.getBool(),
		Instructions:       makeNullable(body.takeField("instructions").getString()),
		MaxOutputTokens:    options.maxTokens,
		Metadata:           map[string]string{},
		ParallelToolCalls:  parallelToolCalls.isNull() || parallelToolCalls.getBool(),
		PreviousResponseID: makeNullable(previousID),
		ToolChoice:         options.toolChoice,
		Tools:              parseTools(body.takeField("tools")),
		Seed:               options.seed,
		Stop:               options.stop,
	}}
	metadata := body.takeField("metadata")
	for key := range metadata.getObject() {
		r.saved.Metadata[key] = metadata.getField(key).getString()
	}
	switch {
	case !r.saved.Store && (r.saved.Background || previousID != ""):
		store.recordRefusal("must be true with background or previous_response_id")
	case !r.saved.Store:
		r.options.lifetime = wire.LifetimeEphemeral
	case r.saved.Background:
		r.options.lifetime = wire.LifetimeBackground
	}
	input := body.takeField("input")
	if text, isString := input.content.(string); isString {
		r.input.addSegment(prompt.RoleUser, text)
	} else {
		for item := range input.listElements("a string or an array of items") {
			r.input.addInputItem(item)
		}
	}
	refuseRemainingOptions(body)
	return r, body.getError()
}

func (h handlers) createResponse(writer http.ResponseWriter, request *api.Request) *api.Error {
	r, err := parseResponseRequest(request.Tenant, request.Content)
	if err != nil {
		return err
	}
	call, err := h.startResponse(writer, request, r)
	if err != nil {
		return err
	}
	turn := r.turn // The closures below must not retain the input.
	// A repeated request gets the turn, and so the saved fields, of the original.
	saved, err := decodeSavedFields(turn, call.Reply)
	if err == nil {
		err = h.refuseCancelledRepetition(request.Context(), turn, call.Reply.Turn.DoneID)
	}
	if err != nil {
		call.Close()
		return err
	}
	endRequest := func(isDisconnected bool) {
		if !saved.Store {
			h.endTurn(turn, wire.OperationDelete)
		} else if isDisconnected && !saved.Background {
			h.endTurn(turn, wire.OperationCancel)
		}
	}
	switch {
	case r.options.stream:
		call.Stream(writer, request, newResponseEncoder(turn, saved, fromFirstEvent), func(outcome api.Outcome) {
			endRequest(outcome == api.OutcomeDisconnected)
		})
		return nil
	case saved.Background:
		call.Close()
		api.WriteJSON(writer, newRunningResponse(turn, saved))
		return nil
	}
	defer func() { endRequest(request.Context().Err() != nil) }()
	return writeWhenReady(writer, func() (any, *api.Error) {
		output, err := collectOutput(request.Context(), call, saved.Stop)
		return newFinishedResponse(turn, saved, output), err
	})
}

// startResponse resolves the IDs in r and starts its turn.
func (h handlers) startResponse(writer http.ResponseWriter, request *api.Request, r *responseRequest) (*api.Call, *api.Error) {
	if r.saved.PreviousResponseID != nil {
		if err := h.resolvePreviousResponse(request.Context(), r); err != nil {
			return nil, err
		}
	}
	if err := h.resolveReferences(request.Context(), request.Tenant, &r.input); err != nil {
		return nil, err
	}
	metadata := appendJSON(nil, r.saved)
	if len(metadata) > wire.MaxMetadataSize {
		return nil, api.NewError(api.CodeRequestTooLarge, fmt.Sprintf(
			"instructions, tools and metadata take %d bytes, and exceed the limit of %d bytes", len(metadata), wire.MaxMetadataSize))
	}
	call, err := h.startTurn(writer, request, r.turn, r.options, r.input.renderInput(r.previous, r.saved.getPreamble()), metadata)
	if err != nil && err.Code == wire.CodeConflict {
		// The status is 400 because SDKs retry a 409.
		return nil, api.NewFieldError(previousIDField,
			"must be the latest response of its conversation, which cannot branch; %s already follows it", r.turn.formatID(responsePrefix))
	}
	return call, err
}

// resolvePreviousResponse makes r the turn that follows its previous response.
func (h handlers) resolvePreviousResponse(ctx context.Context, r *responseRequest) *api.Error {
	previous, err := h.findResponse(ctx, r.turn.owner, responsePrefix, *r.saved.PreviousResponseID)
	switch {
	case err != nil:
		return attributeError(err, previousIDField)
	case previous.doneID == 0:
		return api.NewFieldError(previousIDField, "is still in progress; wait for its end or cancel it")
	case r.options.model != "" && r.options.model != previous.saved.Model:
		return api.NewFieldError("model", "must be %q, as in the previous response, got %.128q", previous.saved.Model, r.options.model)
	case r.options.hasSeed && r.options.seed != previous.saved.Seed:
		return api.NewFieldError("seed", "must be %d, as in the previous response, or be omitted; got %d", previous.saved.Seed, r.options.seed)
	}
	r.turn, r.previous = previous.turn, previous.saved.getPreamble()
	r.turn.after = previous.doneID
	r.saved.Model, r.saved.Seed = previous.saved.Model, previous.saved.Seed
	return nil
}

// resolveReferences reads the text of each item reference in input.
func (h handlers) resolveReferences(ctx context.Context, owner tenant.Tenant, input *conversation) *api.Error {
	if len(input.references) > maxReferenceCount {
		return api.NewFieldError("input", "must have at most %d item references, got %d", maxReferenceCount, len(input.references))
	}
	textSize := 0
	for _, reference := range input.references {
		stored, err := h.findResponse(ctx, owner, messagePrefix, reference.messageID)
		if err != nil {
			return attributeError(err, reference.path)
		}
		if stored.doneID == 0 {
			return api.NewFieldError(reference.path, "is still in progress")
		}
		output, err := h.readOutput(ctx, stored.turn, stored.saved.Stop)
		if err != nil {
			return attributeError(err, reference.path)
		}
		if textSize += len(output.text); textSize > wire.MaxInputSize {
			return api.NewError(wire.CodeContextTooLarge, fmt.Sprintf("the referenced items exceed the input limit of %d bytes", wire.MaxInputSize))
		}
		input.segments[reference.segmentIndex].Text = string(output.text)
	}
	return nil
}

// refuseCancelledRepetition refuses a retry whose first attempt was cancelled, as
// by a client's timeout. Its SDK would return the truncated text without an error.
// doneID is 0 unless the turn had ended when it was opened.
func (h handlers) refuseCancelledRepetition(ctx context.Context, turn turnID, doneID uint64) *api.Error {
	if doneID == 0 {
		return nil
	}
	lastEvent := turn
	lastEvent.after = doneID - 1
	output, err := h.readOutput(ctx, lastEvent, nil)
	if err == nil && output.done.Reason == wire.FinishCancelled {
		return api.NewFieldError(previousIDField,
			"is already followed by %s, which has this input and was cancelled; continue from that response", turn.formatID(responsePrefix))
	}
	return err
}
