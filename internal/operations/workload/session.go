package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// The log-normal distributions, by the standard deviation of the logarithm.
const (
	// contextSpread puts the 99th percentile at 4.5 times the median.
	contextSpread = 0.65
	// turnSpread puts it at 10 times the median.
	turnSpread = 1.0
)

// The range of a later turn's input tokens for each output token.
const minInputRatio, maxInputRatio = 3.0, 6.0

const (
	// BytesPerToken is the size of a token in a Text.
	BytesPerToken = 4
	// framingTokens bounds what an API adds to a turn's input, such as role markers.
	framingTokens = 32
	// maxBranchDepth is the largest number of turns that a branch discards.
	maxBranchDepth = 3
)

// Session is one conversation.
type Session struct {
	// Seed is the seed of the model's sampler.
	Seed        uint64
	TenantIndex int
	// System is equal in all sessions of a tenant.
	System Text
	Turns  []Turn
}

// TurnKind tells how a turn relates to the one before it.
type TurnKind uint8

// The kinds of turn.
const (
	// First starts a session.
	First TurnKind = iota
	// Continuation follows the previous turn's output.
	Continuation
	// Branch discards the latest turns and continues with a new input.
	Branch
	// Regeneration discards the previous turn and repeats its input.
	Regeneration
)

// Turn is one request.
type Turn struct {
	Kind TurnKind
	// ThinkTime precedes the turn.
	ThinkTime time.Duration
	// HistoryLength is the number of turns in the context before this one. The client
	// truncates its history to this length, and then appends this turn.
	HistoryLength int
	Input         Text
	MaxTokens     int
}

// Text stands for pseudorandom text. Texts with different seeds differ in their
// first block.
type Text struct {
	Seed       uint64
	TokenCount int
}

// Generate returns the text, which needs no escaping in JSON or in a prompt template.
func (t Text) Generate() string {
	const alphabet = "abcdefghijklmnopqrstuvwxyz     ."
	random := rand.NewPCG(t.Seed, 0)
	text := make([]byte, t.TokenCount*BytesPerToken)
	for index := range text {
		text[index] = alphabet[random.Uint64()%uint64(len(alphabet))]
	}
	return string(text)
}

// PlanSession draws one session.
func (s *Spec) PlanSession(random *rand.Rand) Session {
	session := Session{Seed: uint64(random.Int64()), TenantIndex: DrawZipfIndex(random, s.TenantCount, s.Skew)}
	session.System = s.planSystemPrompt(session.TenantIndex)
	availableTokens := s.MaxContextTokens - session.System.TokenCount
	turn := Turn{
		Input:     Text{random.Uint64(), s.drawValue(random, s.PromptTokens, contextSpread)},
		MaxTokens: s.drawValue(random, s.MaxTokens, turnSpread),
	}
	if s.IsHeavyTailed {
		turn.Input.TokenCount = min(turn.Input.TokenCount, availableTokens*3/4)
		turn.MaxTokens = min(turn.MaxTokens, max(availableTokens/4-framingTokens, 1))
	}
	session.Turns = []Turn{turn}
	for range s.drawValue(random, s.TurnCount, contextSpread) - 1 {
		// An output that is sent back as text has up to a third more tokens.
		availableTokens -= framingTokens + turn.Input.TokenCount + turn.MaxTokens*4/3
		turn = s.planNextTurn(random, turn)
		if framingTokens+turn.Input.TokenCount+turn.MaxTokens > availableTokens {
			break
		}
		session.Turns = append(session.Turns, turn)
	}
	return session
}

// planSystemPrompt depends only on tenantIndex, so that separate generators agree.
func (s *Spec) planSystemPrompt(tenantIndex int) Text {
	random := rand.New(rand.NewPCG(uint64(tenantIndex), 0))
	text := Text{random.Uint64(), s.SystemTokens}
	if s.IsHeavyTailed {
		text.TokenCount = int(float64(s.SystemTokens) * (2 + 2*random.Float64()) / 3)
	}
	return text
}

func (s *Spec) planNextTurn(random *rand.Rand, previous Turn) Turn {
	turn := Turn{
		Kind:          Continuation,
		ThinkTime:     time.Duration(s.TimeScale * float64(s.drawValue(random, int(s.ThinkTime), turnSpread))),
		HistoryLength: previous.HistoryLength + 1,
		Input:         Text{random.Uint64(), s.drawValue(random, s.InputTokens, turnSpread)},
		MaxTokens:     s.drawValue(random, s.MaxTokens, turnSpread),
	}
	if s.InputTokens == 0 {
		turn.Input.TokenCount = int(float64(turn.MaxTokens) * (minInputRatio + (maxInputRatio-minInputRatio)*random.Float64()))
	}
	choice := random.Float64()
	if choice < s.BranchShare/2 {
		turn.Kind = Regeneration
		turn.HistoryLength = previous.HistoryLength
		turn.Input = previous.Input
	} else if choice < s.BranchShare && previous.HistoryLength > 0 {
		turn.Kind = Branch
		turn.HistoryLength = max(previous.HistoryLength-random.IntN(maxBranchDepth), 1)
	}
	return turn
}

func (s *Spec) drawValue(random *rand.Rand, median int, spread float64) int {
	if !s.IsHeavyTailed {
		return median
	}
	return int(math.Ceil(float64(median) * math.Exp(spread*random.NormFloat64())))
}

// DrawZipfIndex returns an index below count, with the weight 1/(index+1)^skew.
func DrawZipfIndex(random *rand.Rand, count int, skew float64) (selected int) {
	totalWeight := 0.0
	for index := range count {
		weight := math.Pow(float64(index+1), -skew)
		totalWeight += weight
		if random.Float64()*totalWeight < weight {
			selected = index
		}
	}
	return selected
}
