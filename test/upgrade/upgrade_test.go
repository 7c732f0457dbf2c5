// Package upgrade_test rolls a loaded cluster of real processes across protocol versions.
package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
	"github.com/caldera-inference/tandem/internal/operations/cli"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	blockSize = 256
	// clientCount is the number of clients of each kind: streaming, idle and chatting.
	clientCount = 8
)

var sharedPrompt = strings.Repeat("All sessions start with this text. ", 100)

// TestMain lets the test binary stand in for tandem when it is started as a member.
func TestMain(m *testing.M) {
	if len(os.Args) == 1 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
	} else if cli.NewCommand().Execute() != nil {
		os.Exit(1)
	}
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sessionClient verifies every token of one session of the model fake-random.
type sessionClient struct {
	client      *client.Client
	verifier    *fake.Verifier
	id          string
	lastEventID uint64
}

func (s *sessionClient) openTurn(ctx context.Context) (*client.Stream, error) {
	if s.id == "" {
		s.verifier = fake.NewVerifier(fake.RandomModel, 0, blockSize)
		s.verifier.AppendInput(sharedPrompt)
		return s.client.CreateSession(ctx, client.CreateRequest{Model: fake.RandomModel, Prompt: sharedPrompt, MaxTokens: 30})
	}
	s.verifier.AppendInput("next")
	return s.client.StartTurn(ctx, s.id, client.TurnRequest{After: s.lastEventID, Input: "next", MaxTokens: 30})
}

func (s *sessionClient) runTurn(ctx context.Context) error {
	stream, err := s.openTurn(ctx)
	if err != nil {
		return fmt.Errorf("session %q: %w", s.id, err)
	}
	defer stream.Close()
	s.id = stream.SessionID()
	for event, err := range stream.Events() {
		if err == nil && event.Done == nil {
			err = s.verifier.CheckToken(event.Token, event.Text)
		}
		if err != nil {
			return fmt.Errorf("session %q after event %d: %w", s.id, s.lastEventID, err)
		}
		s.lastEventID = event.ID
	}
	return nil
}

// chatClient resends its history, and verifies every answer.
type chatClient struct {
	gateways  []string
	messages  []engine.Message
	sessionID string
	// continuedCount counts the turns, of turnCount, that ran in the session of the previous one.
	turnCount, continuedCount atomic.Int64
}

// postMessages tries the next gateway if one is down or draining, as a load balancer does.
func (c *chatClient) postMessages() (content []byte, sessionID string, err error) {
	var messages []map[string]any
	for _, message := range c.messages {
		messages = append(messages, map[string]any{"role": message.Role, "content": message.Text})
	}
	body, err := json.Marshal(map[string]any{"model": fake.Model, "max_tokens": 8, "messages": messages})
	if err != nil {
		return nil, "", err
	}
	index := int(c.turnCount.Load())
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); index++ {
		var response *http.Response
		response, err = http.Post(c.gateways[index%len(c.gateways)]+"/v1/chat/completions", "application/json", bytes.NewReader(body))
		if err != nil {
			continue
		}
		content, err = io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil && !bytes.Contains(content, []byte("gateway_draining")) {
			return content, response.Header.Get("Tandem-Session-Id"), nil
		}
	}
	return content, "", err
}

func (c *chatClient) runTurn(context.Context) error {
	content, sessionID, err := c.postMessages()
	if err != nil {
		return err
	}
	tokens, err := fake.RenderInput(engine.Input{Model: fake.Model, Messages: c.messages})
	if err != nil {
		return err
	}
	verifier, expected := fake.NewVerifier(fake.Model, 0, blockSize), ""
	verifier.AppendTokens(tokens)
	for range 8 {
		token := verifier.PredictToken()
		text := string(fake.AppendText(nil, token))
		expected += text
		_ = verifier.CheckToken(token, text)
	}
	var parsed struct {
		Choices []struct{ Message struct{ Content string } }
	}
	if json.Unmarshal(content, &parsed) != nil || len(parsed.Choices) != 1 || parsed.Choices[0].Message.Content != expected {
		return fmt.Errorf("the response is %s, expected the text %q", content, expected)
	}
	c.messages = append(c.messages, engine.Message{Role: engine.RoleAssistant, Text: expected}, engine.Message{Role: engine.RoleUser, Text: "next"})
	if sessionID == c.sessionID {
		c.continuedCount.Add(1)
	}
	c.sessionID = sessionID
	c.turnCount.Add(1)
	return nil
}

// countContinuedTurns returns how many of the next turns of chats run in their previous session.
func countContinuedTurns(t *testing.T, chats []*chatClient) (count int64) {
	waitForTurns := func() {
		var targets []int64
		for _, chat := range chats {
			targets = append(targets, chat.turnCount.Load()+2)
		}
		for index, chat := range chats {
			gatewaytest.WaitUntil(t, "a chat has had two more turns", func() bool { return chat.turnCount.Load() >= targets[index] })
		}
	}
	for _, sign := range []int64{-1, 1} {
		waitForTurns()
		for _, chat := range chats {
			count += sign * chat.continuedCount.Load()
		}
	}
	return count
}

// restartAllMembers uses an order in which each version's gateway meets both versions' nodes.
func restartAllMembers(t *testing.T, local *cluster.Cluster, version string) {
	for _, member := range slices.Concat(local.Gateways[:1], local.Nodes, local.Gateways[1:]) {
		checkError(t, local.Signal(member, syscall.SIGTERM))
		checkError(t, local.WaitForExit(t.Context(), member))
		member.SetFlag("max-protocol-version", version)
		checkError(t, local.Restart(t.Context(), member))
		checkError(t, local.WaitUntilReady(t.Context(), member))
	}
}

// Version 3 adds messages, and fields to requests and log entries. Its visible effect is
// that a resent history continues its session.
func TestRollForwardAndBack(t *testing.T) {
	local, err := cluster.Start(t.Context(), cluster.Options{
		Directory: t.TempDir(), NodeCount: 4, GatewayCount: 2, NodeMemoryBytes: 256 << 20,
		NodeArguments:    []string{fmt.Sprint("--block-size=", blockSize), "--max-protocol-version=2"},
		GatewayArguments: []string{"--max-protocol-version=2"},
	})
	checkError(t, err)
	defer local.Stop()
	gateways := []string{local.Gateways[0].URL, local.Gateways[1].URL}
	shared, err := client.New(client.Config{Gateways: gateways})
	checkError(t, err)

	var isFinished atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isFinished.Store(true)
	repeatTurns := func(runTurn func(context.Context) error) {
		for !isFinished.Load() {
			if err := runTurn(t.Context()); err != nil {
				t.Error(err)
				return
			}
		}
	}
	var chats []*chatClient
	for index := range clientCount {
		chat := &chatClient{gateways: gateways, messages: []engine.Message{{Role: engine.RoleUser, Text: fmt.Sprint(sharedPrompt, index)}}}
		chats = append(chats, chat)
		group.Go(func() { repeatTurns(chat.runTurn) })
		group.Go(func() { repeatTurns((&sessionClient{client: shared}).runTurn) })
	}

	var idleSessions []*sessionClient
	for step, version := range []string{"2", "3", "2"} {
		if step > 0 {
			restartAllMembers(t, local, version)
		}
		if count := countContinuedTurns(t, chats); (version == "2" && count > 0) || (version == "3" && count < clientCount) {
			t.Errorf("%d turns continued their session at version %s", count, version)
		}
		for range clientCount {
			idleSessions = append(idleSessions, &sessionClient{client: shared})
		}
		var turns sync.WaitGroup
		for _, session := range idleSessions {
			turns.Go(func() {
				if err := session.runTurn(t.Context()); err != nil {
					t.Errorf("at version %s: %v", version, err)
				}
			})
		}
		turns.Wait()
	}
}
