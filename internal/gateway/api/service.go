// Package api is the layer that the gateway's HTTP APIs share: authentication,
// request bodies, errors, quotas, and calls on sessions.
//
// An API registers handlers made by Service.NewHandler. A handler translates its
// request to a wire.Request and passes it to Service.Call (status, cancel,
// delete) or Service.Open (create, turn, read). It then consumes the opened Call
// with Call.Stream or Call.Collect, or releases it with Call.Close.
package api

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/caldera-inference/tandem/internal/gateway/cellpool"
	"github.com/caldera-inference/tandem/internal/gateway/httpstream"
	"github.com/caldera-inference/tandem/internal/gateway/imagefile"
	"github.com/caldera-inference/tandem/internal/gateway/queue"
	"github.com/caldera-inference/tandem/internal/gateway/storesweep"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/retention"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// SessionIDHeader is the response header that names the session of a call.
const SessionIDHeader = "Tandem-Session-Id"

// ProtectionHeader is the response header that announces wire.ProtectionLog.
const ProtectionHeader = "Tandem-Protection"

// Config holds a Service's dependencies.
type Config struct {
	Cells   *cellpool.Pool
	Queue   *queue.Runner
	Streams *httpstream.Server
	// Store, Usage and StoredUsage are nil without a store.
	Usage       *usage.Recorder
	Store       objectstore.Bucket
	StoredUsage *storesweep.Usage
	// IdleTimeout is the gateway's flag, which the headers of documents record.
	IdleTimeout time.Duration
	Retention   *retention.Tracker
	// ListPendingSessions returns the keys of the sessions whose results the document of owner with value awaits. The
	// document does not expire before they do.
	ListPendingSessions func(owner tenant.Tenant, value []byte) []string
	// History may be nil.
	History *history.Recorder
	// Keys is nil on a gateway without API keys.
	Keys       *tenant.KeyFile
	Ledger     *tenant.Ledger
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Protection is that of the tenants that have none.
	Protection wire.Protection
	ImageHosts imagefile.Hosts
}

// Service performs the requests of HTTP handlers. It is safe for concurrent use.
type Service struct {
	config Config
	shares *shareTable
	// bytesPerToken maps each served model to the block memory of one token.
	bytesPerToken atomic.Pointer[map[string]int64]
	models        atomic.Pointer[map[string]Model]
	// refusalTime, if not nil, is the earliest arrival of a request that Open refuses.
	refusalTime atomic.Pointer[time.Time]

	refusals, streamErrors *prometheus.CounterVec
	tokens                 tokenMetrics
	waits                  queueMetrics
	detached               turnQueue

	// serving ends at AbortOpenCalls.
	serving     context.Context
	stopServing context.CancelFunc
}

// NewService returns a Service that knows no models yet.
func NewService(config Config) *Service {
	config.History = cmp.Or(config.History, &history.Recorder{})
	factory := promauto.With(config.Registerer)
	service := &Service{
		config: config,
		shares: newShareTable(),
		tokens: newTokenMetrics(factory),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_gateway_refusals_total", Help: "Requests refused before any event, by error code.",
		}, []string{"code"}),
		streamErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tandem_gateway_stream_errors_total", Help: "Streams ended by an error event, by error code.",
		}, []string{"code"}),
	}
	// A series that appears with the value 1 has no increase to alert on.
	for code := range codeProperties {
		service.refusals.WithLabelValues(string(code))
		service.streamErrors.WithLabelValues(string(code))
	}
	service.waits = newQueueMetrics(factory, service)
	service.serving, service.stopServing = context.WithCancel(context.Background())
	service.SetMembers(nil)
	return service
}

// SetMembers derives the served models from the whole membership.
func (s *Service) SetMembers(members []*wire.Member) {
	bytesPerToken := map[string]int64{}
	for _, member := range members {
		for _, model := range member.Models {
			bytesPerToken[model] = max(bytesPerToken[model], int64(member.BytesPerToken))
		}
	}
	s.bytesPerToken.Store(&bytesPerToken)
	s.models.Store(collectModels(members))
}

// Call performs an operation without events on a session of owner.
// operation.Key must come from owner.MakeKey. The reply is never nil; with an
// Error, its Record tells whether the session has failed.
func (s *Service) Call(ctx context.Context, owner tenant.Tenant, operation wire.Request) (*wire.Reply, *Error) {
	if slot := &getRequest(ctx).slot; slot.release() {
		defer slot.acquire(context.WithoutCancel(ctx))
	}
	if owner.HasQuota() {
		switch operation.Operation {
		case wire.OperationCancel, wire.OperationErase:
			return s.endTurnAndRefund(ctx, operation)
		case wire.OperationDelete:
			return s.deleteAndRefund(ctx, operation)
		case wire.OperationStatus:
			reply, err := s.callRouter(ctx, operation)
			if err == nil && reply.Turn.DoneID != 0 {
				s.refundFinishedTurn(reply)
			}
			return reply, err
		}
	}
	return s.callRouter(ctx, operation)
}

func (s *Service) callRouter(ctx context.Context, operation wire.Request) (*wire.Reply, *Error) {
	return s.newCall(operation).start(ctx, operation)
}

// refundFinishedTurn frees the quota of the finished turn that reply describes, so that its client
// can start the next one before a poll has seen that end.
func (s *Service) refundFinishedTurn(reply *wire.Reply) {
	s.config.Ledger.FinishTurn(reply.Key, reply.Turn.After, reply.Turn.DoneID-1)
}

// Open starts a create, turn or read operation on a session of owner, within
// owner's quotas, and waits for the reply. operation.Key must come from
// owner.MakeKey. ctx limits only this wait. A turn for which no node has capacity waits in the queue, as long
// as the client of ctx stays.
func (s *Service) Open(ctx context.Context, owner tenant.Tenant, operation wire.Request) (*Call, *Error) {
	request := getRequest(ctx)
	if operation.Operation == wire.OperationCreate {
		operation.Signature = prefix.ComputeSignature(&operation)
		operation.Messages, operation.Tools = nil, nil // The router retains operation.
	}
	request.slot.release()
	if operation.Operation == wire.OperationRead {
		return s.openCall(ctx, owner, operation, tokenMeter{})
	}
	operation.IsLogOnly = cmp.Or(owner.Protection, s.config.Protection) == wire.ProtectionLog
	operation.Tier = s.LimitTier(owner, operation.Tier)
	endAdmission := request.startAdmission(&operation)
	call, err := s.openCall(ctx, owner, operation, tokenMeter{arrivalTime: request.arrivalTime})
	endAdmission(call, err)
	return call, err
}

func (s *Service) openCall(ctx context.Context, owner tenant.Tenant, operation wire.Request, meter tokenMeter) (*Call, *Error) {
	if refusalTime := s.refusalTime.Load(); refusalTime != nil && !getRequest(ctx).arrivalTime.Before(*refusalTime) {
		return nil, NewError(CodeGatewayDraining, "")
	}
	if len(operation.Input) > wire.MaxInputSize || (operation.MaxTokens > maxContextTokens && !operation.AllowsLargeTokenLimit()) {
		return nil, NewError(wire.CodeContextTooLarge, fmt.Sprintf(
			"the maximum context length is %d tokens or less, but the request has %d bytes of input and max_tokens %d",
			maxContextTokens, len(operation.Input), operation.MaxTokens))
	}
	if err := s.checkNodeFeatures(&operation); err != nil {
		return nil, err
	}
	call := s.newCall(operation)
	call.meter = meter
	call.requestID = getRequest(ctx).ID
	if err := call.admitOperation(ctx, owner, &operation); err != nil {
		call.releaseQuota()
		return nil, err
	}
	if _, err := call.start(ctx, operation); err != nil {
		return nil, err
	}
	if addsStoredTurn(&operation) {
		s.config.StoredUsage.AddEstimate(owner, estimateLogBytes(&operation))
	}
	if operation.Lifetime == wire.LifetimeBackground && call.Reply.Turn.NeedsConfirmation {
		if err := call.commitClaim(ctx, owner, &operation); err != nil {
			return nil, err
		}
	}
	return call, nil
}

// RefuseStreamsAfter makes Open refuse the requests that arrive after delay with gateway_draining.
// It replaces the effect of an earlier call.
func (s *Service) RefuseStreamsAfter(delay time.Duration) {
	s.refusalTime.Store(new(time.Now().Add(delay)))
}

// AbortOpenCalls ends all current and later calls of Open with gateway_draining.
// Service.Call keeps working, so that handlers can still free their sessions.
func (s *Service) AbortOpenCalls() { s.stopServing() }
