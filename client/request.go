package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// maxMessageSize limits an event or a JSON response, in bytes.
const maxMessageSize = 1 << 20

type request struct {
	method string
	path   string
	body   any // encoded as JSON unless nil
	// isIDReplaceable marks a create whose ID the client has generated, and whose earlier
	// attempts were all declined.
	isIDReplaceable bool
}

// send makes one attempt. If it returns a response, the status is a success and
// the caller must close the body.
func (c *Client) send(ctx context.Context, gateway string, request request) (*http.Response, error) {
	var content bytes.Buffer
	if request.body != nil {
		encoder := json.NewEncoder(&content)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(request.body); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, gateway+request.path, &content)
	if err != nil {
		return nil, err
	}
	if request.body != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	if request.isIDReplaceable {
		httpRequest.Header.Set("Tandem-Id-Replaceable", "true")
	}
	if c.config.APIKey != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.APIKey)
	}

	ctx, cancel := context.WithCancelCause(ctx)
	timeout := c.config.SilenceTimeout
	timer := time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("gateway %s sent nothing for %v: %w", gateway, timeout, os.ErrDeadlineExceeded))
	})
	response, err := c.config.HTTPClient.Do(httpRequest.WithContext(ctx))
	timer.Stop()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = &timedBody{body: response.Body, timer: timer, timeout: timeout, cancel: cancel}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, readRefusal(response)
	}
	return response, nil
}

// exchangeJSON makes one attempt and decodes the response into result, unless nil.
func (c *Client) exchangeJSON(ctx context.Context, gateway string, request request, result any) error {
	response, err := c.send(ctx, gateway, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxMessageSize))
	if err != nil || result == nil {
		return err
	}
	if err := json.Unmarshal(data, result); err != nil {
		return fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	return nil
}

// timedBody runs the silence timer only during Read, so a slow consumer is not
// mistaken for a silent gateway.
type timedBody struct {
	body    io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.body.Read(buffer)
}

func (b *timedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
