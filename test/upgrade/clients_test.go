package upgrade_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
)

const (
	blockSize    = 256
	answerTokens = 16
	pauseLimit   = 3 * time.Second
)

var sharedPrompt = strings.Repeat("All sessions start with this text. ", 100)

// sessionClient verifies every token of one session of the model fake-random.
type sessionClient struct {
	client    *client.Client
	verifier  *fake.Verifier
	maxTokens int
	// name, if set, is the session's ID. It also starts the prompt, so that no cache decides the placement.
	name        string
	id          string
	lastEventID uint64
}

func (s *sessionClient) openTurn(ctx context.Context) (*client.Stream, error) {
	if s.id == "" {
		s.verifier = fake.NewVerifier(fake.RandomModel, 0, blockSize)
		s.verifier.AppendInput(s.name + sharedPrompt)
		return s.client.CreateSession(ctx, client.CreateRequest{ID: s.name, Model: fake.RandomModel, Prompt: s.name + sharedPrompt, MaxTokens: s.maxTokens})
	}
	s.verifier.AppendInput("next")
	return s.client.StartTurn(ctx, s.id, client.TurnRequest{After: s.lastEventID, Input: "next", MaxTokens: s.maxTokens})
}

func (s *sessionClient) runTurn(ctx context.Context) error {
	lastEventAt := time.Now()
	stream, err := s.openTurn(ctx)
	if err != nil {
		return fmt.Errorf("session %q: %w", s.id, err)
	}
	defer stream.Close()
	s.id = stream.SessionID()
	for event, err := range stream.Events() {
		if pause := time.Since(lastEventAt); err == nil && pause > pauseLimit {
			err = fmt.Errorf("a pause of %v exceeds %v", pause, pauseLimit)
		}
		lastEventAt = time.Now()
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

// balancer sends each request to the next gateway, and skips one that is down or draining.
type balancer struct {
	gateways     []string
	requestCount int
}

// sendRequest decodes a successful response into result.
func (b *balancer) sendRequest(ctx context.Context, method, path string, body, result any) (sessionID string, err error) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // Strings and numbers always encode.
	}
	for deadline := time.Now().Add(pauseLimit); time.Now().Before(deadline); {
		b.requestCount++
		request, _ := http.NewRequestWithContext(ctx, method, b.gateways[b.requestCount%len(b.gateways)]+path, bytes.NewReader(encoded))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Authorization", "Bearer "+completionsKey)
		var response *http.Response
		if response, err = http.DefaultClient.Do(request); err != nil {
			continue
		}
		content, readError := io.ReadAll(response.Body)
		response.Body.Close()
		if readError == nil && response.StatusCode == http.StatusOK {
			return response.Header.Get("Tandem-Session-Id"), json.Unmarshal(content, result)
		}
		err = fmt.Errorf("%s %s: status %d, body %s", method, request.URL, response.StatusCode, content)
		if readError == nil && !bytes.Contains(content, []byte(client.CodeGatewayDraining)) {
			break
		}
	}
	return "", err
}

// predictAnswer appends messages and their answer to verifier.
func predictAnswer(verifier *fake.Verifier, messages ...engine.Message) (answer string) {
	tokens, _ := fake.RenderInput(engine.Input{Model: fake.Model, Messages: messages}) // Plain text always renders.
	verifier.AppendTokens(tokens)
	for range answerTokens {
		token := verifier.PredictToken()
		text := string(fake.AppendText(nil, token))
		answer += text
		_ = verifier.CheckToken(token, text)
	}
	return answer
}

// chatClient resends its history, and verifies every answer.
type chatClient struct {
	balancer
	messages  []engine.Message
	sessionID string
	turnCount atomic.Int64
	// continuedCount counts the turns that ran in the session of the previous one.
	continuedCount atomic.Int64
}

func (c *chatClient) runTurn(ctx context.Context) error {
	var messages []map[string]any
	for _, message := range c.messages {
		messages = append(messages, map[string]any{"role": message.Role, "content": message.Text})
	}
	var completion struct {
		Choices []struct{ Message struct{ Content string } }
	}
	body := map[string]any{"model": fake.Model, "max_tokens": answerTokens, "messages": messages}
	sessionID, err := c.sendRequest(ctx, http.MethodPost, "/v1/chat/completions", body, &completion)
	if err != nil {
		return err
	}
	expected := predictAnswer(fake.NewVerifier(fake.Model, 0, blockSize), c.messages...)
	if len(completion.Choices) != 1 || completion.Choices[0].Message.Content != expected {
		return fmt.Errorf("the completion is %+v, expected the text %q", completion, expected)
	}
	c.messages = append(c.messages, engine.Message{Role: engine.RoleAssistant, Text: expected}, engine.Message{Role: engine.RoleUser, Text: "next"})
	if sessionID == c.sessionID {
		c.continuedCount.Add(1)
	}
	c.sessionID = sessionID
	c.turnCount.Add(1)
	return nil
}

type storedResponse struct {
	ID, Status string
	Output     []struct{ Content []struct{ Text string } }
}

// responseClient extends a chain of stored responses, and verifies that the earlier ones do not change.
type responseClient struct {
	balancer
	verifier  *fake.Verifier
	responses []storedResponse
}

func (r *responseClient) runTurn(ctx context.Context) error {
	body := map[string]any{"model": fake.Model, "max_output_tokens": answerTokens, "input": sharedPrompt}
	if len(r.responses) == 0 {
		r.verifier = fake.NewVerifier(fake.Model, 0, blockSize)
	} else {
		body["previous_response_id"] = r.responses[len(r.responses)-1].ID
	}
	var created storedResponse
	if _, err := r.sendRequest(ctx, http.MethodPost, "/v1/responses", body, &created); err != nil {
		return err
	}
	expected := predictAnswer(r.verifier, engine.Message{Role: engine.RoleUser, Text: sharedPrompt})
	if len(created.Output) != 1 || len(created.Output[0].Content) != 1 || created.Output[0].Content[0].Text != expected {
		return fmt.Errorf("the response is %+v, expected the text %q", created, expected)
	}
	r.responses = append(r.responses, created)
	return r.checkStoredResponses(ctx)
}

// checkStoredResponses reads each response from each gateway.
func (r *responseClient) checkStoredResponses(ctx context.Context) error {
	for _, expected := range r.responses {
		for range r.gateways {
			var actual storedResponse
			if _, err := r.sendRequest(ctx, http.MethodGet, "/v1/responses/"+expected.ID, nil, &actual); err != nil {
				return err
			}
			if !reflect.DeepEqual(actual, expected) {
				return fmt.Errorf("the stored response is %+v, expected %+v", actual, expected)
			}
		}
	}
	return nil
}
