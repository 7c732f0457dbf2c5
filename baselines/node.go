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
	engine engine.Engine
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
	n := &node{jobs: make(chan job)}
	s.engine.BlockSize = int(s.blockSize)
	if n.engine, err = fake.New(s.engine); err != nil {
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
		"tandem_node_held_bytes":          func() float64 { return float64(n.memory.CountReferenced()) * float64(s.blockSize) },
		"tandem_node_sessions_generating": n.countGenerating,
	}); err != nil {
		return err
	}
	failure := make(chan error)
	go func() { failure <- n.acceptGateways(listener) }()
	go func() { failure <- n.runJobs(ctx) }()
	go func() { failure <- n.runSteps(ctx, time.Duration(float64(time.Second)/s.tokenRate)) }()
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
	for input := turn.Input; len(input) > 0; {
		count, err := s.Prefill(ctx, input)
		// The first step saves the remainder, so a short input costs no round trip.
		if err == nil && n.valkey != nil && s.blocks.Len()-s.savedBlockCount >= blockBatchSize {
			err = n.valkey.saveTokens(ctx, []*sequence{s}, nil)
		}
		if err != nil {
			return err
		}
		input = input[count:]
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
	s.Close()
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

// step generates a token for each running turn, saves them and then sends them.
func (n *node) step(ctx context.Context) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	count := len(n.generating)
	if count == 0 {
		return nil
	}
	batch, outputs, tokens := make([]engine.Sequence, count), make([]engine.Output, count), make([]token, count)
	for index, s := range n.generating {
		batch[index] = s.Sequence
	}
	n.engine.Step(ctx, batch, outputs)
	messages := map[*gob.Encoder][]*token{}
	for index, s := range n.generating {
		if err := outputs[index].Err; err != nil {
			return err
		}
		s.remainingTokens--
		tokens[index] = token{SequenceID: s.id, Value: outputs[index].Token, Text: outputs[index].Text, State: s.AppendState(nil)}
		messages[s.gateway] = append(messages[s.gateway], &tokens[index])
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
