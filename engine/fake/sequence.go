package fake

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/caldera-inference/tandem/engine"
)

// stateSize is the size of an Event.State: the key at the checkpoint, then the sampler.
const stateSize = 2 * sha256.Size

// checkpointInterval is the number of blocks between two checkpoints. The state has
// the key of the last checkpoint but one, so a restore that lacks a few recent blocks
// does not hash the whole context.
const checkpointInterval = 32

// checkpointCache holds the keys at the checkpoints of recent inputs. A resent history has no
// state, and would otherwise be hashed from its start although its blocks are there.
var checkpointCache, _ = lru.New[[probeSize]byte, digest](1 << 14) // A positive size cannot fail.

// getCheckpoint returns the number of blocks up to the checkpoint in a state.
func getCheckpoint(blockCount int) int {
	return max(blockCount/checkpointInterval-1, 0) * checkpointInterval
}

// Sequence computes the blocks and tokens of one engine.Sequence. It uses no
// goroutine or clock, and is not safe for concurrent use.
type Sequence struct {
	blockSize int
	random    func() uint32 // nil unless the model is RandomModel
	blocks    engine.Blocks
	// blockCount blocks are restored or computed. With snapshots, blocks may have more.
	blockCount int
	snapshots  *snapshotWriter // nil without LayoutHybrid
	// export is nil if snapshots are written at once.
	export *backgroundExport
	// writtenBytes is the size of all blocks and objects that the sequence has written at once.
	writtenBytes int
	isFinished   bool

	// The context is hashedCount tokens that are in state, followed by unhashed.
	state       modelState
	hashedCount int
	unhashed    []uint32
	// checkpointKeys are the keys at the last two checkpoints, the older one first.
	checkpointKeys [2]digest

	// unplanned is the turn of AgentModel, or one with parameters, until the end of its prefill. From then on,
	// plan is the remaining output of AgentModel, and options is nil unless the turn uses a feature.
	options   *tokenOptions
	unplanned *engine.Sequence
	plan      []plannedToken
}

// OpenSequence checks sequence and returns its Sequence, which retains its tokens and
// blocks. It ignores the pacing in config.
func OpenSequence(config Config, sequence *engine.Sequence) (*Sequence, error) {
	if err := checkSequence(sequence); err != nil {
		return nil, err
	}
	s := &Sequence{blockSize: config.BlockSize, blocks: sequence.Blocks, blockCount: sequence.Blocks.Len(), unhashed: sequence.Tokens}
	if config.Layout == LayoutHybrid {
		if err := s.restoreSnapshot(config, sequence); err != nil {
			return nil, err
		}
	}
	s.restoreState(sequence)
	if sequence.Model == RandomModel {
		s.random = config.Random
		if s.random == nil {
			s.random = rand.Uint32
		}
	}
	if sequence.Model == AgentModel || len(sequence.Parameters) > 0 {
		s.unplanned = sequence
	}
	return s, nil
}

func checkSequence(sequence *engine.Sequence) error {
	tokenCount := len(sequence.Tokens)
	if blockCount := sequence.Blocks.Len(); blockCount > tokenCount/TokensPerBlock {
		return fmt.Errorf("sequence of %d tokens has %d blocks, expected at most %d", tokenCount, blockCount, tokenCount/TokensPerBlock)
	}
	if sequence.OutputStart < 0 || sequence.OutputStart > tokenCount {
		return fmt.Errorf("sequence of %d tokens has OutputStart %d", tokenCount, sequence.OutputStart)
	}
	if size := len(sequence.State); size != 0 && size != stateSize {
		return fmt.Errorf("sequence state has %d bytes, expected %d", size, stateSize)
	}
	return checkModel(sequence.Model)
}

func (s *Sequence) restoreState(sequence *engine.Sequence) {
	if len(sequence.State) == 0 {
		s.state.setSeed(sequence.Seed)
	} else {
		s.state.sampler = digest(sequence.State[sha256.Size:])
	}
	checkpoint, key := s.findCheckpoint(sequence)
	if checkpoint > 0 && checkpoint <= s.blockCount {
		s.state.key = key
		s.checkpointKeys = [2]digest{key, key}
		s.hashedCount = checkpoint * TokensPerBlock
		s.unhashed = s.unhashed[s.hashedCount:]
	}
}

// findCheckpoint returns the last checkpoint whose key is known, or 0.
func (s *Sequence) findCheckpoint(sequence *engine.Sequence) (checkpoint int, key digest) {
	checkpoint = getCheckpoint(len(sequence.Tokens) / TokensPerBlock)
	copy(key[:], sequence.State)
	if len(sequence.State) > 0 && sequence.OutputStart < len(sequence.Tokens) {
		return checkpoint, key
	}
	// At the start of a turn, the state's key belongs to a shorter context or to another one.
	stateProbe := computeFirstProbe(key)
	for checkpoint = min(checkpoint, s.blockCount-s.blockCount%checkpointInterval); checkpoint > 0; checkpoint -= checkpointInterval {
		probe := [probeSize]byte(s.blocks.At(checkpoint - 1))
		if probe == stateProbe {
			return checkpoint, key
		}
		if cachedKey, isCached := checkpointCache.Get(probe); isCached {
			return checkpoint, cachedKey
		}
	}
	return 0, key
}

// computeFirstProbe returns the first bytes of the block with key. They identify the key.
func computeFirstProbe(key digest) (probe [probeSize]byte) {
	fillBlock(probe[:], key)
	return probe
}

// GetLength returns the number of tokens in the context, pending ones included.
func (s *Sequence) GetLength() int { return s.hashedCount + len(s.unhashed) }

// CountPendingTokens returns the number of tokens whose blocks Prefill has yet to
// compute. It is a multiple of TokensPerBlock.
func (s *Sequence) CountPendingTokens() int {
	return (s.GetLength()/TokensPerBlock - s.blockCount) * TokensPerBlock
}

// isRestored reports whether the next token's cost is independent of the context.
func (s *Sequence) isRestored() bool {
	return s.unplanned == nil && s.CountPendingTokens() == 0 && len(s.unhashed) <= 2*checkpointInterval*TokensPerBlock
}

// Prefill computes and appends up to maxBlocks of the pending blocks. After the last, it plans
// the turn of AgentModel.
func (s *Sequence) Prefill(maxBlocks int) error {
	if err := s.computeBlocks(maxBlocks); err != nil || !s.needsPlan() {
		return err
	}
	return s.planOutput()
}

func (s *Sequence) needsPlan() bool { return s.unplanned != nil && len(s.unhashed) == 0 }

func (s *Sequence) computeBlocks(maxBlocks int) error {
	blockLimit := s.blockCount + min(maxBlocks, s.CountPendingTokens()/TokensPerBlock)
	for len(s.unhashed) > 0 && (s.hashedCount+1)/TokensPerBlock <= blockLimit {
		token := s.unhashed[0]
		s.unhashed = s.unhashed[1:]
		if err := s.appendToken(token); err != nil {
			return err
		}
	}
	if len(s.unhashed) > 0 {
		return nil
	}
	if s.unhashed != nil && getCheckpoint(s.blockCount) > 0 {
		checkpointCache.Add(computeFirstProbe(s.checkpointKeys[0]), s.checkpointKeys[0])
	}
	s.unhashed = nil // Releases the context's memory.
	return nil
}

func (s *Sequence) planOutput() error {
	parameters, err := engine.DecodeParameters(s.unplanned.Parameters)
	if err != nil {
		return err
	}
	if parameters.GetFeatures() != 0 {
		s.options = &tokenOptions{Parameters: parameters, outputStart: s.unplanned.OutputStart}
	}
	if s.unplanned.Model != AgentModel {
		s.unplanned = nil
		return nil
	}
	options, err := newAgentOptions(parameters)
	if err != nil {
		return err
	}
	if err := checkImages(s.unplanned.Tokens[:s.unplanned.OutputStart], s.unplanned.Images); err != nil {
		return err
	}
	output := s.unplanned.Tokens[s.unplanned.OutputStart:]
	preview := *s
	firstToken := preview.sampleToken()
	if len(output) > 0 {
		firstToken = output[0]
	}
	plan := planTurn(options, s.unplanned.Tokens[:s.unplanned.OutputStart], firstToken)
	s.plan = plan[min(len(output), len(plan)):]
	if len(s.plan) == 0 && s.options != nil && (parameters.IgnoresEOS || len(output) <= parameters.MinTokens) {
		s.postponeEnd(plan[len(plan)-1].finish)
	}
	s.isFinished = len(s.plan) == 0
	s.unplanned = nil
	return nil
}

// postponeEnd continues a turn of AgentModel with a space, which keeps its JSON valid.
func (s *Sequence) postponeEnd(finish engine.Finish) {
	s.plan = []plannedToken{{text: " ", finish: finish}}
}

// GenerateToken generates one token and overwrites event with it. It keeps event.ID,
// and reuses the memory of the event's slices. No tokens may be pending.
func (s *Sequence) GenerateToken(event *engine.Event) error {
	if s.isFinished {
		return errors.New("generate a token: the turn has finished")
	}
	if pendingCount := s.CountPendingTokens(); pendingCount > 0 {
		return fmt.Errorf("generate a token: %d tokens are not prefilled", pendingCount)
	}
	if err := s.Prefill(0); err != nil {
		return err
	}
	*event = engine.Event{Kind: engine.EventToken, ID: event.ID, Text: event.Text[:0], Deltas: event.Deltas[:0], State: event.State[:0]}
	event.Token = s.sampleToken()
	if len(s.plan) > 0 {
		s.plan[0].describeToken(event)
		s.plan = s.plan[1:]
	} else {
		event.Text = AppendText(event.Text, event.Token)
	}
	if s.options != nil {
		if finish := s.options.adjustEvent(event, s.GetLength()); finish != engine.FinishNone {
			s.postponeEnd(finish)
		}
	}
	s.isFinished = event.Finish != engine.FinishNone
	if err := s.appendToken(event.Token); err != nil {
		return err
	}
	event.State = append(append(event.State, s.checkpointKeys[0][:]...), s.state.sampler[:]...)
	return nil
}

func (s *Sequence) sampleToken() uint32 {
	var selectedProbe, lastProbe []byte
	if s.blockCount > 0 {
		blockIndex, offset := s.state.locateProbes(s.blockCount, s.blockSize)
		probeCopy := [probeSize]byte(s.blocks.At(blockIndex)[offset:])
		selectedProbe = probeCopy[:]
		lastProbe = s.blocks.At(s.blockCount - 1)[offset : offset+probeSize]
	}
	token := s.state.sampleToken(selectedProbe, lastProbe)
	if s.random != nil {
		token = token&^randomMask | s.random()&randomMask
	}
	if s.options != nil {
		return s.options.selectToken(distribution(token), s.GetLength())
	}
	return token
}

// appendToken hashes token. If that completes a block which is missing, it computes it.
func (s *Sequence) appendToken(token uint32) error {
	s.hashedCount++
	if !s.state.appendToken(token) {
		return nil
	}
	completeCount := s.hashedCount / TokensPerBlock
	if completeCount%checkpointInterval == 0 {
		s.checkpointKeys = [2]digest{s.checkpointKeys[1], s.state.key}
	}
	if completeCount <= s.blockCount {
		return nil
	}
	if s.blockCount == s.blocks.Len() {
		block, err := s.blocks.Append()
		if err != nil {
			return fmt.Errorf("append block %d: %w", s.blockCount, err)
		}
		fillBlock(block, s.state.key)
		s.writtenBytes += len(block)
	}
	s.blockCount++
	s.state.hybrid.appendBlock(s.state.key)
	return s.saveDueSnapshot()
}
