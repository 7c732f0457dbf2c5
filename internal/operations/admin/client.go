package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	maxResponseSize = 256 << 20
	maxErrorSize    = 512
	// drainSilenceTimeout is the longest wait for one line of a drain's progress.
	drainSilenceTimeout = 10 * time.Second
	keepAliveTimeout    = 30 * time.Second
	connectTimeout      = 5 * time.Second
	// maxIdleConnectionCount applies to each member.
	maxIdleConnectionCount = 16
)

// Client calls the admin endpoints of members. It is safe for concurrent use, and
// by default keeps no connection open.
type Client struct {
	httpClient http.Client
}

// NewClient returns a client that authenticates with identity, which may be nil
// if all members listen on loopback.
func NewClient(identity *certs.Identity) *Client {
	transport := &http.Transport{TLSClientConfig: identity.NewClientConfig(), DisableKeepAlives: true}
	return &Client{httpClient: http.Client{Transport: transport}}
}

// WithKeepAlive returns a client for polling, which keeps each connection for
// keepAliveTimeout after its last use and so avoids repeated TLS handshakes.
func (c *Client) WithKeepAlive() *Client {
	transport := c.httpClient.Transport.(*http.Transport).Clone()
	transport.DisableKeepAlives, transport.IdleConnTimeout = false, keepAliveTimeout
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	// Connection attempts outlive their requests, so they need their own limits.
	transport.DialContext, transport.TLSHandshakeTimeout = (&net.Dialer{Timeout: connectTimeout}).DialContext, connectTimeout
	return &Client{httpClient: http.Client{Transport: transport}}
}

// Probe returns nil if a GET of url succeeds.
func (c *Client) Probe(ctx context.Context, url string) error {
	return c.SendRequest(ctx, http.MethodGet, url)
}

// SendRequest returns nil if a request without a body succeeds.
func (c *Client) SendRequest(ctx context.Context, method, url string) error {
	body, err := c.send(ctx, method, url)
	if err != nil {
		return err
	}
	return body.Close()
}

// GetJSON decodes the response to a GET of url into target.
func (c *Client) GetJSON(ctx context.Context, url string, target any) error {
	body, err := c.send(ctx, http.MethodGet, url)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(target); err != nil {
		return fmt.Errorf("GET %s: %w", url, err)
	}
	return nil
}

// Drain drains member and returns nil once it is safe to stop.
// Meanwhile it passes each DrainProgress.Remaining to onProgress. The drain goes
// on if ctx ends.
func (c *Client) Drain(ctx context.Context, member *wire.Member, onProgress func(remaining string)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(drainSilenceTimeout, func() { cancel(fmt.Errorf("no response for %v", drainSilenceTimeout)) })
	defer timer.Stop()

	body, err := c.send(ctx, http.MethodPost, fmt.Sprintf("%s/v1/drain?wait=true&member=%v", member.AdminURL, member.ID))
	if err != nil {
		return err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; timer.Reset(drainSilenceTimeout) {
		var progress DrainProgress
		switch err := decoder.Decode(&progress); {
		case err != nil:
			return fmt.Errorf("the connection ended before the drain finished: %w", err)
		case progress.Error != "":
			return errors.New(progress.Error)
		case progress.Done:
			return nil
		}
		onProgress(progress.Remaining)
	}
}

// send returns the body of a successful response, limited to maxResponseSize.
func (c *Client) send(ctx context.Context, method, url string) (io.ReadCloser, error) {
	return c.sendBody(ctx, method, url, nil)
}

func (c *Client) sendBody(ctx context.Context, method, url string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
		return nil, fmt.Errorf("%s %s: %s: %s", method, url, response.Status, bytes.TrimSpace(message))
	}
	return http.MaxBytesReader(nil, response.Body, maxResponseSize), nil
}
