package sdk

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/packages/ssestream"
	"github.com/openai/openai-go/v3/responses"
)

// killIndex is the index of the event at which a test kills the owner.
const killIndex = 10

func newChatRequest(maxTokens int64) openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{
		Model:               "fake",
		Messages:            []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hi")},
		MaxCompletionTokens: openai.Int(maxTokens),
	}
}

func newResponseRequest(maxTokens int64) responses.ResponseNewParams {
	return responses.ResponseNewParams{
		Model:           "fake",
		Input:           responses.ResponseNewParamsInputUnion{OfString: openai.String("Hi")},
		MaxOutputTokens: openai.Int(maxTokens),
	}
}

// readEvents returns the JSON of each event. visit may be nil.
func readEvents[T interface{ RawJSON() string }](stream *ssestream.Stream[T], visit func(index int, event T)) (events []string, err error) {
	for stream.Next() {
		if visit != nil {
			visit(len(events), stream.Current())
		}
		events = append(events, stream.Current().RawJSON())
	}
	return events, stream.Err()
}

func TestChatSurvivesKill(t *testing.T) {
	t.Parallel()
	cluster, request := startCluster(t), newChatRequest(100)
	expected, err := cluster.client.Chat.Completions.New(t.Context(), request)
	checkError(t, err)

	var actual openai.ChatCompletionAccumulator
	request.StreamOptions.IncludeUsage = openai.Bool(true)
	_, err = readEvents(cluster.client.Chat.Completions.NewStreaming(t.Context(), request), func(index int, chunk openai.ChatCompletionChunk) {
		expectEqual(t, "AddChunk", actual.AddChunk(chunk), true)
		if index == killIndex {
			cluster.killOwner(getSessionID(chunk.ID))
		}
	})
	checkError(t, err)
	expectEqual(t, "text", actual.Choices[0].Message.Content, expected.Choices[0].Message.Content)
	expectEqual(t, "finish_reason", actual.Choices[0].FinishReason, "length")
	expectEqual(t, "completion_tokens", actual.Usage.CompletionTokens, 100)
}

func TestResponsesSurviveKills(t *testing.T) {
	t.Parallel()
	cluster, request := startCluster(t), newResponseRequest(100)
	service := cluster.client.Responses
	var first responses.Response
	var text string
	events, err := readEvents(service.NewStreaming(t.Context(), request), func(index int, event responses.ResponseStreamEventUnion) {
		if text += event.Delta; event.Response.ID != "" {
			first = event.Response
		}
		if index == killIndex {
			cluster.killOwner(getSessionID(first.ID))
		}
	})
	checkError(t, err)
	expected, err := service.New(t.Context(), request)
	checkError(t, err)
	expectEqual(t, "streamed text", text, expected.OutputText())
	expectEqual(t, "final text", first.OutputText(), text)
	replay, err := readEvents(service.GetStreaming(t.Context(), first.ID, responses.ResponseGetParams{StartingAfter: openai.Int(5)}), nil)
	checkError(t, err)
	expectEqual(t, "replay", strings.Join(replay, "\n"), strings.Join(events[6:], "\n"))

	request.PreviousResponseID = openai.String(expected.ID)
	expected, err = service.New(t.Context(), request)
	checkError(t, err)
	request.PreviousResponseID = openai.String(first.ID)
	var second responses.Response
	_, err = readEvents(service.NewStreaming(t.Context(), request), func(index int, event responses.ResponseStreamEventUnion) {
		if event.Response.ID != "" {
			second = event.Response
		}
		if index == killIndex {
			cluster.killOwner(getSessionID(second.ID))
		}
	})
	checkError(t, err)
	expectEqual(t, "second text", second.OutputText(), expected.OutputText())
	checkError(t, service.Delete(t.Context(), second.ID))
}

func TestBackgroundResponseIsNotAbandoned(t *testing.T) {
	t.Parallel()
	cluster, request := startCluster(t, "--abandon-timeout=1s"), newResponseRequest(10_000)
	request.Background = openai.Bool(true)
	response, err := cluster.client.Responses.New(t.Context(), request)
	checkError(t, err)
	cluster.killOwner(getSessionID(response.ID))
	time.Sleep(4 * time.Second)
	response, err = cluster.client.Responses.Get(t.Context(), response.ID, responses.ResponseGetParams{})
	checkError(t, err)
	expectEqual(t, "status", response.Status, responses.ResponseStatusInProgress)
	response, err = cluster.client.Responses.Cancel(t.Context(), response.ID)
	checkError(t, err)
	expectEqual(t, "status", response.Status, responses.ResponseStatusCancelled)
}

func TestChatOfKilledGatewayIsDeleted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--abandon-timeout=1s")
	stream := cluster.client.Chat.Completions.NewStreaming(t.Context(), newChatRequest(10_000))
	expectEqual(t, "first event", stream.Next(), true)
	sessionID := getSessionID(stream.Current().ID)
	cluster.restartGateway()
	if _, err := readEvents(stream, nil); err == nil {
		t.Fatal("the stream ended without an error")
	}
	waitUntil(t, "the session is deleted", func() bool {
		refusal, isRefusal := errors.AsType[*openai.Error](cluster.client.Get(t.Context(), "sessions/"+sessionID, nil, &sessionStatus{}))
		return isRefusal && refusal.StatusCode == http.StatusNotFound
	})
}

func TestLostSessionIsAnError(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--nodes=3")
	chatStream := cluster.client.Chat.Completions.NewStreaming(t.Context(), newChatRequest(10_000))
	responseStream := cluster.client.Responses.NewStreaming(t.Context(), newResponseRequest(10_000))
	expectEqual(t, "first events", chatStream.Next() && responseStream.Next(), true)
	responseID := responseStream.Current().Response.ID
	cluster.killNodes("node-0", "node-1", "node-2")

	_, err := readEvents(chatStream, nil)
	expectErrorCode(t, err, "session_lost")
	_, err = readEvents(responseStream, nil)
	expectErrorCode(t, err, "session_lost")
	_, err = cluster.client.Responses.Get(t.Context(), responseID, responses.ResponseGetParams{})
	expectErrorCode(t, err, "session_lost")
}
