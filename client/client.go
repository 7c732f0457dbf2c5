// Package client is the Go client of Tandem's session API.
//
// Every request is idempotent, so the client repeats it on the next gateway
// after a broken connection, silence or a retryable error. A [Stream] resumes
// after its last event: the caller sees each event exactly once and in order.
//
// A call applies to one session: the one that has the ID when a gateway first answers. If that
// session is deleted and its ID is used again, no retry, delayed attempt or resumption reaches
// the new session. They fail with [ErrNotFound]. [Client.BindSession] extends that to several calls.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
)

// Defaults of [Config].
const (
	DefaultSilenceTimeout = 10 * time.Second
	DefaultRetryTimeout   = time.Minute
)

// Config holds a Client's settings. Only Gateways is required.
type Config struct {
	// Gateways lists base URLs, such as "http://127.0.0.1:8080". The client uses
	// the first until it fails, then the next.
	Gateways []string
	// APIKey is sent as a bearer token.
	APIKey string
	// HTTPClient defaults to http.DefaultClient. Its Timeout should be zero,
	// because it would interrupt long streams.
	HTTPClient *http.Client
	// SilenceTimeout abandons a connection on which the client has waited this
	// long to send or receive the next byte. It should exceed the gateway's
	// keep-alive interval of 5 s. A turn may be silent because it waits in the gateway's
	// queue, so its further attempts wait four times as long for their status.
	SilenceTimeout time.Duration
	// RetryTimeout limits how long a request is repeated without progress. A
	// negative value disables retries and resumption.
	RetryTimeout time.Duration
	// OnRetry, if set, receives each error that the client is about to retry.
	OnRetry func(err error)
}

// Client calls the session API. It is safe for concurrent use.
type Client struct {
	config       Config
	gatewayIndex *atomic.Int64
	connections  *connectionTable
	// sessionUID is the argument of BindSession, or empty.
	sessionUID string
}

// New validates config and returns a client. It opens no connection.
func New(config Config) (*Client, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("at least one gateway URL is required")
	}
	if config.SilenceTimeout < 0 {
		return nil, fmt.Errorf("SilenceTimeout %v must not be negative", config.SilenceTimeout)
	}
	gateways := make([]string, len(config.Gateways))
	for index, gateway := range config.Gateways {
		parsed, err := url.Parse(strings.TrimSpace(gateway))
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("gateway URL %q must have the form http://HOST:PORT or https://HOST:PORT", gateway)
		}
		gateways[index] = strings.TrimSuffix(strings.TrimRight(parsed.String(), "/"), "/v1")
	}
	config.Gateways = gateways
	config.APIKey = strings.TrimSpace(config.APIKey)
	if strings.ContainsFunc(config.APIKey, unicode.IsControl) {
		return nil, errors.New("APIKey must not contain a control character")
	}
	config.HTTPClient = cmp.Or(config.HTTPClient, http.DefaultClient)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, DefaultSilenceTimeout)
	config.RetryTimeout = cmp.Or(config.RetryTimeout, DefaultRetryTimeout)
	return &Client{config: config, gatewayIndex: new(atomic.Int64), connections: &connectionTable{byConn: map[net.Conn]*connection{}}}, nil
}

// BindSession returns a client whose calls apply only to the session with sessionUID, a result of
// [Stream.SessionUID]. For any other session they fail with [ErrNotFound]. CreateSession is not affected.
func (c *Client) BindSession(sessionUID string) *Client {
	bound := *c
	bound.sessionUID = sessionUID
	return &bound
}

// GetGatewayURL returns the base URL to which the next request is sent first.
func (c *Client) GetGatewayURL() string { return c.config.Gateways[c.gatewayIndex.Load()] }

// CreateSession starts a session and returns the events of its first turn. The
// stream lasts no longer than ctx.
func (c *Client) CreateSession(ctx context.Context, create CreateRequest) (*Stream, error) {
	isIDReplaceable := create.ID == ""
	create.ID = cmp.Or(create.ID, rand.Text())
	stream := &Stream{ctx: ctx, retrier: retrier{client: c}}
	err := stream.retrier.run(ctx, func(gateway string) error {
		for {
			stream.sessionID = create.ID
			err := stream.openResponse(gateway, request{method: http.MethodPost, path: "/v1/sessions", body: create, isIDReplaceable: isIDReplaceable})
			refusal, isRefused := errors.AsType[*Error](err)
			isIDReplaceable = isIDReplaceable && isRefused && refusal.isDeclined()
			if !isIDReplaceable || refusal.Code != CodeIDUnavailable {
				return err
			}
			create.ID = rand.Text()
		}
	})
	if err != nil {
		return nil, err
	}
	return stream, nil
}

// StartTurn appends input to an idle session and returns the events of the new
// turn. The stream lasts no longer than ctx.
func (c *Client) StartTurn(ctx context.Context, sessionID string, turn TurnRequest) (*Stream, error) {
	stream := c.newStream(ctx, sessionID, turn.After)
	if err := stream.retrier.resolveSession(ctx, sessionID, &stream.sessionUID); err != nil {
		return nil, err
	}
	if err := stream.connect(request{method: http.MethodPost, path: formatSessionPath(sessionID) + "/turns", body: turn}); err != nil {
		return nil, err
	}
	return stream, nil
}

// ReadEvents returns the events that follow the event ID after, through the next
// done event. The stream is empty if after is the last event of an idle session.
func (c *Client) ReadEvents(ctx context.Context, sessionID string, after uint64) (*Stream, error) {
	stream := c.newStream(ctx, sessionID, after)
	if err := stream.connect(newReadRequest(sessionID, after)); err != nil {
		return nil, err
	}
	return stream, nil
}

// BranchSession copies a stored session, up to the done event with the ID after, and returns the
// status of the copy, which is idle. It also continues a session whose later turn was lost.
func (c *Client) BranchSession(ctx context.Context, sessionID string, after uint64) (Status, error) {
	var status Status
	retrier, sessionUID := retrier{client: c}, c.sessionUID
	branch := request{method: http.MethodPost, path: formatSessionPath(sessionID) + "/branch", body: map[string]any{"id": rand.Text(), "after": after}}
	err := retrier.run(ctx, func(gateway string) error {
		sourceUID := sessionUID // The response has that of the copy.
		return c.exchangeJSON(ctx, gateway, &sourceUID, branch, &status)
	})
	return status, err
}

// GetStatus returns the state of a session.
func (c *Client) GetStatus(ctx context.Context, sessionID string) (Status, error) {
	var status Status
	retrier, sessionUID := retrier{client: c}, c.sessionUID
	err := retrier.run(ctx, func(gateway string) error {
		return c.exchangeJSON(ctx, gateway, &sessionUID, newStatusRequest(sessionID), &status)
	})
	return status, err
}

// CancelTurn ends the turn that contains event after+1, if it still runs. Its
// streams end with the finish reason "cancelled".
func (c *Client) CancelTurn(ctx context.Context, sessionID string, after uint64) error {
	retrier, sessionUID := retrier{client: c}, c.sessionUID
	if err := retrier.resolveSession(ctx, sessionID, &sessionUID); err != nil {
		return err
	}
	path := formatSessionPath(sessionID) + "/cancel?after=" + strconv.FormatUint(after, 10)
	return retrier.run(ctx, func(gateway string) error {
		return c.exchangeJSON(ctx, gateway, &sessionUID, request{method: http.MethodPost, path: path}, nil)
	})
}

// DeleteSession frees a session on every replica.
func (c *Client) DeleteSession(ctx context.Context, sessionID string) error {
	retrier, sessionUID := retrier{client: c}, c.sessionUID
	if err := retrier.resolveSession(ctx, sessionID, &sessionUID); err != nil {
		return err
	}
	err := retrier.run(ctx, func(gateway string) error {
		return c.exchangeJSON(ctx, gateway, &sessionUID, request{method: http.MethodDelete, path: formatSessionPath(sessionID)}, nil)
	})
	if retrier.failureCount > 0 && errors.Is(err, ErrNotFound) {
		return nil // An earlier attempt took effect, and its response was lost.
	}
	return err
}

// resolveSession sets sessionUID, if it is empty, to that of the session that has sessionID now. It
// must precede a request that changes a session, because even the first attempt can arrive late.
func (r *retrier) resolveSession(ctx context.Context, sessionID string, sessionUID *string) error {
	if *sessionUID != "" {
		return nil
	}
	err := r.run(ctx, func(gateway string) error {
		return r.client.exchangeJSON(ctx, gateway, sessionUID, newStatusRequest(sessionID), nil)
	})
	r.recordProgress()
	if *sessionUID != "" && errors.Is(err, ErrNotFound) {
		return nil // A session that only caches a context has no status, but can be deleted.
	}
	return err
}

func newStatusRequest(sessionID string) request {
	return request{method: http.MethodGet, path: formatSessionPath(sessionID)}
}

func formatSessionPath(sessionID string) string {
	return "/v1/sessions/" + url.PathEscape(sessionID)
}

func newReadRequest(sessionID string, after uint64) request {
	return request{method: http.MethodGet, path: formatSessionPath(sessionID) + "/events?after=" + strconv.FormatUint(after, 10)}
}
