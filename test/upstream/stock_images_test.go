package upstream

import (
	"bytes"
	"errors"
	"flag"
	"image"
	"image/png"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
	"github.com/caldera-inference/tandem/internal/upstream/vllm"
)

var visionModelPath = flag.String("vision-model", "", "directory that engine/vllm/tests/tiny_vision_models.py has written")

func createImage(t *testing.T, seed byte) engine.Image {
	pixels := image.NewGray(image.Rect(0, 0, 160, 96))
	_, err := rand.NewChaCha8([32]byte{seed}).Read(pixels.Pix)
	var file bytes.Buffer
	mustSucceed(t, errors.Join(err, png.Encode(&file, pixels)))
	return engine.NewImage(file.Bytes())
}

// newImageInput puts text before each of images.
func newImageInput(text string, images ...engine.Image) engine.Input {
	input := newChatInput(engine.Parameters{})
	message := &input.Messages[0]
	for _, image := range images {
		message.Text += text
		message.Images = append(message.Images, engine.ImagePosition{Offset: len(message.Text), Digest: image.Digest})
	}
	input.Images = slices.Clone(images)
	slices.Reverse(input.Images)
	return input
}

// fetchChatLogprobs uses the server's own API.
func fetchChatLogprobs(t *testing.T, client *upstream.Client, input engine.Input, maxTokens int) (values []float32, promptTokens int) {
	body := chat.NewRequest(modelName, input.Parameters, nil, input.Messages...)
	chat.AddImages(body, input.Messages, chat.EncodeImages(input.Images), "")
	maps.Copy(body, chat.NewSamplingOptions(input.Parameters, 0, maxTokens))
	body["logprobs"] = true
	var response struct {
		Choices [1]struct {
			Logprobs struct {
				Content []struct {
					Value float32 `json:"logprob"`
				} `json:"content"`
			} `json:"logprobs"`
		} `json:"choices"`
		Usage tokenCounts `json:"usage"`
	}
	mustSucceed(t, client.PostJSON(t.Context(), "/v1/chat/completions", body, &response))
	for _, entry := range response.Choices[0].Logprobs.Content {
		values = append(values, entry.Value)
	}
	return values, response.Usage.PromptTokens
}

func listLogprobValues(turn upstream.Chunk) (values []float32) {
	for _, row := range turn.Logprobs {
		values = append(values, row[0].Value)
	}
	return values
}

// In float32, rounding does not change the continuations of this model.
func TestStockVisionServer(t *testing.T) {
	const maxTokens = 8
	if *visionModelPath == "" {
		t.Skip("needs -vision-model")
	}
	url := startStockServers(t, 1, *visionModelPath, "--dtype", "float32", "--limit-mm-per-prompt", `{"video":0}`)[0].getURL()
	client, err := upstream.NewClient(upstream.Config{URL: url})
	mustSucceed(t, err)
	o := optionTest{t, vllm.New(client), modelName}
	if description, err := o.driver.Describe(t.Context(), []upstream.Model{{ID: modelName}}); err != nil || !description.HasVision {
		t.Fatalf("the description is %+v with the error %v, expected vision", description, err)
	}

	first, second := createImage(t, 1), createImage(t, 2)
	var prompts [][]uint32
	var answers [][]float32
	approximately := cmpopts.EquateApprox(0, 1e-3)
	for _, input := range []engine.Input{newImageInput("é", first, second, first), newImageInput("é", second, first, first)} {
		expected, promptTokens := fetchChatLogprobs(t, client, input, maxTokens)
		input.Parameters.Logprobs = new(0)
		request := o.createRequest(input, maxTokens)
		whole := o.generateRest(request, nil)
		if actual := listLogprobValues(whole); len(actual) != maxTokens || !cmp.Equal(actual, expected, approximately) || request.OutputStart != promptTokens {
			t.Fatalf("got %v after %d tokens, expected the server's %v after %d", actual, request.OutputStart, expected, promptTokens)
		}
		// Each token is one character.
		rest := o.generateRest(request, whole.Tokens[:3])
		if actual := listLogprobValues(rest); !cmp.Equal(actual, expected[3:], approximately) || joinOutput(rest) != joinOutput(whole)[3:] {
			t.Errorf("the continuation is %q with %v, expected the end of %q with %v", joinOutput(rest), actual, joinOutput(whole), expected)
		}
		prompts, answers = append(prompts, request.Tokens), append(answers, expected)
	}
	if slices.Equal(prompts[0], prompts[1]) || cmp.Equal(answers[0], answers[1], approximately) {
		t.Errorf("other images of equal size give the same tokens, or the same log probabilities %v", answers)
	}

	input := newImageInput("é", first)
	input.KeepsPlaceholders = true
	if tokens := o.createRequest(input, 1).Tokens; slices.Max(tokens) >= engine.ImageToken(engine.ImageDigest{}, 0) {
		t.Errorf("with KeepsPlaceholders the tokens are %v, expected only the model's", tokens)
	}

	const markText = "<|image_pad|>"
	plain := o.createRequest(newImageInput(strings.Repeat("a", len(markText)), first, second), 1)
	if marked := o.createRequest(newImageInput(markText, first, second), 1); len(marked.Tokens) != len(plain.Tokens) {
		t.Errorf("a text that spells the mark gives %d tokens, expected %d", len(marked.Tokens), len(plain.Tokens))
	}
	_, err = o.driver.Render(t.Context(), newImageInput("", engine.NewImage(first.Data[:200])))
	if !errors.Is(err, engine.ErrInvalidInput) || !strings.Contains(err.Error(), "load image") {
		t.Errorf("a truncated image gives the error %v, expected ErrInvalidInput", err)
	}
}
