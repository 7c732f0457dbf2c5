package sessionapi_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

// collectTurn returns a turn's text and deltas by type, and its finish reason.
func collectTurn(t *testing.T, stream *client.Stream, err error) map[string]string {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	output := map[string]string{}
	for event, err := range stream.Events() {
		if err != nil {
			t.Fatal(err)
		}
		output["text"] += event.Text
		for _, delta := range event.Deltas {
			output[delta.Type] += delta.Text
		}
		if event.Done != nil {
			output["finish_reason"] = event.Done.FinishReason
		}
	}
	return output
}

func TestToolsAndFormats(t *testing.T) {
	sessions, err := client.New(client.Config{Gateways: []string{gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}})
	if err != nil {
		t.Fatal(err)
	}
	schema := json.RawMessage(`{"type":"object","properties":{"river":{"const":"the Nile"}},"required":["river"]}`)
	const expectedJSON = `{"river":"the Nile"}`

	options := client.Options{Tools: []client.Tool{{Name: "depth", Parameters: schema}}, ReasoningEffort: "low", Temperature: new(0.5)}
	stream, err := sessions.CreateSession(t.Context(), client.CreateRequest{ID: "a", Model: "fake-agent", Prompt: "Hi", Options: options})
	output := collectTurn(t, stream, err)
	if output[client.DeltaReasoning] == "" || output[client.DeltaToolName] != "depth" ||
		output[client.DeltaToolArguments] != expectedJSON || output["finish_reason"] != "tool_calls" {
		t.Errorf("first turn is %q, expected reasoning and a call of depth", output)
	}

	options = client.Options{Format: &client.Format{Type: "json_schema", Schema: schema}}
	stream, err = sessions.StartTurn(t.Context(), "a", client.TurnRequest{After: stream.LastEventID(), Input: "8 m", Options: options})
	output = collectTurn(t, stream, err)
	if output["text"] != expectedJSON || output["finish_reason"] != "stop" {
		t.Errorf("second turn is %q, expected the text %s", output, expectedJSON)
	}
	gatewaytest.WaitUntil(t, "the standby is complete", func() bool {
		status, err := sessions.GetStatus(t.Context(), "a")
		return err == nil && status.Standby != "" && status.CompleteCopies == 3
	})

	stream, err = sessions.CreateSession(t.Context(), client.CreateRequest{ID: "b", Model: "fake", MaxTokens: 1})
	collectTurn(t, stream, err)
	_, turnErr := sessions.StartTurn(t.Context(), "b", client.TurnRequest{After: stream.LastEventID()})
	_, createErr := sessions.CreateSession(t.Context(), client.CreateRequest{Model: "fake"})
	for _, err := range []error{turnErr, createErr} {
		if err == nil || !strings.Contains(err.Error(), "max_tokens is required") {
			t.Errorf("error is %v, expected that an endless model requires max_tokens", err)
		}
	}
}
