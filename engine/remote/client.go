package remote

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/engine"
)

// exitTimeout is the time in which a process that fails to start can print the reason.
const exitTimeout = 5 * time.Second

// client is the node's side of the protocol, for the life of one process.
type client struct {
	process   *process
	info      engine.Info
	sequences *sequenceTable
	// stop asks for the end of lifetime. That ends, with the failure as its cause, once
	// the process has been killed and no goroutine uses a sequence.
	stop     context.CancelFunc
	lifetime context.Context

	lastRenderID atomic.Uint64
	// renders maps the ID of each pending render request to its chan *message.
	renders sync.Map
}

// startClient starts a process and returns after its hello message.
func startClient(ctx context.Context, config Config, memory *blockMemory) (*client, error) {
	p, err := startProcess(config, memory.readOnlyFile)
	if err != nil {
		return nil, fmt.Errorf("start the engine process: %w", err)
	}
	info, err := receiveHello(ctx, p, memory)
	if err != nil {
		p.stopProcess()
		return nil, fmt.Errorf("start the engine process: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	lifetime, endLifetime := context.WithCancelCause(context.Background())
	c := &client{process: p, info: info, sequences: newSequenceTable(p, info, memory), stop: stop, lifetime: lifetime}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.connection.runWriter(ctx) })
	group.Go(c.receiveMessages)
	group.Go(func() error { return c.sequences.runDeferred(ctx) })
	go func() {
		defer stop()
		err := group.Wait()
		if isDisconnect(err) {
			err = describeExit(p)
		}
		p.stopProcess()
		endLifetime(fmt.Errorf("engine process %d: %w", p.command.Process.Pid, err))
	}()
	return c, nil
}

func receiveHello(ctx context.Context, p *process, memory *blockMemory) (engine.Info, error) {
	defer context.AfterFunc(ctx, func() { p.connection.socket.Close() })()
	hello, err := p.connection.receiveMessage()
	switch {
	case ctx.Err() != nil:
		return engine.Info{}, ctx.Err()
	case isDisconnect(err):
		return engine.Info{}, describeEarlyExit(p)
	case err != nil:
		return engine.Info{}, err
	case hello.Type == typeHello && hello.Version != blocksVersion && hello.Version != groupsVersion:
		return engine.Info{}, fmt.Errorf("it speaks version %d of the engine protocol, and this node versions %d and %d", hello.Version, blocksVersion, groupsVersion)
	case hello.Type != typeHello || hello.Info == nil || hello.HeartbeatTimeoutMS <= 0:
		return engine.Info{}, fmt.Errorf("its first message has type %q, expected %q with info and a positive heartbeat_timeout_ms", hello.Type, typeHello)
	}
	p.connection.heartbeatTimeout = time.Duration(hello.HeartbeatTimeoutMS) * time.Millisecond
	info := decodeInfo(hello.Info)
	if hello.Version == groupsVersion {
		err = cmp.Or(decodeGroups(hello.Info.Groups, &info), memory.ensureMapped(hello.Info.PinsMemory))
	}
	if err == nil {
		p.staging, err = mapFile(p.stagingFile, unix.PROT_READ|unix.PROT_WRITE) // The engine may have enlarged it.
	}
	return info, cmp.Or(err, info.Validate())
}

// describeExit follows the end of the connection to p.
func describeExit(p *process) error {
	select {
	case <-p.exited:
		if signal := p.command.ProcessState.Sys().(syscall.WaitStatus).Signal(); signal != unix.SIGKILL && signal != unix.SIGTERM {
			return fmt.Errorf("it has exited (%s)", p.command.ProcessState)
		}
		return fmt.Errorf("%w: it has exited (%s)", engine.ErrExternalFailure, p.command.ProcessState)
	case <-time.After(exitStatusTimeout):
		return fmt.Errorf("%w: it has exited", engine.ErrExternalFailure)
	}
}

// exitStatusTimeout limits the delay of a failover by a process that is slow to free its memory.
const exitStatusTimeout = 50 * time.Millisecond

func describeEarlyExit(p *process) error {
	select {
	case <-p.exited:
		return fmt.Errorf("it ended before it was ready (%s); its output precedes this message", p.command.ProcessState)
	case <-time.After(exitTimeout):
		return errors.New("it closed its socket before it was ready")
	}
}

func (c *client) receiveMessages() error {
	for {
		m, err := c.process.connection.receiveMessage()
		if err != nil {
			return err
		}
		switch m.Type {
		case typeRendered:
			replies, isPending := c.renders.LoadAndDelete(m.ID)
			if isPending {
				replies.(chan *message) <- m
			}
		case typeReadImage:
			c.process.connection.sendMessages(c.sequences.images.answerRead(m))
		case typeRead, typeWrite, typeLocate, typeProgress, typeToken, typeClosed:
			if err := c.sequences.handleMessage(m); err != nil {
				return err
			}
		}
		if !c.process.connection.hasBufferedInput() {
			c.sequences.flushEvents()
		}
	}
}

func (c *client) renderInput(ctx context.Context, input engine.Input) ([]uint32, error) {
	request, err := encodeInput(input)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", engine.ErrInvalidInput, err)
	}
	request.ID = c.lastRenderID.Add(1)
	request.Images = c.sequences.images.addImages(request, input.Images)
	defer c.sequences.images.removeImages(request)
	replies := make(chan *message, 1)
	c.renders.Store(request.ID, replies)
	defer c.renders.Delete(request.ID)
	c.process.connection.sendMessages(request)
	select {
	case reply := <-replies:
		return decodeTokens(reply.Tokens), reply.getError()
	case <-c.lifetime.Done():
		return nil, context.Cause(c.lifetime)
	case <-ctx.Done():
		c.process.connection.sendMessages(&message{Type: typeCancelRender, ID: request.ID})
		return nil, ctx.Err()
	}
}

func encodeInput(input engine.Input) (*message, error) {
	parameters, parametersError := json.Marshal(input.Parameters)
	messages, messagesError := json.Marshal(input.Messages)
	text := strings.ToValidUTF8(input.Text, "\uFFFD")
	if size := len(parameters) + len(messages) + len(text) + 4*len(input.Tokens); size > maxMessageSize/2 {
		return nil, fmt.Errorf("the input has %d bytes, and an engine process accepts %d", size, maxMessageSize/2)
	}
	request := &message{Type: typeRender, Model: input.Model, Parameters: parameters, Messages: messages, Text: text, IsContinuation: input.IsContinuation}
	request.IsRaw, request.Tokens = input.IsRaw, encodeTokens(input.Tokens)
	request.CacheScope, request.KeepsPlaceholders = input.CacheScope, input.KeepsPlaceholders
	request.Date = max(input.Date.Unix(), 0)
	return request, errors.Join(parametersError, messagesError)
}
