package completion

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// choiceKeyFormat derives the key of a request's later choice. No header can contain it.
const choiceKeyFormat = "%s\nchoice %d"

// In a result, a token and each of its alternatives take a unit of about 16 bytes, and a token with log probabilities logprobUnits.
const (
	logprobUnits   = 6
	maxResultUnits = 28_000_000
)

// ChoiceEncoder is the encoder of one of several choices. It does not end the stream at the done event.
type ChoiceEncoder interface {
	api.Encoder
	api.KeepAliveEncoder
	// GetSummary is complete after the done event.
	GetSummary() Summary
	// AppendStreamEnd appends what follows the last choice's done event.
	AppendStreamEnd(buffer []byte, summaries []Summary) []byte
}

// ChoiceFormat is the Format of an API with Options.ChoiceCount. The last or only one of turns is that
// of the encoder's choice, and the first gives the response its identity.
type ChoiceFormat interface {
	Format
	NewChoiceEncoder(turns []*Turn, plan *Plan) ChoiceEncoder
	NewChoicesResult(turns []*Turn, plan *Plan, outputs []Output) any
}

// choiceSet runs each choice of a request as a turn of a session of its own, which fails over by itself.
//
// The first choice is admitted like any request, and is billed for the input. The others start one after
// another once it has a token, so that they find its blocks and take one entry of the queue.
type choiceSet struct {
	service   *api.Service
	request   *api.Request
	operation wire.Request
	plan      *Plan
	format    ChoiceFormat
	// turns has those that have started.
	turns []*Turn
	// cleanups erase the turns that have ended.
	cleanups sync.WaitGroup
}

// ServeChoices is ServeEphemeralTurn for any Options.ChoiceCount.
func ServeChoices(service *api.Service, writer http.ResponseWriter, request *api.Request, operation wire.Request, plan *Plan, format ChoiceFormat) *api.Error {
	if plan.ChoiceCount <= 1 {
		return ServeEphemeralTurn(service, writer, request, operation, plan, format)
	}
	if err := plan.checkResultSize(service.GetModel(plan.Model)); err != nil {
		return err
	}
	operation.Lifetime = wire.LifetimeEphemeral
	operation.AttachImages() // Otherwise each choice would copy the files.
	s := &choiceSet{service: service, request: request, operation: operation, plan: plan, format: format}
	if err := s.openNextTurn(); err != nil {
		return err
	}
	s.turns[0].reportHeaders(writer.Header())
	plan.ReportIgnored(writer.Header())
	if plan.IsStreamed {
		s.streamChoices(writer)
		return nil
	}
	return WriteWhenReady(writer, format.AppendErrorBody, s.collectChoices)
}

// checkResultSize refuses choices that could exceed api.MaxOutputSize with tokens of an ordinary length.
func (p *Plan) checkResultSize(model api.Model) *api.Error {
	unitsPerToken, factor := uint64(1), ""
	if alternativeCount := p.Parameters.Logprobs; alternativeCount != nil {
		unitsPerToken, factor = logprobUnits+uint64(*alternativeCount), fmt.Sprintf(" * (top_logprobs + %d)", logprobUnits)
	}
	unitCount := uint64(p.ChoiceCount) * min(p.MaxTokens, uint64(model.MaxContextTokens)) * unitsPerToken
	if p.IsStreamed || unitCount <= maxResultUnits {
		return nil
	}
	return api.NewFieldError("n", "* max_tokens%s must be at most %d unless stream is true, got %d", factor, maxResultUnits, unitCount)
}

// openNextTurn gives the choice with index i the seed of the first plus i, as vLLM does.
func (s *choiceSet) openNextTurn() *api.Error {
	operation, key := s.operation, getIdempotencyKey(s.request)
	if index := len(s.turns); index > 0 {
		operation.Seed, operation.HasSeed = s.turns[0].CallIDs.Seed+uint64(index), true
		operation.Trace.IsLaterChoice, operation.NeedsTokens = true, false
		if key != "" {
			key = fmt.Sprintf(choiceKeyFormat, key, index)
		}
	}
	turn, err := s.plan.selectOpener()(s.service, s.request, operation, key)
	if err == nil {
		s.turns = append(s.turns, turn)
	}
	return err
}

// choiceReader consumes the call of one choice.
type choiceReader func(ctx context.Context) *api.Error

// runChoices returns once each choice has been read, or with the first error. client ends when the client has
// left. newReader returns the reader of the last of s.turns.
func (s *choiceSet) runChoices(client context.Context, newReader func() choiceReader) *api.Error {
	group, ctx := errgroup.WithContext(client)
	s.request.SetClient(ctx)
	// ended has the stream of each choice that has ended, which the tenant's other requests must not take.
	ended := make(chan *tenant.Reservation, s.plan.ChoiceCount)
	var reservations []*tenant.Reservation
	startReader := func() {
		turn, read := s.turns[len(s.turns)-1], newReader()
		reservation := turn.Call.ReserveStream()
		reservations = append(reservations, reservation)
		group.Go(func() error {
			err := read(ctx)
			cause := err
			if firstError, isInterrupted := errors.AsType[*api.Error](context.Cause(ctx)); isInterrupted && err != nil {
				cause = firstError
			}
			s.cleanups.Go(func() {
				s.endChoice(client, turn, cause)
				ended <- reservation
			})
			if err != nil {
				return err
			}
			return nil
		})
	}
	group.Go(func() error {
		defer func() {
			s.request.ReleaseContent()
			for _, reservation := range reservations {
				reservation.Release()
			}
		}()
		err := s.turns[0].Call.ReadUntil(ctx, func(uint64, *wire.Entry) bool { return true })
		startReader() // It gets the same event or error again.
		if err != nil {
			return err
		}
		for endedCount := 0; len(s.turns) < s.plan.ChoiceCount; {
			if ctx.Err() != nil {
				return ErrCancelled
			}
			err := s.openNextTurn()
			s.request.UseReservation(nil)
			switch {
			case err == nil:
				startReader()
			case (err.Code == wire.CodeNoCapacity || err.Code == wire.CodeQuotaExceeded) && endedCount < len(s.turns):
				s.request.UseReservation(<-ended) // The end of an earlier choice frees what this one needs.
				endedCount++
			default:
				return err
			}
		}
		return nil
	})
	err, _ := errors.AsType[*api.Error](group.Wait())
	return err
}

// endChoice follows the reader of turn. cause, if it is not nil, is the first error of the request.
func (s *choiceSet) endChoice(client context.Context, turn *Turn, cause *api.Error) {
	if cause == nil && !s.plan.IsStreamed {
		turn.releaseContext()
	} else {
		turn.endTurn(turn.classifyEnding(client.Err() != nil, cause, s.plan.IsStreamed))
	}
}

func (s *choiceSet) collectChoices() (any, *api.Error) {
	client, outputs := s.request.Context(), make([]Output, s.plan.ChoiceCount)
	err := s.runChoices(client, func() choiceReader {
		turn, output := s.turns[len(s.turns)-1], &outputs[len(s.turns)-1]
		return func(ctx context.Context) (err *api.Error) {
			if *output, err = turn.CollectOutput(ctx, s.plan.Stop); err == nil && output.Reason == wire.FinishCancelled {
				return ErrCancelled
			}
			return err
		}
	})
	s.cleanups.Wait()
	outcome := s.turns[0].classifyEnding(client.Err() != nil, err, false)
	for _, turn := range s.turns {
		if turn.stopRenewals != nil {
			s.cleanups.Go(func() { turn.endTurn(outcome) })
		}
	}
	if s.cleanups.Wait(); err != nil {
		return nil, err
	}
	return s.format.NewChoicesResult(s.turns, s.plan, outputs), nil
}

func (s *choiceSet) streamChoices(writer http.ResponseWriter) {
	ends := s.format.NewChoiceEncoder(s.turns, s.plan)
	stream, client := s.service.StartMergedStream(writer, s.request, ends.AppendKeepAlive(nil), s.cleanups.Wait)
	summaries := make([]Summary, s.plan.ChoiceCount)
	err := s.runChoices(client, func() choiceReader {
		call, summary, encoder := s.turns[len(s.turns)-1].Call, &summaries[len(s.turns)-1], s.format.NewChoiceEncoder(s.turns, s.plan)
		buffer := encoder.AppendBegin(nil)
		stream.Write(call, buffer) // OpenAI's Python SDK needs the first chunks in the order of their choices.
		return func(ctx context.Context) *api.Error {
			err := call.Collect(ctx, func(id uint64, entry *wire.Entry) {
				if buffer = encoder.AppendEvent(buffer[:0], id, entry); encoder.GetSummary().Reason != wire.FinishCancelled {
					stream.Write(call, buffer)
				}
			})
			if *summary = encoder.GetSummary(); summary.Reason == wire.FinishCancelled {
				return ErrCancelled
			}
			return err
		}
	})
	if err != nil {
		stream.Finish(ends.AppendError(nil, err))
	} else {
		stream.Finish(ends.AppendStreamEnd(nil, summaries))
	}
}
