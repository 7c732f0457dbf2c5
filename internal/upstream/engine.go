package upstream

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/queue"
)

const (
	// A placeholder block records that the server has computed its tokens, which keeps
	// a conversation on the node whose server has its prefix.
	placeholderSize, tokensPerPlaceholder = 16, 64

	describeTimeout    = time.Minute
	connectInterval    = 250 * time.Millisecond
	waitingLogInterval = 10 * time.Second
)

// Engine implements engine.Engine for one server.
type Engine struct {
	config    Config
	client    *Client
	driver    Driver
	info      engine.Info
	slotCount int
	commands  *queue.Queue[engine.Command]
	logLimit  rate.Sometimes
}

// Open waits until the server is ready. It fails if Tandem cannot use that server.
func Open(ctx context.Context, config Config) (*Engine, error) {
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, DefaultSilenceTimeout)
	config.ProgressTimeout = cmp.Or(config.ProgressTimeout, DefaultProgressTimeout)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.SilenceTimeout < 0 {
		return nil, fmt.Errorf("--upstream-timeout %v must be positive", config.SilenceTimeout)
	}
	client, err := NewClient(config)
	if err != nil {
		return nil, err
	}
	e := &Engine{config: config, client: client, commands: queue.New[engine.Command](), logLimit: rate.Sometimes{Interval: waitingLogInterval}}
	for {
		e.driver = nil
		if e.info, e.slotCount, err = e.describeServer(ctx); err == nil {
			return e, nil
		}
		if err := explainPermanentError(err); err != nil {
			return nil, e.wrapError(err)
		}
		e.logWaiting(err)
		select {
		case <-time.After(connectInterval):
		case <-ctx.Done():
			return nil, e.wrapError(err)
		}
	}
}

func (e *Engine) logWaiting(err error) {
	e.logLimit.Do(func() { e.config.Logger.Warn("waiting for the upstream server", "error", e.wrapError(err)) })
}

// explainPermanentError returns nil if the server may only be starting.
func explainPermanentError(err error) error {
	status, _ := errors.AsType[*StatusError](err)
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case status != nil && status.Status == http.StatusUnauthorized:
		return fmt.Errorf("%w; --upstream-key-file must name a file with the server's API key", err)
	case isUntrusted:
		return fmt.Errorf("%w; --upstream-ca must name the authority of the server's certificate", err)
	case errors.Is(err, ErrUnsupported), errors.Is(err, engine.ErrInvalidInput), errors.Is(err, http.ErrSchemeMismatch):
		return err
	default:
		return nil
	}
}

// wrapError drops the identity of err, because the server's failure is not that of a client's input.
func (e *Engine) wrapError(err error) error {
	return fmt.Errorf("upstream %s: %s", e.client.base.Redacted(), err.Error())
}

// describeServer also selects the driver, if there is none.
func (e *Engine) describeServer(ctx context.Context) (info engine.Info, slotCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	ctx = withBusyObserver(ctx, func(refusal error, _ time.Duration) { e.logWaiting(refusal) })
	var listing struct {
		Data []Model `json:"data"`
	}
	if err := e.client.GetJSON(ctx, "/v1/models", &listing); err != nil {
		return info, 0, err
	}
	if len(listing.Data) == 0 {
		return info, 0, errors.New("/v1/models lists no model")
	}
	kind := listing.Data[0].OwnedBy
	if e.driver == nil {
		newDriver := e.config.Drivers[kind]
		if newDriver == nil {
			return info, 0, fmt.Errorf("%w: /v1/models reports owned_by %q, expected one of %q", ErrUnsupported, kind, slices.Sorted(maps.Keys(e.config.Drivers)))
		}
		e.driver = newDriver(e.client)
	}
	description, err := e.driver.Describe(ctx, listing.Data)
	if err != nil {
		return info, 0, err
	}
	models := slices.Sorted(slices.Values(description.Models))
	var visionModels []string
	if description.HasVision {
		visionModels = models
	}
	return engine.Info{
		Models:           models,
		VisionModels:     visionModels,
		Fingerprint:      fmt.Sprintf("upstream-%s-%.8x", kind, sha256.Sum256([]byte(description.Vocabulary))),
		BlockSize:        placeholderSize,
		TokensPerBlock:   tokensPerPlaceholder,
		IsLogOnly:        true,
		LimitedOptions:   description.LimitedOptions,
		Features:         description.Features,
		StateSize:        MaxDriverStateSize,
		SupportsRaw:      true,
		MaxContextTokens: description.MaxContextTokens,
		ProgressTimeout:  e.config.ProgressTimeout,
	}, description.SlotCount, e.driver.CheckHealth(ctx)
}

// Info implements engine.Engine.
func (e *Engine) Info() engine.Info { return e.info }

// GetSlotCount returns the Description.SlotCount of the server at Open.
func (e *Engine) GetSlotCount() int { return e.slotCount }

func (e *Engine) checkModel(model string) error {
	if !slices.Contains(e.info.Models, model) {
		return fmt.Errorf("%w: the server has no model %.128q", engine.ErrInvalidInput, model)
	}
	return nil
}

// Render implements engine.Engine.
func (e *Engine) Render(ctx context.Context, input engine.Input) ([]uint32, error) {
	if err := e.checkModel(input.Model); err != nil {
		return nil, err
	}
	return e.driver.Render(ctx, input)
}

// Send implements engine.Engine.
func (e *Engine) Send(commands []engine.Command) { e.commands.Push(commands...) }

// Run implements engine.Engine.
func (e *Engine) Run(ctx context.Context, emit func(events []engine.Event)) error {
	info, slotCount, err := e.describeServer(ctx)
	if err == nil && !info.IsEquivalent(e.info) {
		err = fmt.Errorf("the server now has the models %q, %d tokens of context and fingerprint %s, but had %q, %d and %s; restart the node to serve those",
			info.Models, info.MaxContextTokens, info.Fingerprint, e.info.Models, e.info.MaxContextTokens, e.info.Fingerprint)
	}
	if err == nil {
		err = newScheduler(e, slotCount, emit).run(ctx)
	} else {
		err = cmp.Or(explainPermanentError(err), err)
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", engine.ErrExternalFailure, e.wrapError(err)))
}
