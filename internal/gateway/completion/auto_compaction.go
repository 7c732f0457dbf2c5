package completion

import (
	"cmp"
	"context"
	"net/http"

	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxDefaultThreshold is Anthropic's default.
const maxDefaultThreshold = 150_000

// Conversation is the input of a request whose context the gateway manages.
type Conversation struct {
	Service *api.Service
	Request *api.Request
	Options *Options
	// HistoryID identifies the stored items of the input, if those can change between repetitions of the request.
	// Only repetitions with the same share a summary.
	HistoryID string
}

// PlanTurn validates the turn that follows items, and returns it with its operation.
func (c Conversation) PlanTurn(items []Item) (*Plan, wire.Request, *api.Error) {
	if err := c.LoadImagesForModel(items); err != nil {
		return nil, wire.Request{}, err
	}
	plan, err := c.Options.Validate(items, c.Service.GetModel(c.Options.Model))
	if err != nil {
		return nil, wire.Request{}, err
	}
	operation, err := plan.NewOperation()
	return plan, operation, err
}

// CountTokens returns the length of the input that items make.
func (c Conversation) CountTokens(items []Item) (uint64, *api.Error) {
	_, operation, err := c.PlanTurn(items)
	if err != nil {
		return 0, err
	}
	return CountTokens(c.Service, c.Request, operation)
}

// NeedsSummary reports whether the input that items make has more than threshold tokens, and does not
// end with a summary. The threshold 0 selects a default that leaves a quarter of the context for one.
func (c Conversation) NeedsSummary(items []Item, threshold uint64) (bool, *api.Error) {
	if c.Options.IsCompaction || len(items) == 0 || items[len(items)-1].IsSummary {
		return false, nil
	}
	contextLength := uint64(c.Service.GetModel(c.Options.Model).MaxContextTokens)
	threshold = cmp.Or(threshold, min(contextLength*3/4, maxDefaultThreshold), maxDefaultThreshold)
	tokenCount, err := c.CountTokens(items)
	return tokenCount > threshold, err
}

// CompactingFormat is the Format of a turn that follows the summary of its conversation.
type CompactingFormat interface {
	Format
	// AppendErrorEvent appends an error that precedes every other event of a stream.
	AppendErrorEvent(buffer []byte, err *api.Error) []byte
	// FindSummary returns the summary that an earlier request with the same idempotency key has
	// saved with its answer, or nil. The summary's own session can end long before the answer's.
	FindSummary() (*Output, *api.Error)
	// StartAnswer starts the turn. If summary is not complete, its input is the whole conversation.
	StartAnswer(header http.Header, summary *Output) (*Turn, *Plan, *api.Error)
}

// GetSummary returns the text of a turn with Options.IsCompaction, or "" unless it is complete.
func (o *Output) GetSummary() string {
	if o.Reason != wire.FinishStop {
		return ""
	}
	return o.JoinText(KindText)
}

// NewSummaryOutput is the inverse of GetSummary.
func NewSummaryOutput(text string, done wire.Done) *Output {
	return &Output{Summary: Summary{Done: done}, Parts: []Part{{Kind: KindText, Text: []byte(text)}}}
}

// ServeCompactingTurn answers with two turns: a summary of items, and format.StartAnswer.
func (c Conversation) ServeCompactingTurn(writer http.ResponseWriter, items []Item, format CompactingFormat) *api.Error {
	// The options of the answer must be refused before the summary is generated.
	plan, err := c.Options.Validate(items, c.Service.GetModel(c.Options.Model))
	if err != nil {
		return err
	}
	summary, err := format.FindSummary()
	if err != nil {
		return err
	}
	var summaryTurn *Turn
	if summary != nil {
		writer.Header().Set(api.SessionIDHeader, GetKeyedTurnID(c.Request).SessionID)
	} else if summaryTurn, err = c.startSummary(items); err != nil {
		return err
	} else {
		writer.Header().Set(api.SessionIDHeader, summaryTurn.ID.SessionID)
		summaryTurn.Call.ReportTier(writer.Header())
		reservation := summaryTurn.Call.ReserveStream()
		defer reservation.Release()
		c.Request.UseReservation(reservation)
	}
	// The client has the summary only together with the answer, or with the start of its stream.
	endSummary := func(client context.Context, err *api.Error) {
		if summaryTurn != nil {
			_ = summaryTurn.EndRequest(client, err) // Only a stored turn can add an error.
		}
	}
	startAnswer := func(ctx context.Context) (*Turn, *api.Error) {
		if summary == nil {
			output, err := summaryTurn.CollectOutput(ctx, nil)
			if err != nil {
				return nil, err.MakeRetryable()
			}
			summaryTurn.releaseContext()
			summary = &output
		}
		turn, answerPlan, err := format.StartAnswer(http.Header{}, summary) // The response's header may have been sent.
		plan = answerPlan
		return turn, err
	}
	plan.ReportIgnored(writer.Header())
	if c.Options.IsStreamed {
		stream, ctx := c.Service.StartDeferredStream(writer, c.Request)
		turn, err := startAnswer(ctx)
		if endSummary(ctx, err); err != nil {
			stream.Fail(format.AppendErrorEvent(nil, err))
		} else {
			stream.AttachCall(turn.Call, format.NewEncoder(turn, plan), turn.EndStream)
		}
		return nil
	}
	return WriteWhenReady(writer, format.AppendErrorBody, func() (result any, err *api.Error) {
		client := c.Request.Context()
		turn, err := startAnswer(client)
		if err == nil {
			result, err = collectResult(client, turn, plan, format)
			err = turn.EndRequest(client, err)
		}
		endSummary(client, err)
		return result, err
	})
}

func (c Conversation) startSummary(items []Item) (*Turn, *api.Error) {
	options := *c.Options
	options.RequestAutomaticSummary()
	c.Options = &options
	_, operation, err := c.PlanTurn(items)
	if err != nil {
		return nil, err
	}
	operation.Lifetime = wire.LifetimeEphemeral
	key := getIdempotencyKey(c.Request)
	if key != "" {
		key += summaryKeySuffix + c.HistoryID
	}
	return openUnstreamedTurn(c.Service, c.Request, operation, key)
}
