package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
	"github.com/caldera-inference/tandem/internal/operations/bench/poller"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

const (
	// reconnectDelay applies once every gateway has failed a turn.
	reconnectDelay = 100 * time.Millisecond
	// reconnectTimeout limits the attempts of a turn that receives no token.
	reconnectTimeout = 30 * time.Second
	// attemptsPerCall is how often the SDKs of OpenAI and Anthropic send a refused request.
	attemptsPerCall = 3
	// A request without a status for queuedDelay is taken to wait for capacity.
	queuedDelay = 2 * time.Second
)

var errWrongOutput = errors.New("wrong output")

// turn is one turn in progress. While a connection is being polled, the turn and
// its session belong to the poller's goroutine.
type turn struct {
	*session
	timing turnTiming
	// inputTokens includes the framing that the protocol adds.
	inputTokens int
	maxTokens   int
	tokenCount  int
	// stopAfter, if positive, is the tokenCount at which a replay ends.
	stopAfter int
	// sequenceNumber is that of the next event of the Responses API.
	sequenceNumber int64
	// hasFinishReason is set by the last chunk of a chat completion.
	hasFinishReason bool

	// path and body are the POST that starts the turn. body is nil once a gateway
	// has accepted it.
	path     string
	body     []byte
	isStored bool
	// isIDReplaceable is set while gateways have declined each attempt of a create, as in package client.
	isIDReplaceable bool
}

// streamEvents reads the turn to its end, across refusals and broken connections, and
// reports whether it got there. It records every failure.
func (t *turn) streamEvents(ctx context.Context) bool {
	defer t.recorder.endTurn(&t.timing)
	var brokenAt time.Time
	var brokenCount, refusalCount int
	t.timing.firstSentAt = time.Now()
	for t.timing.sentAt = t.timing.firstSentAt; ctx.Err() == nil; {
		gateway, tokensBefore := t.selectGateway(), t.tokenCount
		err := t.attemptRequest(ctx, gateway)
		refusal, _ := errors.AsType[*client.Error](err)
		t.isIDReplaceable = t.isIDReplaceable && refusal != nil && refusal.StatusCode != 0 && refusal.Code != client.CodeGatewayDraining
		switch {
		case t.isIDReplaceable && refusal.Code == client.CodeIDUnavailable:
			id := generateSessionID()
			t.id, t.body = id, bytes.Replace(t.body, []byte(t.id), []byte(id), 1)
			continue
		case errors.Is(err, errTurnDone):
			return true
		case errors.Is(err, errWrongOutput) || errors.Is(err, poller.ErrMalformed):
			t.recordFailure(failureWrongOutput, err)
			return false
		case ctx.Err() != nil:
			return false
		case errors.Is(err, client.ErrSessionFailed) || errors.Is(err, client.ErrNotFound) && t.exists:
			t.recordFailure(failureLostSession, err)
			return false
		case refusal != nil && !refusal.Retryable && t.exists:
			t.recordFailure(failureInvalidResponse, err)
			return false
		case refusal != nil && !refusal.Retryable:
			t.abort(fmt.Errorf("%s rejected the workload: %w", gateway.url, err))
			return false
		case refusal != nil && refusal.RetryAfter > 0:
			sleep(ctx, refusal.RetryAfter+rand.N(refusal.RetryAfter/4))
			refusalCount++
			if refusalCount%attemptsPerCall == 0 {
				// An SDK would now fail the call. Its repetition counts toward Config.StartRate.
				sleep(ctx, t.startLimiter.Reserve().Delay())
			}
			t.timing.sentAt = time.Now()
			continue
		}

		if brokenCount == 0 || t.tokenCount > tokensBefore {
			brokenAt, brokenCount = time.Now(), 0
			t.recordResumption(gateway, err)
		} else if time.Since(brokenAt) > reconnectTimeout {
			t.recordFailure(failureLostSession, fmt.Errorf("not resumed within %v: %w", reconnectTimeout, err))
			return false
		}
		t.gatewayIndex++
		if brokenCount++; brokenCount > len(t.gateways) {
			sleep(ctx, reconnectDelay)
		}
	}
	return false
}

func (t *turn) recordResumption(gateway *gateway, cause error) {
	t.recorder.updateReport(func(result *report.Report, second *report.Second) {
		result.Resumptions++
		second.Resumptions++
	})
	if !t.config.AllowResume && !gateway.isDown.Load() {
		t.recorder.recordFailure(failureBrokenConnection, fmt.Errorf("session %s on %s: %w", t.id, gateway.url, cause))
	}
}

// attemptRequest starts or resumes the turn on a new connection. It never returns nil.
func (t *turn) attemptRequest(ctx context.Context, gateway *gateway) error {
	method, path := http.MethodPost, t.path
	if t.body == nil {
		if t.api != APISession {
			return fmt.Errorf("%w: a foreground request ends with its connection", client.ErrSessionFailed)
		}
		method, path = http.MethodGet, fmt.Sprintf("/v1/sessions/%s/events?after=%d", t.id, t.lastEventID)
	}
	// The request outlives ctx: an interrupted create could leave a session behind.
	request, err := http.NewRequestWithContext(t.cleanupContext, method, gateway.url+path, bytes.NewReader(t.body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if t.isIDReplaceable {
		request.Header.Set("Tandem-Id-Replaceable", "true")
	}
	if apiKey := t.config.APIKeys[t.getKeyIndex()]; apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+apiKey)
	}
	queueTimer := t.startQueueTimer()
	response, err := poller.Send(request, t.config.GatewayTLS)
	queueTimer.Stop()
	if err != nil {
		return err
	}
	defer response.Close()
	if response.StatusCode != http.StatusOK {
		return t.readRefusal(response)
	}
	if t.body != nil {
		t.recorder.updateReport(func(result *report.Report, _ *report.Second) {
			result.TurnCount++
			if !t.exists {
				result.SessionCount++
			}
		})
		t.body = nil
		t.exists = true
		t.id = response.Header.Get("Tandem-Session-Id")
		if t.isStored && !slices.Contains(t.storedIDs, t.id) {
			t.storedIDs = append(t.storedIDs, t.id)
		}
	}
	return t.poller.ReadEvents(ctx, response, t.handleEvent)
}

// startQueueTimer lets a request count as refused for the ramp, unless the timer is stopped within queuedDelay.
func (t *turn) startQueueTimer() *time.Timer {
	markStarted := t.markStarted
	return time.AfterFunc(queuedDelay, func() {
		t.lastRefusal.CompareAndSwap(nil, &client.Error{Code: client.CodeNoCapacity, Message: fmt.Sprintf("no status for %v, as in a gateway's queue", queuedDelay)})
		if t.config.AllowRefusals {
			markStarted()
		}
	})
}

// errorBody is the JSON of a refusal or an error event.
type errorBody struct {
	Error client.Error `json:"error"`
}

// readRefusal returns a *client.Error, unless the response came from a proxy.
func (t *turn) readRefusal(response *poller.Response) error {
	var body errorBody
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
		return fmt.Errorf("HTTP status %d without a JSON body: %w", response.StatusCode, err)
	}
	refusal := &body.Error
	refusal.StatusCode = response.StatusCode
	refusal.Retryable = response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
	if !refusal.Retryable || refusal.Code == client.CodeGatewayDraining || refusal.Code == client.CodeIDUnavailable {
		return refusal
	}
	t.lastRefusal.Store(refusal)
	t.recorder.updateReport(func(result *report.Report, second *report.Second) {
		result.RefusalLatency.Record(time.Since(t.timing.sentAt))
		result.Refusals[refusal.Code]++
		second.Refusals++
	})
	seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	if err != nil {
		t.recorder.recordFailure(failureInvalidResponse, fmt.Errorf("HTTP status %d without a valid Retry-After: %w", response.StatusCode, refusal))
	}
	refusal.RetryAfter = max(time.Duration(seconds)*time.Second, reconnectDelay)
	if t.config.AllowRefusals {
		t.markStarted()
	}
	return refusal
}

func (t *turn) handleEvent(event sse.Event, now time.Time) error {
	if string(event.Name) == "error" || bytes.HasPrefix(event.Data, []byte(`{"error":`)) { // A chat completion names no event.
		var body errorBody
		if err := json.Unmarshal(event.Data, &body); err != nil {
			return fmt.Errorf("%w: error event: %w", errWrongOutput, err)
		}
		return &body.Error
	}
	tokensBefore := t.tokenCount
	err := protocols[t.api].checkEvent(t, event)
	if err != nil && !errors.Is(err, errTurnDone) {
		return fmt.Errorf("%w after %d tokens of the turn: %w", errWrongOutput, tokensBefore, err)
	}
	if t.tokenCount > tokensBefore {
		t.recorder.recordTokens(&t.timing, t.tokenCount-tokensBefore, now)
		if tokensBefore == 0 && t.openingGateway == nil {
			t.markStarted()
		}
		if t.tokenCount == t.stopAfter {
			return errTurnDone
		}
	}
	return err
}

func (t *turn) checkToken(token uint32, text []byte) error {
	if t.tokenCount++; t.tokenCount > t.maxTokens {
		return fmt.Errorf("the turn exceeds max_tokens %d", t.maxTokens)
	}
	return t.verifier.CheckToken(token, string(text))
}

func (t *turn) checkEnd() error {
	if t.tokenCount != t.maxTokens {
		return fmt.Errorf("the turn ended before max_tokens %d", t.maxTokens)
	}
	return errTurnDone
}
