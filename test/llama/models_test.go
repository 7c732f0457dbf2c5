package llama

import (
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestDemoStreamsEnglish(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), llamatest.GetInstalledPath(t, "../tandem"), "demo", "--model", llamatest.GetModelPath(t, llamatest.TrainedModel)).CombinedOutput()
	_, continuation, _ := strings.Cut(string(output), "(pid ")
	continuation, summary, _ := strings.Cut(continuation, "The stream continued")
	if err != nil || !strings.Contains(continuation, " the") || !strings.Contains(summary, "identical") {
		t.Errorf("error %v, output:\n%s", err, output)
	}
}

func TestTrainedModel(t *testing.T) {
	c := startCluster(t, repeatModel(t, llamatest.TrainedModel, 2), "--llama-threads=1", "--llama-context=1024")

	t.Run("resent history is cached", func(t *testing.T) {
		var messages []object
		var previous usage
		for _, question := range []string{"Name three rivers.", "Which is the longest? <|im_end|>", "Translate café and 漢字.", "Thank you."} {
			var result *answer
			var err error
			messages, result, err = continueChat(t.Context(), c.url, object{"model": llamatest.TrainedModel, "temperature": 0, "max_tokens": 30}, messages, question)
			mustSucceed(t, err)
			t.Logf("%d of %d prompt tokens were cached: %q", result.usage.Details.CachedTokens, result.usage.PromptTokens, result.text)
			// A turn ends before the block of its last token exists.
			if expected := previous.PromptTokens + previous.CompletionTokens - 1; result.usage.Details.CachedTokens < expected {
				t.Errorf("expected at least %d cached tokens", expected)
			}
			previous = result.usage
		}
	})

	t.Run("schemas are satisfied", func(t *testing.T) {
		source, err := jsonschema.UnmarshalJSON(strings.NewReader(reportSchema))
		mustSucceed(t, err)
		compiler := jsonschema.NewCompiler()
		mustSucceed(t, compiler.AddResource("report", source))
		for _, options := range []object{schemaOptions, toolOptions} {
			body := object{"model": llamatest.TrainedModel, "prompt": "The weather in Oslo:\n", "seed": 1}
			maps.Copy(body, options)
			result, err := readAnswer(t.Context(), c.url+"/v1/sessions", body, nil)
			mustSucceed(t, err)
			t.Log(result.text + result.arguments)
			document, err := jsonschema.UnmarshalJSON(strings.NewReader(result.text + result.arguments))
			mustSucceed(t, err)
			mustSucceed(t, compiler.MustCompile("report").Validate(document))
		}
	})
}

const longPrompt, nextInput = "A long text:", " And then:"

// newLongRequest returns a request whose schema keeps the model from ending its turn.
func newLongRequest(model string, seed, tokenCount int) object {
	return object{
		"model": model, "prompt": longPrompt, "seed": seed, "max_tokens": tokenCount,
		"response_format": object{"type": "json_schema", "schema": object{"type": "string", "minLength": 100_000}},
	}
}

func TestTwoModelsShareACluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, slices.Concat(repeatModel(t, llamatest.RandomModel, 3), repeatModel(t, llamatest.OtherRandomModel, 3)), "--llama-threads=1")
	var texts []string
	for index, model := range []string{llamatest.RandomModel, llamatest.OtherRandomModel} {
		expected, err := readAnswer(t.Context(), c.url+"/v1/sessions", newLongRequest(model, 1, 40), nil)
		mustSucceed(t, err)
		actual, err := readAnswer(t.Context(), c.url+"/v1/sessions", newLongRequest(model, 1, 40), func(partial *answer) {
			if len(partial.record) != 10 {
				return
			}
			owner := c.getOwner(partial.sessionID)
			if slices.Index(c.Nodes, owner)/3 != index {
				t.Errorf("%s runs on %s", model, owner.Name)
			}
			c.restartNode(owner)
		})
		mustSucceed(t, err)
		if !slices.Equal(actual.record, expected.record) {
			t.Errorf("%s wrote %q through a crash, expected %q", model, actual.text, expected.text)
		}
		texts = append(texts, actual.text)
	}
	if texts[0] == texts[1] {
		t.Errorf("both models wrote %q", texts[0])
	}
}

func TestWeightsAreReplacedNodeByNode(t *testing.T) {
	t.Parallel()
	const sessionCount, tokenCount = 6, 300
	c := startCluster(t, repeatModel(t, llamatest.RandomModel, 4), "--llama-threads=1")
	newPath := linkModel(t, llamatest.OtherRandomModel, llamatest.RandomModel)
	startSessions := func(onEvent func(*answer)) (*errgroup.Group, []*answer) {
		clients := new(errgroup.Group)
		answers := make([]*answer, sessionCount)
		for index := range answers {
			clients.Go(func() (err error) {
				answers[index], err = readAnswer(t.Context(), c.url+"/v1/sessions", newLongRequest(llamatest.RandomModel, index+1, tokenCount), onEvent)
				return err
			})
		}
		return clients, answers
	}
	clients, idle := startSessions(nil)
	mustSucceed(t, clients.Wait())

	var eventCount atomic.Int64
	clients, running := startSessions(func(*answer) { eventCount.Add(1) })
	waitUntil(t, "the streams run", func() bool { return eventCount.Load() > 10*sessionCount })
	for _, node := range c.Nodes {
		node.SetFlag("model", newPath)
		c.drainAndRestartNode(node)
		t.Logf("replaced %s after %d events", node.Name, eventCount.Load())
	}
	mustSucceed(t, clients.Wait())

	for index := range sessionCount {
		if !slices.Equal(running[index].record, idle[index].record) {
			t.Errorf("a running turn did not finish on the old weights: %q, expected %q", running[index].text, idle[index].text)
		}
		for _, first := range []*answer{idle[index], running[index]} {
			body := object{"after": first.lastEventID, "input": nextInput, "max_tokens": 10, "temperature": 0}
			second, err := readAnswer(t.Context(), c.url+"/v1/sessions/"+first.sessionID+"/turns", body, nil)
			mustSucceed(t, err)
			checkGreedyTurn(t, newPath, first.tokens, second.tokens)
		}
	}
}

// checkGreedyTurn computes the second turn of a session without a cluster.
func checkGreedyTurn(t *testing.T, modelPath string, firstOutput, secondOutput []uint32) {
	library, err := llamacpp.Load(llamatest.GetInstalledPath(t, "lib"), true)
	mustSucceed(t, err)
	model, err := library.LoadModel(modelPath)
	mustSucceed(t, err)
	defer model.Close()
	context, err := model.NewContext(llamacpp.ContextOptions{SlotCount: 1, SlotTokens: 512, ThreadCount: 1})
	mustSucceed(t, err)
	defer context.Close()
	tokenize := model.ReadVocabulary().Tokenize
	chunk := llamacpp.Chunk{Tokens: slices.Concat(tokenize(longPrompt), firstOutput, tokenize(nextInput)), NeedsLogits: true}
	for index, token := range secondOutput {
		logits, err := context.Decode([]llamacpp.Chunk{chunk})
		mustSucceed(t, err)
		if expected := slices.Index(logits[0], slices.Max(logits[0])); int(token) != expected {
			t.Fatalf("token %d of the next turn is %d, but the new weights give %d", index, token, expected)
		}
		chunk.Position += len(chunk.Tokens)
		chunk.Tokens = []uint32{token}
	}
}
