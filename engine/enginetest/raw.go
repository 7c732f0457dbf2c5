package enginetest

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/caldera-inference/tandem/engine"
)

// checkRawPrompts tests what engine.Info.SupportsRaw promises about prompts of token IDs.
func (s *suite) checkRawPrompts(d *driver) error {
	if !d.info.SupportsRaw {
		return nil
	}
	prompt := s.reference.getPrompt()
	tokens, err := d.engine.Render(d.ctx, engine.Input{Model: s.model, IsRaw: true, Tokens: prompt})
	if err != nil || !slices.Equal(tokens, prompt) {
		return errors.Join(fmt.Errorf("a prompt of %d token IDs was not rendered unchanged", len(prompt)), err)
	}
	// The engine must refuse the highest ID, or else generate from it.
	tokens, err = d.engine.Render(d.ctx, engine.Input{Model: s.model, IsRaw: true, Tokens: []uint32{prompt[0], math.MaxUint32}})
	if err == nil {
		turn := newTurn(s.model, tokens)
		turn.start.IsRaw = true
		err = d.runSequence(turn, 1)
	} else if errors.Is(err, engine.ErrInvalidInput) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("the token ID %d must be refused by Render as invalid input, or be usable: %w", uint32(math.MaxUint32), err)
	}
	return nil
}
