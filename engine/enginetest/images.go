package enginetest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/testtools/testimage"
)

const (
	imageSide = 112
	// imageAnswerLength is the number of tokens that a turn with an image generates.
	imageAnswerLength = 8
)

// checkImages tests what engine.Info.VisionModels promises, with two images of equal size.
func (s *suite) checkImages(d *driver) error {
	if !slices.Contains(d.info.VisionModels, s.model) {
		return nil
	}
	var turns [2]*sequence
	for index := range turns {
		var err error
		if turns[index], err = s.runImageTurn(d, engine.NewImage(testimage.NewPNG(imageSide, byte(index)))); err != nil {
			return fmt.Errorf("a turn with an image: %w", err)
		}
	}
	first, second := turns[0], turns[1]
	if slices.Equal(first.getPrompt(), second.getPrompt()) {
		return errors.New("two different images were rendered as the same tokens, so they would share blocks")
	}
	sharedCount := min(d.layout.CountBlocks(sessionlog.CountCommonPrefix(first.tokens, second.tokens)), len(first.published), len(second.published))
	if s.comparesBlocks && !slices.EqualFunc(first.published[:sharedCount], second.published[:sharedCount], bytes.Equal) {
		return errors.New("two images give different blocks for the same tokens; each token of a placeholder must depend on the digest")
	}
	position := len(first.outputs) / 2
	for _, blockCount := range []int{0, len(first.getPrompt()) / d.info.TokensPerBlock / 2, len(first.getPrompt()) / d.info.TokensPerBlock} {
		description := fmt.Sprintf("a restore of a turn with an image from %d blocks", blockCount)
		if err := s.runAndCompare(d, description, first.restoreAt(position, blockCount), first, imageAnswerLength-position); err != nil {
			return err
		}
	}
	return nil
}

func (s *suite) runImageTurn(d *driver, image engine.Image) (*sequence, error) {
	const question = "Describe this: "
	message := engine.Message{Role: engine.RoleUser, Text: question + ". Be brief.", Images: []engine.ImagePosition{{Offset: len(question), Digest: image.Digest}}}
	prompt, err := d.engine.Render(d.ctx, engine.Input{Model: s.model, Messages: []engine.Message{message}, Images: []engine.Image{image}})
	if err != nil {
		return nil, err
	}
	turn := newTurn(s.model, prompt)
	turn.start.Images = []engine.Image{image}
	return turn, d.runSequence(turn, imageAnswerLength)
}
