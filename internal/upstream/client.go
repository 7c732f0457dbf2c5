package upstream

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/sse"
)

const (
	// maxResponseSize limits a response or one event. A vocabulary has about 10 MB.
	maxResponseSize = 256 << 20
	maxErrorSize    = 1 << 16
	maxIdleCount    = 256
	// handshakeTimeout also ends the wait for a server without TLS, which reads a handshake as an incomplete request.
	handshakeTimeout = 10 * time.Second
)

// ErrUnsupported marks a server that Tandem cannot use as it is configured.
var ErrUnsupported = errors.New("unsupported server")

// jsonOptions tolerate a model's invalid UTF-8, and duplicate names in a client's schema.
var jsonOptions = json.JoinOptions(jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))

// StatusError is a server's refusal. With status 400, 413 or 422 it matches engine.ErrInvalidInput,
// and with 401, 403, 404, 405 or 501 ErrUnsupported.
type StatusError struct {
	Path    string
	Status  int
	Message string

	retryAfter time.Duration
}

func (e *StatusError) Error() string {
	if errors.Is(e, engine.ErrInvalidInput) {
		return fmt.Sprintf("%v: %s", engine.ErrInvalidInput, e.Message)
	}
	return fmt.Sprintf("%s returned status %d: %s", e.Path, e.Status, e.Message)
}

func (e *StatusError) Unwrap() error {
	switch e.Status {
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return engine.ErrInvalidInput
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented:
		return ErrUnsupported
	default:
		return nil
	}
}

// errorBody has the forms in which servers report an error.
type errorBody struct {
	Error   jsontext.Value `json:"error"`
	Message string         `json:"message"`
	Code    any            `json:"code"`
}

// newStatusError reads the message from body. If status is 0, it reads that too.
func newStatusError(path string, status int, body []byte) *StatusError {
	var outer, inner errorBody
	_ = json.Unmarshal(body, &outer, jsonOptions) // Any other body is its own message.
	_ = json.Unmarshal(outer.Error, &inner, jsonOptions)
	code, _ := inner.Code.(float64)
	message := cmp.Or(inner.Message, outer.Message, strings.TrimSpace(string(body)))
	return &StatusError{Path: path, Status: cmp.Or(status, int(code), http.StatusInternalServerError), Message: fmt.Sprintf("%.1000s", message)}
}

// Client sends JSON requests to one server, and repeats them while that is busy. It is safe for concurrent use.
type Client struct {
	// ClosesStreams is for a server that closes the connection of a stream without announcing it. Set it before any use.
	ClosesStreams bool

	base    *url.URL
	keyPath string
	client  *http.Client
}

// NewClient returns a client for the URL, KeyPath and AuthorityPath of config.
func NewClient(config Config) (*Client, error) {
	address := config.URL
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	base, err := url.Parse(address)
	if err != nil || base.Hostname() == "" || base.Scheme != "http" && base.Scheme != "https" {
		return nil, errors.New("--upstream must be one HTTP or HTTPS URL, such as http://127.0.0.1:8000")
	}
	// OpenAI's clients are configured with the path /v1.
	base.Path = strings.TrimSuffix(strings.TrimRight(base.Path, "/"), "/v1")
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleCount, DisableCompression: true, TLSHandshakeTimeout: handshakeTimeout}
	if config.AuthorityPath != "" {
		certificates, err := os.ReadFile(config.AuthorityPath)
		if err != nil {
			return nil, fmt.Errorf("--upstream-ca: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("--upstream-ca %s has no PEM certificate", config.AuthorityPath)
		}
	}
	client := &Client{base: base, keyPath: config.KeyPath, client: &http.Client{Transport: transport}}
	return client, client.setKey(http.Header{})
}

// setKey reads the file for each request, so the key can be rotated.
func (c *Client) setKey(header http.Header) error {
	if c.keyPath == "" {
		return nil
	}
	content, err := os.ReadFile(c.keyPath)
	if err != nil {
		return fmt.Errorf("--upstream-key-file: %w", err)
	}
	keys := strings.Fields(string(content))
	if len(keys) == 0 {
		return fmt.Errorf("--upstream-key-file %s is empty", c.keyPath)
	}
	header.Set("Authorization", "Bearer "+keys[0])
	return nil
}

// sendRequest sends a GET if body is nil, and otherwise a POST.
func (c *Client) sendRequest(ctx context.Context, path string, body any, closesConnection bool) (io.ReadCloser, error) {
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		var err error
		if encoded, err = json.Marshal(body, jsonOptions); err != nil {
			return nil, fmt.Errorf("%w: encode the request for %s: %w", engine.ErrInvalidInput, path, err)
		}
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, c.base.JoinPath(path).String(), bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	// The key without a value is not sent. It lets net/http repeat a POST whose idle connection the server has closed.
	request.Header = http.Header{"Content-Type": {"application/json"}, "Idempotency-Key": nil}
	request.Close = closesConnection
	if err := c.setKey(request.Header); err != nil {
		return nil, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize)) // The status suffices.
		refusal := newStatusError(path, response.StatusCode, message)
		seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31) // Otherwise the backoff applies.
		refusal.retryAfter = time.Duration(seconds) * time.Second
		return nil, refusal
	}
	return response.Body, nil
}

// GetJSON decodes the response for path into result, unless that is nil.
func (c *Client) GetJSON(ctx context.Context, path string, result any) error {
	return c.PostJSON(ctx, path, nil, result)
}

// PostJSON is GetJSON with a request body, which github.com/go-json-experiment/json encodes.
func (c *Client) PostJSON(ctx context.Context, path string, body, result any) error {
	return retryWhileBusy(ctx, func() (bool, error) { return false, c.exchangeJSON(ctx, path, body, result) })
}

func (c *Client) exchangeJSON(ctx context.Context, path string, body, result any) error {
	response, err := c.sendRequest(ctx, path, body, false)
	if err != nil {
		return err
	}
	defer response.Close()
	encoded, err := io.ReadAll(io.LimitReader(response, maxResponseSize))
	if err == nil && result != nil {
		err = json.Unmarshal(encoded, result, jsonOptions)
	}
	if err != nil {
		return fmt.Errorf("read the response of %s: %w", path, err)
	}
	return nil
}

// PostStream passes the data of each server-sent event to handleEvent, until that returns an error or
// the stream ends. It skips [DONE], and returns an event {"error": ...} as a StatusError.
func PostStream[Event any](ctx context.Context, client *Client, path string, body any, handleEvent func(*Event) error) error {
	return retryWhileBusy(ctx, func() (hasEvent bool, err error) {
		err = readStream(ctx, client, path, body, func(event *Event) error {
			hasEvent = true
			return handleEvent(event)
		})
		return hasEvent, err
	})
}

func readStream[Event any](ctx context.Context, client *Client, path string, body any, handleEvent func(*Event) error) error {
	response, err := client.sendRequest(ctx, path, body, client.ClosesStreams)
	if err != nil {
		return err
	}
	defer response.Close()
	scanner := bufio.NewScanner(response)
	scanner.Buffer(nil, maxResponseSize)
	scanner.Split(func(buffer []byte, _ bool) (int, []byte, error) {
		event, size := sse.ParseEvent(buffer)
		if size > 0 && event.Data == nil {
			return size, []byte{}, nil // With nil, the scanner would read before it splits again.
		}
		return size, event.Data, nil
	})
	for scanner.Scan() {
		data := scanner.Bytes()
		if len(data) == 0 || string(data) == "[DONE]" {
			continue
		}
		if bytes.HasPrefix(data, []byte(`{"error":`)) {
			return newStatusError(path, 0, data)
		}
		var event Event
		if err := json.Unmarshal(data, &event, jsonOptions); err != nil {
			return fmt.Errorf("decode an event of %s: %w", path, err)
		}
		if err := handleEvent(&event); err != nil {
			return err
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read the stream of %s: %w", path, err)
	}
	return nil
}
