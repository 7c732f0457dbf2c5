package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// maxMessageSize limits an event or a JSON response, in bytes.
const maxMessageSize = 1 << 20

// errEncoding marks a request that no attempt can send.
var errEncoding = errors.New("cannot encode the request")

type request struct {
	method string
	path   string
	body   any // encoded as JSON unless nil
	// isIDReplaceable marks a create whose ID the client has generated, and whose earlier
	// attempts were all declined.
	isIDReplaceable bool
	// mayBeQueued marks the start of a turn of which an earlier attempt has met only silence.
	mayBeQueued bool
}

// send makes one attempt. If it returns a response, the status is a success and
// the caller must close the body. The request applies only to the session with
// sessionUID. If that is empty, send sets it to that of the session that has answered.
func (c *Client) send(ctx context.Context, gateway string, sessionUID *string, request request) (*http.Response, error) {
	var content bytes.Buffer
	if request.body != nil {
		encoder := json.NewEncoder(&content)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(request.body); err != nil {
			return nil, fmt.Errorf("%w: %w", errEncoding, err)
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, gateway+request.path, &content)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errEncoding, err)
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
	if *sessionUID != "" {
		query := httpRequest.URL.Query()
		query.Set("uid", *sessionUID)
		httpRequest.URL.RawQuery = query.Encode()
	}
	response, err := c.roundTrip(gateway, httpRequest, request.mayBeQueued)
	if err != nil {
		return nil, err
	}
	if *sessionUID == "" && response.StatusCode < http.StatusInternalServerError {
		*sessionUID = response.Header.Get("Tandem-Session-Uid")
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		return nil, readRefusal(response)
	}
	return response, nil
}

// exchangeJSON makes one attempt and decodes the response into result, unless nil.
func (c *Client) exchangeJSON(ctx context.Context, gateway string, sessionUID *string, request request, result any) error {
	response, err := c.send(ctx, gateway, sessionUID, request)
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
