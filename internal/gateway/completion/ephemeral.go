package completion

import (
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

// ServeEphemeralTurn answers request with a turn that is erased when the request
// ends. operation holds its input.
func ServeEphemeralTurn(service *api.Service, writer http.ResponseWriter, request *api.Request, operation wire.Request, options *Options, format Format) *api.Error {
	if err := options.ApplyModel(service.GetModel(options.Model)); err != nil {
		return err
	}
	if err := options.FillOperation(&operation); err != nil {
		return err
	}
	operation.Lifetime = wire.LifetimeEphemeral
	turn, err := StartTurn(service, writer.Header(), request, operation)
	if err != nil {
		return err
	}
	options.ReportIgnored(writer.Header())
	if options.IsStreamed {
		turn.Call.Stream(writer, request, format.NewEncoder(turn, options), func(api.Outcome) {
			EndTurn(service, turn.ID, wire.OperationErase)
		})
		return nil
	}
	defer EndTurn(service, turn.ID, wire.OperationErase)
	return WriteWhenReady(writer, format.AppendErrorBody, func() (any, *api.Error) {
		output, err := CollectOutput(request.Context(), turn.Call, options.Stop)
		if err != nil {
			return nil, err
		}
		if output.Reason == wire.FinishCancelled {
			return nil, ErrCancelled
		}
		return format.NewResult(turn, options, output), nil
	})
}
