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
	NewEncoder(turn *Turn, options *Options) api.Encoder
	// NewResult returns the JSON body of a turn that is not streamed.
	NewResult(turn *Turn, options *Options, output Output) any
	// AppendErrorBody is the API's api.ErrorFormat.
	AppendErrorBody(err *api.Error, buffer []byte) []byte
}

func (o *Options) fillEphemeralOperation(service *api.Service, operation *wire.Request) *api.Error {
	if err := o.ApplyModel(service.GetModel(o.Model)); err != nil {
		return err
	}
	operation.Lifetime = wire.LifetimeEphemeral
	return o.FillOperation(operation)
}

// StartEphemeralTurn starts a turn that is not stored. operation holds its input.
func StartEphemeralTurn(service *api.Service, header http.Header, request *api.Request, operation wire.Request, options *Options) (*Turn, *api.Error) {
	if err := options.fillEphemeralOperation(service, &operation); err != nil {
		return nil, err
	}
	if options.IsStreamed {
		return StartTurn(service, header, request, operation)
	}
	return startTurn(service, header, request, operation, openUnstreamedTurn)
}

// ServeEphemeralTurn answers request with the result of StartEphemeralTurn.
func ServeEphemeralTurn(service *api.Service, writer http.ResponseWriter, request *api.Request, operation wire.Request, options *Options, format Format) *api.Error {
	turn, err := StartEphemeralTurn(service, writer.Header(), request, operation, options)
	if err != nil {
		return err
	}
	return SendEphemeralTurn(writer, request, turn, options, format)
}

// SendEphemeralTurn answers request with the output of turn.
func SendEphemeralTurn(writer http.ResponseWriter, request *api.Request, turn *Turn, options *Options, format Format) *api.Error {
	options.ReportIgnored(writer.Header())
	if options.IsStreamed {
		turn.Call.Stream(writer, request, format.NewEncoder(turn, options), turn.EndStream)
		return nil
	}
	defer func() { turn.EndRequest(request.Context().Err() != nil) }()
	return WriteWhenReady(writer, format.AppendErrorBody, func() (any, *api.Error) {
		return collectResult(request.Context(), turn, options, format)
	})
}

func collectResult(ctx context.Context, turn *Turn, options *Options, format Format) (any, *api.Error) {
	output, err := turn.readOutput(ctx, options.Stop)
	if err != nil {
		return nil, err
	}
	if output.Reason == wire.FinishCancelled {
		return nil, ErrCancelled
	}
	turn.Call.RecordOutput(output.OutputTokens)
	if options.RequiresSummary && output.GetSummary() == "" {
		return nil, api.NewError(wire.CodeContextTooLarge, fmt.Sprintf(
			"the model did not complete a summary in %d tokens; shorten the input or raise max_output_tokens", output.OutputTokens))
	}
	return format.NewResult(turn, options, output), nil
}
