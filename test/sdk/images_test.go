package sdk

import (
	"bytes"
	"encoding/base64"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/responses"
)

// A history of screenshotCount files with screenshotSide pixels in each direction has 47.9 MiB, just below the limit.
const screenshotCount, screenshotSide = 100, 708

// newScreenshot returns a PNG file of gray noise.
func newScreenshot(t *testing.T, side, seed int) []byte {
	noise := image.NewGray(image.Rect(0, 0, side, side))
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(noise.Pix) // It cannot fail.
	var file bytes.Buffer
	checkError(t, (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&file, noise))
	return file.Bytes()
}

func newScreenshotURL(t *testing.T, side, seed int) string {
	return "data:image/png;base64," + base64.StdEncoding.EncodeToString(newScreenshot(t, side, seed))
}

func newImageMessage(address string) openai.ChatCompletionMessageParamUnion {
	return openai.UserMessage([]openai.ChatCompletionContentPartUnionParam{openai.ImageContentPart(openai.ChatCompletionContentPartImageImageURLParam{URL: address})})
}

// TestImagesSurviveKill uses the protection log, so that the successor needs the files to prefill the context again.
func TestImagesSurviveKill(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--protection=log", "--token-rate=4")
	request := openai.ChatCompletionNewParams{Model: "fake-agent", Seed: openai.Int(1), MaxCompletionTokens: openai.Int(24)}
	for seed := range 10 {
		request.Messages = append(request.Messages, newImageMessage(newScreenshotURL(t, screenshotSide, seed)))
	}
	var actual openai.ChatCompletionAccumulator
	_, err := readEvents(cluster.client.Chat.Completions.NewStreaming(t.Context(), request), func(index int, chunk openai.ChatCompletionChunk) {
		actual.AddChunk(chunk)
		if index == 1 {
			cluster.killOwner(getSessionID(chunk.ID))
		}
	})
	checkError(t, err)
	expected, err := cluster.client.Chat.Completions.New(t.Context(), request)
	checkError(t, err)
	expectEqual(t, "text", actual.Choices[0].Message.Content, expected.Choices[0].Message.Content)
	expectEqual(t, "completion_tokens", expected.Usage.CompletionTokens, 24)
}

func TestLargestImageHistory(t *testing.T) {
	cluster := startCluster(t, "--nodes=3", "--memory=512MiB", "--token-rate=0", "--instant-prompts")
	sendImages := func(previousID string, count, side int) (*responses.Response, error) {
		request := responses.ResponseNewParams{Model: "fake-agent"}
		if previousID != "" {
			request.PreviousResponseID = openai.String(previousID)
		}
		for seed := range count {
			part := responses.ResponseInputContentParamOfInputImage(responses.ResponseInputImageDetailAuto)
			part.OfInputImage.ImageURL = openai.String(newScreenshotURL(t, side, seed))
			message := responses.ResponseInputItemParamOfMessage(responses.ResponseInputMessageContentListParam{part}, responses.EasyInputMessageRoleUser)
			request.Input.OfInputItemList = append(request.Input.OfInputItemList, message)
		}
		return cluster.client.Responses.New(t.Context(), request)
	}
	first, err := sendImages("", screenshotCount, screenshotSide)
	checkError(t, err)
	second, err := sendImages(first.ID, 1, 8)
	checkError(t, err)
	expectEqual(t, "the history counts as input", second.Usage.InputTokens > first.Usage.InputTokens+256, true)
	_, err = sendImages(second.ID, 1, screenshotSide)
	expectErrorCode(t, err, "exceed the limit of 50331648 bytes together")
	_, err = sendImages("", 1, 4600)
	expectErrorCode(t, err, "exceeds the limit of 20971520 bytes for one image")
}

func TestCodexSendsImageThroughKill(t *testing.T) {
	proxy := startClientTest(t)
	homeDirectory := t.TempDir()
	path := filepath.Join(homeDirectory, "screenshot.png")
	checkError(t, os.WriteFile(path, newScreenshot(t, screenshotSide, 0), 0o600))
	runClient(t, proxy, homeDirectory, append(configureCodex(t, proxy.URL, homeDirectory), "List the files.", "-i", path)...)
	// A user's image that the model did not see would have been refused.
	expectEqual(t, "the request has an image", strings.Contains(proxy.bodies[0], `"input_image"`), true)
}
