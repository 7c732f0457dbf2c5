package completion

import (
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ErrCancelled ends an ephemeral turn that was cancelled through the session API.
// Each finish reason of the other APIs would make its output look complete.
var ErrCancelled = &api.Error{Code: "cancelled", Message: "the completion was cancelled", Status: http.StatusGone}

// TranslateErrors gives the refusals of handle the statuses on which OpenAI's and
// Anthropic's clients act.
func TranslateErrors(handle api.HandlerFunc) api.HandlerFunc {
	return func(writer http.ResponseWriter, request *api.Request) *api.Error {
		err := handle(writer, request)
		switch {
		case err == nil:
		case err.Code == wire.CodeModelNotFound:
			err.Status, err.Param = http.StatusNotFound, "model"
		case err.Code == wire.CodeContextTooLarge:
			err.Status = http.StatusBadRequest
		case err.Code == wire.CodeConflict || err.RetryAfter > 0:
			// The SDKs retry 409 by default, and may ignore a long Retry-After.
			writer.Header().Set("X-Should-Retry", "false")
		}
		return err
	}
}
