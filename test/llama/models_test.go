package llama

import (
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestDemoStreamsEnglish(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), getExecutablePath(t), "demo", "--model", llamatest.GetModelPath(t, llamatest.TrainedModel)).CombinedOutput()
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
