package completion

import (
	"context"
	"fmt"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Format is an API's representation of an ephemeral turn.
type Format interface {
	// NewEncoder returns the encoder of a streamed turn.
	NewEncoder(turn *Turn, plan *Plan) api.Encoder
	// NewResult returns the JSON body of a turn that is not streamed.
	NewResult(turn *Turn, plan *Plan, output Output) any
	// AppendErrorBody is the API's api.ErrorFormat.
	AppendErrorBody(err *api.Error, buffer []byte) []byte
}

// StartEphemeralTurn starts a turn that is not stored. operation holds its input and its options.
func StartEphemeralTurn(service *api.Service, header http.Header, request *api.Request, operation wire.Request, plan *Plan) (*Turn, *api.Error) {
	operation.Lifetime = wire.LifetimeEphemeral
	return startTurn(service, header, request, operation, plan.selectOpener())
}

func (p *Plan) selectOpener() turnOpener {
	if p.IsStreamed {
		return openTurn
	}
	return openUnstreamedTurn
}

// ServeEphemeralTurn answers request with the result of StartEphemeralTurn.
func ServeEphemeralTurn(service *api.Service, writer http.ResponseWriter, request *api.Request, operation wire.Request, plan *Plan, format Format) *api.Error {
	turn, err := StartEphemeralTurn(service, writer.Header(), request, operation, plan)
	if err != nil {
		return err
	}
	return SendEphemeralTurn(writer, request, turn, plan, format)
}

// SendEphemeralTurn answers request with the output of turn.
func SendEphemeralTurn(writer http.ResponseWriter, request *api.Request, turn *Turn, plan *Plan, format Format) *api.Error {
	plan.ReportIgnored(writer.Header())
	if plan.IsStreamed {
		turn.Call.Stream(writer, request, format.NewEncoder(turn, plan), turn.EndStream)
		return nil
	}
	return WriteWhenReady(writer, format.AppendErrorBody, func() (any, *api.Error) {
		result, err := collectResult(request.Context(), turn, plan, format)
		return result, turn.EndRequest(request.Context(), err)
	})
}

func collectResult(ctx context.Context, turn *Turn, plan *Plan, format Format) (any, *api.Error) {
	output, err := turn.CollectOutput(ctx, plan.Stop)
	if err != nil {
		return nil, err
	}
	if output.Reason == wire.FinishCancelled {
		return nil, ErrCancelled
	}
	if plan.RequiresSummary && output.GetSummary() == "" {
		return nil, api.NewError(wire.CodeContextTooLarge, fmt.Sprintf(
			"the model did not complete a summary in %d tokens; shorten the input or raise max_output_tokens", output.OutputTokens))
	}
	return format.NewResult(turn, plan, output), nil
}
