package llama

import (
	"bufio"
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
)

func TestLogprobsSurviveCrash(t *testing.T) {
	t.Parallel()
	const tokenCount = 200
	c := startCluster(t, repeatModel(t, llamatest.RandomModel, faultNodeCount), "--llama-threads=1")
	// readChoices returns the choice of each chunk with log probabilities, by the choice's index.
	readChoices := func(crashesOwner bool) (choices [2][]object) {
		response, err := postJSON(t.Context(), c.url+"/v1/completions", object{
			"model": llamatest.RandomModel, "prompt": "Once", "seed": 1, "stream": true, "max_tokens": tokenCount,
			"n": len(choices), "logprobs": 5, "return_token_ids": true, "min_tokens": tokenCount, "logit_bias": object{"70": 2},
		})
		mustSucceed(t, err)
		defer response.Body.Close()
		lines := bufio.NewScanner(response.Body)
		for lines.Scan() {
			var event struct{ Choices []object }
			if json.Unmarshal([]byte(strings.TrimPrefix(lines.Text(), "data: ")), &event) != nil || len(event.Choices) == 0 || event.Choices[0]["logprobs"] == nil {
				continue
			}
			index := int(event.Choices[0]["index"].(float64))
			if choices[index] = append(choices[index], event.Choices[0]); crashesOwner && index == 0 && len(choices[0]) == 1 {
				mustSucceed(t, c.Signal(c.getOwner(response.Header.Get("Tandem-Session-Id")), syscall.SIGKILL))
			}
		}
		mustSucceed(t, lines.Err())
		return choices
	}
	expected := readChoices(false)
	if len(expected[0]) != tokenCount || len(expected[1]) != tokenCount {
		t.Fatalf("the choices have %d and %d tokens with log probabilities, expected %d", len(expected[0]), len(expected[1]), tokenCount)
	}
	if difference := cmp.Diff(expected, readChoices(true)); difference != "" {
		t.Errorf("the choices differ after a crash (-expected +actual):\n%.2000s", difference)
	}
}
