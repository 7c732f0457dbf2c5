package vllm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/chat"
)

// probeImageSize exceeds the patch of every model.
const probeImageSize = 112

// imageMark is the token that stands for an image. The server repeats it for each of the image's embeddings.
//
// It generates only from a prompt in which each mark occurs once, but renders only prompts with the repetitions. Models
// that expand an image into other tokens, as Gemma 3 does, therefore count as models without vision.
type imageMark uint32

// probeImageMark returns nil for a model without vision.
func (d *driver) probeImageMark(ctx context.Context, model string) (*imageMark, error) {
	var file bytes.Buffer
	if err := png.Encode(&file, image.NewGray(image.Rect(0, 0, probeImageSize, probeImageSize))); err != nil {
		return nil, err
	}
	images := []engine.Image{engine.NewImage(file.Bytes())}
	messages := []engine.Message{{Role: engine.RoleUser, Images: slices.Repeat([]engine.ImagePosition{{Digest: images[0].Digest}}, 2)}}
	request := chat.NewRequest(model, engine.Parameters{}, nil, messages...)
	chat.AddImages(request, messages, chat.EncodeImages(images), "")
	rendered, err := d.renderChat(ctx, request)
	if err != nil || len(rendered.Features.Placeholders.Images) == 0 || rendered.Features.Placeholders.Images[0].Offset >= uint(len(rendered.Tokens)) {
		return nil, ignoreRefusal(err)
	}
	mark := imageMark(rendered.Tokens[rendered.Features.Placeholders.Images[0].Offset])
	tokens := slices.Clone(rendered.Tokens)
	if mark.insertDigests(tokens, messages) != nil {
		return nil, nil
	}
	prompt, parts, err := mark.extractImages(tokens, images, "")
	if err != nil {
		return nil, err
	}
	var generated struct {
		Prompt []uint32 `json:"prompt_token_ids"`
	}
	err = d.client.PostJSON(ctx, generatePath, chat.Object{
		"model": model, "token_ids": prompt, "content_parts": parts, "return_token_ids": true, "sampling_params": chat.Object{"max_tokens": 1},
	}, &generated)
	if err != nil || !slices.Equal(generated.Prompt, rendered.Tokens) {
		return nil, ignoreRefusal(err)
	}
	return &mark, nil
}

// ignoreRefusal also ignores status 500, so that a model whose template fails on images can serve text.
func ignoreRefusal(err error) error {
	if status, _ := errors.AsType[*upstream.StatusError](err); status != nil && status.Status <= http.StatusInternalServerError {
		return nil
	}
	return err
}

// listRuns returns the longest parts of tokens that consist of tokens for which isMember is true.
func listRuns(tokens []uint32, isMember func(uint32) bool) (runs [][]uint32) {
	for start := 0; start < len(tokens); start++ {
		end := start
		for end < len(tokens) && isMember(tokens[end]) {
			end++
		}
		if end > start {
			runs, start = append(runs, tokens[start:end]), end
		}
	}
	return runs
}

// insertDigests replaces the marks in tokens, which are the rendering of messages, as engine.ImageToken requires.
func (m imageMark) insertDigests(tokens []uint32, messages []engine.Message) error {
	var images []engine.ImagePosition
	for _, message := range messages {
		images = append(images, message.Images...)
	}
	runs := listRuns(tokens, func(token uint32) bool { return token == uint32(m) })
	if len(images) > 0 && len(runs) != len(images) {
		return fmt.Errorf("%w: the chat template has placed %d images, but the messages have %d", engine.ErrInvalidInput, len(runs), len(images))
	}
	for imageIndex, image := range images {
		for index := range runs[imageIndex] {
			runs[imageIndex][index] = engine.ImageToken(image.Digest, index)
		}
	}
	return nil
}

// extractImages undoes insertDigests in tokens. It returns the token_ids and content_parts from which the server generates.
func (m imageMark) extractImages(tokens []uint32, images []engine.Image, cacheScope string) (prompt []uint32, parts []chat.Object, err error) {
	isImageToken := func(token uint32) bool { return token >= engine.ImageToken(engine.ImageDigest{}, 0) }
	for index, token := range tokens {
		if !isImageToken(token) {
			prompt = append(prompt, token)
		} else if index == 0 || !isImageToken(tokens[index-1]) {
			prompt = append(prompt, uint32(m))
		}
	}
	urls := chat.EncodeImages(images)
	for _, run := range listRuns(tokens, isImageToken) {
		imageIndex := slices.IndexFunc(images, func(image engine.Image) bool {
			for index, token := range run {
				if token != engine.ImageToken(image.Digest, index) {
					return false
				}
			}
			return true
		})
		if imageIndex < 0 {
			return nil, nil, fmt.Errorf("%w: the sequence lacks its image number %d", engine.ErrInvalidInput, len(parts)+1)
		}
		digest := images[imageIndex].Digest
		parts = append(parts, chat.Object{"type": "image_url", "url": urls[digest], "uuid": chat.FormatImageKey(cacheScope, digest)})
		for index := range run {
			run[index] = uint32(m)
		}
	}
	return prompt, parts, nil
}
