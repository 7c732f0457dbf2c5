// Command agent runs a tool loop against Tandem with the official OpenAI SDK.
//
// It has no code for node failures, which do not interrupt a stream. It resumes a
// stream only when the connection to the gateway breaks.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/openai/openai-go/v3/packages/ssestream"
	"github.com/openai/openai-go/v3/responses"
)

// maxResumeCount limits the reconnections of one response.
const maxResumeCount = 5

var countWordsTool = responses.ToolParamOfFunction("count_words", map[string]any{
	"type":       "object",
	"properties": map[string]any{"text": map[string]string{"type": "string"}},
	"required":   []string{"text"},
}, false)

func main() {
	baseURL := flag.String("base-url", "http://127.0.0.1:8080/v1", "the gateway's URL, followed by /v1")
	model := flag.String("model", "fake-agent", "the model")
	seed := flag.Uint64("seed", 1, "the sampling seed")
	maxTokens := flag.Int64("max-tokens", 1000, "the token limit of each response")
	maxSteps := flag.Int("steps", 10, "the largest number of responses")
	flag.Parse()
	log.SetFlags(0)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	// The SDK reads the API key, if the gateway needs one, from OPENAI_API_KEY.
	a := agent{client: openai.NewClient(option.WithBaseURL(*baseURL))}
	request := responses.ResponseNewParams{
		Model:           *model,
		Instructions:    openai.String("Use count_words to count words."),
		Tools:           []responses.ToolUnionParam{countWordsTool},
		Input:           responses.ResponseNewParamsInputUnion{OfString: openai.String("How many words has this question?")},
		MaxOutputTokens: openai.Int(*maxTokens),
		Background:      openai.Bool(true), // A broken connection does not cancel the response.
	}
	request.SetExtraFields(map[string]any{"seed": *seed})
	err := a.runToolLoop(ctx, request, *maxSteps)
	stop()
	for _, id := range a.responseIDs {
		err = errors.Join(err, a.client.Responses.Delete(context.Background(), id))
	}
	if err != nil {
		log.Fatal(err)
	}
}

type agent struct {
	client      openai.Client
	responseIDs []string
	// response is the latest response, and sequenceNumber that of its last event.
	response       responses.Response
	sequenceNumber int64
}

// runToolLoop answers the model's tool calls until a response has none.
func (a *agent) runToolLoop(ctx context.Context, request responses.ResponseNewParams, maxSteps int) error {
	for range maxSteps {
		if err := a.streamResponse(ctx, request); err != nil {
			return err
		}
		fmt.Println()
		usage := a.response.Usage
		log.Printf("%d input tokens, of which %d cached", usage.InputTokens, usage.InputTokensDetails.CachedTokens)

		var results responses.ResponseInputParam
		for _, item := range a.response.Output {
			if item.Type == "function_call" {
				result := responses.ResponseInputItemParamOfFunctionCallOutput(countWords(item.AsFunctionCall().Arguments))
				result.OfFunctionCallOutput.CallID = openai.String(item.CallID)
				results = append(results, result)
			}
		}
		if len(results) == 0 {
			break
		}
		request.PreviousResponseID = openai.String(a.response.ID)
		request.Input = responses.ResponseNewParamsInputUnion{OfInputItemList: results}
	}
	return nil
}

// countWords runs the tool, and returns its result or its error for the model.
func countWords(arguments string) string {
	var query struct{ Text string }
	if err := json.Unmarshal([]byte(arguments), &query); err != nil {
		return err.Error()
	}
	return strconv.Itoa(len(strings.Fields(query.Text)))
}

// streamResponse prints the text and the arguments of one response exactly once.
func (a *agent) streamResponse(ctx context.Context, request responses.ResponseNewParams) error {
	err := a.printEvents(a.client.Responses.NewStreaming(ctx, request))
	for resumeCount := 0; a.isInProgress() && ctx.Err() == nil && resumeCount < maxResumeCount; resumeCount++ {
		log.Printf("\nresuming after event %d: %v", a.sequenceNumber, err)
		cursor := responses.ResponseGetParams{StartingAfter: openai.Int(a.sequenceNumber)}
		err = a.printEvents(a.client.Responses.GetStreaming(ctx, a.response.ID, cursor))
	}
	return err
}

func (a *agent) isInProgress() bool { return a.response.Status == responses.ResponseStatusInProgress }

func (a *agent) printEvents(stream *ssestream.Stream[responses.ResponseStreamEventUnion]) error {
	defer stream.Close()
	for stream.Next() {
		event := stream.Current()
		a.sequenceNumber = event.SequenceNumber
		switch event.Type {
		case "response.created":
			a.response = event.Response
			log.Print(a.response.ID)
		case "response.output_text.delta", "response.function_call_arguments.delta":
			fmt.Print(event.Delta)
		case "response.completed", "response.incomplete":
			a.response = event.Response
			return nil
		}
	}
	return cmp.Or(stream.Err(), io.ErrUnexpectedEOF)
}
