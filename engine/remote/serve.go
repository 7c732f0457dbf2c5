package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/caldera-inference/tandem/engine"
)

const (
	heartbeatInterval = 25 * time.Millisecond
	// heartbeatTimeout is the part of a stream's pause that a frozen engine process adds.
	// A false alarm costs a reload of the model, so it exceeds a node's suspect timeout.
	heartbeatTimeout = 400 * time.Millisecond
)

// cacheClient exchanges the engine's cache with the node, in one version of the protocol.
type cacheClient interface {
	// openSequence sets the Blocks and Objects of the sequence that start describes.
	openSequence(start *message, sequence *engine.Sequence) publisher
	// handleReply takes a read_done, write_done or located message. It does not block.
	handleReply(m *message)
	// addMessage adds m to the batch, after the earlier writes. It and flushBatch are not safe for concurrent use.
	addMessage(m *message)
	flushBatch()
}

// publisher adds the writes of a sequence's new blocks and objects to the batch.
type publisher interface{ publishBlocks() }

// server is the engine's side of the protocol.
type server struct {
	engine     engine.Engine
	connection *connection
	cache      cacheClient
	// sequences maps the ID of each open sequence to its publisher.
	sequences sync.Map
	// renders maps the ID of each unanswered render message to its context.CancelFunc.
	renders sync.Map
}

// Serve runs instance for the node that has started this process. It calls instance.Run
// once, and returns after that call. It returns nil if the node is gone.
//
// Serve keeps no copy of a sequence's blocks. With Info.Groups, it speaks version 2, and the engine
// reads them in the node's memory. Otherwise Sequence.Objects is nil, and Blocks.At fetches them from the node. It
// reads ahead while one sequence's indexes ascend.
func Serve(ctx context.Context, instance engine.Engine) error {
	if _, err := unix.Getsockname(socketDescriptor); err != nil {
		return errors.New(`this program is an engine process: "tandem node" starts it, with --model or --engine-command`)
	}
	c, err := newConnection(os.NewFile(socketDescriptor, "engine socket"))
	if err != nil {
		return err
	}
	defer c.socket.Close()
	info := instance.Info()
	if err := info.Validate(); err != nil {
		return err
	}
	stagingFile := os.NewFile(stagingDescriptor, "the staging memory")
	defer stagingFile.Close()
	if err := enlargeStaging(stagingFile, info.Groups); err != nil {
		return err
	}
	staging, err := mapFile(stagingFile, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return err
	}
	defer unmapFile(staging)

	group, ctx := errgroup.WithContext(ctx)
	s := &server{engine: instance, connection: c}
	if len(info.Groups) == 0 {
		s.cache, err = newStagedCache(c, staging, info.BlockSize, ctx.Done())
	} else {
		s.cache, err = newMappedCache(c, staging, info.NewLayout(), ctx.Done())
	}
	if err != nil {
		return err
	}
	ready := make(chan struct{})
	group.Go(func() error { return s.runEngine(ctx, ready) })
	group.Go(func() error { return s.sendHeartbeats(ctx, ready) })
	group.Go(func() error { return s.receiveMessages(ctx, group) })
	group.Go(func() error { return c.runWriter(ctx) })
	if err := group.Wait(); !isDisconnect(err) {
		return err
	}
	return nil
}

func (s *server) runEngine(ctx context.Context, ready chan<- struct{}) error {
	var emitMutex sync.Mutex
	err := s.engine.Run(ctx, func(events []engine.Event) {
		emitMutex.Lock()
		defer emitMutex.Unlock()
		// After the end of ctx, Blocks.At may have returned undefined content.
		if ctx.Err() != nil {
			return
		}
		for _, event := range events {
			if event.Kind == engine.EventReady {
				close(ready)
			} else {
				s.addEvent(event)
			}
		}
		s.cache.flushBatch()
	})
	return fmt.Errorf("the engine has stopped: %v", err) //nolint:errorlint // An engine's io.EOF is not a disconnect.
}

func (s *server) addEvent(event engine.Event) {
	if blocks, isOpen := s.sequences.Load(event.ID); isOpen {
		blocks.(publisher).publishBlocks()
	}
	if event.Kind == engine.EventClosed {
		s.sequences.Delete(event.ID)
	}
	s.cache.addMessage(encodeEvent(event))
}

func (s *server) sendHeartbeats(ctx context.Context, ready <-chan struct{}) error {
	var ticks <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ready:
			hello := &message{Type: typeHello, Version: blocksVersion, HeartbeatTimeoutMS: heartbeatTimeout.Milliseconds(), Info: encodeInfo(s.engine.Info())}
			if len(hello.Info.Groups) > 0 {
				hello.Version = groupsVersion
			}
			s.connection.sendMessages(hello)
			ready = nil
			ticks = time.Tick(heartbeatInterval)
		case <-ticks:
			s.connection.sendMessages(&message{Type: typeHeartbeat})
		}
	}
}

// receiveMessages never waits for the engine, which may be waiting for a reply.
func (s *server) receiveMessages(ctx context.Context, group *errgroup.Group) error {
	var commands []engine.Command
	// heldCommands has those of each sequence whose images are being read.
	heldCommands := map[engine.SequenceID][]engine.Command{}
	addCommand := func(command engine.Command) {
		if held, isHeld := heldCommands[command.ID]; isHeld {
			heldCommands[command.ID] = append(held, command)
		} else {
			commands = append(commands, command)
		}
	}
	reader := imageReader{connection: s.connection}
	for {
		m, err := s.connection.receiveMessage()
		if err != nil {
			return err
		}
		id := engine.SequenceID(m.ID)
		switch m.Type {
		case typeStart:
			sequence := decodeSequence(m)
			s.sequences.Store(id, s.cache.openSequence(m, sequence))
			heldCommands[id] = []engine.Command{{Kind: engine.CommandStart, ID: id, Limit: m.Limit, Sequence: sequence}}
			reader.readImages(m.Images, func(images []engine.Image) {
				sequence.Images, commands = images, append(commands, heldCommands[id]...)
				delete(heldCommands, id)
			})
		case typeAllow:
			addCommand(engine.Command{Kind: engine.CommandAllow, ID: id, Limit: m.Limit, Spacing: m.SnapshotSpacing})
		case typeClose:
			addCommand(engine.Command{Kind: engine.CommandClose, ID: id})
		case typeReadDone, typeWriteDone, typeLocated:
			s.cache.handleReply(m)
		case typeRender:
			s.startRender(ctx, group, &reader, m)
		case typeImage:
			reader.handleReply(m)
		case typeCancelRender:
			s.cancelRender(m.ID)
		}
		if len(commands) > 0 && !s.connection.hasBufferedInput() {
			s.engine.Send(commands)
			clear(commands)
			commands = commands[:0]
		}
	}
}

func (s *server) startRender(ctx context.Context, group *errgroup.Group, reader *imageReader, request *message) {
	ctx, cancel := context.WithCancel(ctx)
	s.renders.Store(request.ID, cancel)
	reader.readImages(request.Images, func(images []engine.Image) {
		group.Go(func() error {
			defer s.cancelRender(request.ID)
			return s.renderInput(ctx, request, images)
		})
	})
}

func (s *server) cancelRender(id uint64) {
	if cancel, isPending := s.renders.LoadAndDelete(id); isPending {
		cancel.(context.CancelFunc)()
	}
}

func (s *server) renderInput(ctx context.Context, request *message, images []engine.Image) error {
	input := engine.Input{Model: request.Model, Text: request.Text, IsContinuation: request.IsContinuation, Date: time.Unix(request.Date, 0).UTC()}
	input.IsRaw, input.Images, input.CacheScope, input.KeepsPlaceholders = request.IsRaw, images, request.CacheScope, request.KeepsPlaceholders
	if len(request.Tokens) > 0 {
		input.Tokens = decodeTokens(request.Tokens)
	}
	err := errors.Join(json.Unmarshal(request.Parameters, &input.Parameters), json.Unmarshal(request.Messages, &input.Messages))
	if err != nil {
		return fmt.Errorf("decode a render message: %w", err)
	}
	tokens, err := s.engine.Render(ctx, input)
	reply := &message{Type: typeRendered, ID: request.ID, Tokens: encodeTokens(tokens)}
	reply.setError(err)
	s.connection.sendMessages(reply)
	return nil
}
