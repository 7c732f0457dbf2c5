package api

import (
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// recordRefusal makes err visible to operators. Only a limit or a fault of the cluster is an event.
func recordRefusal(recorder *history.Recorder, requestID string, owner tenant.Tenant, isAuthenticated bool, err *Error) {
	event := history.Event{Cause: string(err.Code), Key: owner.MakeKey("")}
	request := &history.Request{ID: requestID, Time: time.Now(), Key: event.Key, Refusal: event.Cause}
	if !isAuthenticated {
		recorder.Requests.AddUnauthenticated(request)
		return
	}
	recorder.Requests.AddEnded(request)
	switch {
	case err.Status == http.StatusTooManyRequests:
		event.Kind = history.Throttle
	case err.Status == http.StatusServiceUnavailable && err.Code != CodeGatewayDraining:
		event.Kind = history.Refusal
		if err.Resource != "" {
			recorder.Record(history.Event{Kind: history.Shortage, Cause: string(err.Resource), Key: event.Key})
		}
	default:
		return
	}
	recorder.Record(event)
}

// recordStreamError records the error that ends a stream of the session with key, unless a client
// caused it or the member that failed the session records it.
func recordStreamError(recorder *history.Recorder, key string, code wire.Code) {
	event := history.Event{Cause: string(code), Key: key}
	switch code {
	case wire.CodeSessionUnavailable, wire.CodeDirectoryUnavailable, wire.CodeStoreUnavailable, CodeGatewayDraining:
		event.Kind = history.Interruption
	case wire.CodeSessionLost, wire.CodeProtectionLost, wire.CodeRestoreFailed:
		if history.GetLossKind(key) == history.Failure {
			return
		}
		event.Kind = history.Failure
	default:
		return
	}
	recorder.Record(event)
}
