package main

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
)

// node generates tokens. Any error, such as exhausted memory, ends its process.
type node struct {
	engine fake.Config
	memory *blockstore.Store
	valkey *valkeyStore // nil under token replay
	jobs   chan job

	// mutex is held during a step.
	mutex      sync.Mutex
	generating []*sequence
}

// job is an assignment and the gateway that sent it.
type job struct {
	assignment
	gateway *gob.Encoder
}

func runNode(ctx context.Context, s *settings) (err error) {
	if s.tokenRate < 1 || s.tokenRate > 1000 {
		return fmt.Errorf("token-rate %v must be from 1 to 1000", s.tokenRate)
	}
	s.engine.BlockSize, s.engine.TokensPerStep = int(s.blockSize), max(s.engine.TokensPerStep, 1)
	n := &node{engine: s.engine, jobs: make(chan job)}
	if err := s.engine.Validate(); err != nil {
		return err
	}
	if n.memory, err = blockstore.New(s.engine.BlockSize, int64(s.memory)); err != nil {
		return err
	}
	if s.valkeyAddress != "" {
		n.valkey = newValkeyStore(s.valkeyAddress, "tokens:"+s.listen)
	}
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return err
	}
	if err := startAdminServer(s.adminListen, os.Getpid(), isAlwaysReady, map[string]func() float64{
		"tandem_node_block_size_bytes":    func() float64 { return float64(s.blockSize) },
		"tandem_node_token_rate":          func() float64 { return s.tokenRate },
		"tandem_node_tokens_per_step":     func() float64 { return float64(s.engine.TokensPerStep) },
		"tandem_node_held_bytes":          func() float64 { return float64(n.memory.CountReferenced()) * float64(s.blockSize) },
		"tandem_node_sessions_generating": n.countGenerating,
	}); err != nil {
		return err
	}
	failure := make(chan error)
	go func() { failure <- n.acceptGateways(listener) }()
	go func() { failure <- n.runJobs(ctx) }()
	go func() {
		failure <- n.runSteps(ctx, time.Duration(float64(n.engine.TokensPerStep)*float64(time.Second)/s.tokenRate))
	}()
	return <-failure
}

func (n *node) countGenerating() float64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return float64(len(n.generating))
}

func (n *node) acceptGateways(listener net.Listener) error {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go func() {
			defer connection.Close()
			for decoder, encoder := gob.NewDecoder(connection), gob.NewEncoder(connection); ; {
				next := job{gateway: encoder}
				if decoder.Decode(&next.assignment) != nil {
					return
				}
				n.jobs <- next
			}
		}()
	}
}

// runJobs restores and prefills one sequence at a time, beside the steps.
func (n *node) runJobs(ctx context.Context) (err error) {
	sequences := map[uint64]*sequence{}
	for err == nil {
		next := <-n.jobs
		s := sequences[next.SequenceID]
		if next.Delete {
			delete(sequences, next.SequenceID)
			err = n.deleteSequence(ctx, s)
			continue
		}
		if s == nil {
			if s, err = n.openSequence(ctx, &next); err != nil {
				break
			}
			sequences[s.id] = s
		}
		err = n.startTurn(ctx, s, &next)
	}
	return err
}

func (n *node) startTurn(ctx context.Context, s *sequence, turn *job) error {
	if len(turn.Input) > 0 {
		s.context.Tokens = append(s.context.Tokens, turn.Input...)
		s.context.OutputStart = len(s.context.Tokens)
		if err := n.prefillSequence(ctx, s, !n.engine.InstantPrompts); err != nil {
			return err
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	s.remainingTokens = turn.MaxTokens
	n.generating = append(n.generating, s)
	return nil
}

func (n *node) deleteSequence(ctx context.Context, s *sequence) error {
	n.mutex.Lock()
	n.generating = slices.DeleteFunc(n.generating, func(other *sequence) bool { return other == s })
	n.mutex.Unlock()
	s.blocks.release()
	if n.valkey == nil {
		return nil
	}
	return n.valkey.deleteBlocks(ctx, s)
}

func (n *node) runSteps(ctx context.Context, interval time.Duration) (err error) {
	for ticks := time.Tick(interval); err == nil; err = n.step(ctx) {
		<-ticks
	}
	return err
}

// step generates the tokens of each running turn, saves them and then sends them.
func (n *node) step(ctx context.Context) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	count := len(n.generating)
	if count == 0 {
		return nil
	}
	tokens := make([]token, 0, count*n.engine.TokensPerStep)
	messages := map[*gob.Encoder][]*token{}
	for _, s := range n.generating {
		for range min(n.engine.TokensPerStep, s.remainingTokens) {
			var event engine.Event
			if err := s.generator.GenerateToken(&event); err != nil {
				return err
			}
			s.remainingTokens--
			s.context.Tokens = append(s.context.Tokens, event.Token)
			s.context.State = event.State
			tokens = append(tokens, token{SequenceID: s.id, Value: event.Token, Text: event.Text})
			messages[s.gateway] = append(messages[s.gateway], &tokens[len(tokens)-1])
		}
		tokens[len(tokens)-1].State = s.context.State
	}
	if n.valkey != nil {
		if err := n.valkey.saveTokens(ctx, n.generating, tokens); err != nil {
			return err
		}
	}
	n.generating = slices.DeleteFunc(n.generating, func(s *sequence) bool { return s.remainingTokens == 0 })
	for gateway, message := range messages {
		if err := gateway.Encode(message); err != nil {
			return err
		}
	}
	return nil
}
