// Package engine declares the interface between a Tandem node and a model
// server.
//
// An engine schedules its own work. The node sends it commands, and it emits
// events. Blocks and sequence state are opaque to the node, which copies both to
// other nodes and, after a failure, passes them to a CommandStart there.
package engine

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/caldera-inference/tandem/engine/cachelayout"
)

// Limits on the output of an engine, in bytes.
const (
	// MaxStateSize is the largest Info.StateSize.
	MaxStateSize = 1 << 12
	// MaxTextSize limits the text and the deltas of one token together.
	MaxTextSize = 1 << 16
	// MaxErrorSize is the size to which the text of an error is truncated.
	MaxErrorSize = 1 << 11
)

// MaxTokensPerBlock is the largest Info.TokensPerBlock.
const MaxTokensPerBlock = cachelayout.MaxRestoreInterval

// MaxTokensPerStep is the largest Info.TokensPerStep.
const MaxTokensPerStep = 64

// ErrInvalidInput marks an error of Render or an Event.Err that the client's request caused. The
// client receives the error's text, with status 400 unless its stream has started.
var ErrInvalidInput = errors.New("invalid input")

// ErrContextTooLarge is the ErrInvalidInput of an input that Render has not tokenized, because it
// cannot fit Info.MaxContextTokens.
var ErrContextTooLarge = fmt.Errorf("%w: the context is too large", ErrInvalidInput)

// ErrUnavailable marks an Event.Err that the sequence cannot have caused, because the engine was busy or had failed
// before. The turn continues on another node, and the error does not count against it.
var ErrUnavailable = errors.New("the engine is unavailable")

// ErrExternalFailure marks a failure that does not show an input's fault, such as a kill of the engine's process. It counts
// against a turn, because an input can also exhaust the memory, but gateways let the client repeat that input once.
var ErrExternalFailure = errors.New("external failure")

// Info describes an engine. It is constant for the life of the node.
type Info struct {
	// Models lists the model names that sessions may request.
	Models []string
	// EndlessModels lists the test models among Models, which never end a turn.
	// Their default seed is 0, and their default token limit is 1,024.
	EndlessModels []string
	// VisionModels lists those among Models that accept images; see ImageToken.
	VisionModels []string
	// Fingerprint identifies everything that determines blocks and tokens. Only
	// nodes with equal fingerprints exchange blocks. If it has a colon, the part before
	// that identifies the vocabulary and the format of State. Between turns, a session
	// can move to an engine with the same such part, Models and TokensPerBlock.
	Fingerprint string
	// BlockSize is the number of bytes in a block.
	BlockSize int
	// TokensPerBlock is the number of context tokens in a block. A block depends
	// only on the tokens up to its end, so sessions with a common prefix share it.
	TokensPerBlock int
	// Groups describes a cache with windows or recurrent state. BlockSize and TokensPerBlock must then be
	// those of their cachelayout.Layout. If it is empty, the blocks are the objects of one group.
	Groups []cachelayout.Group
	// TokensPerStep is the most tokens that one step generates for a sequence, as with a
	// drafter. Zero means 1. The engine holds back those beyond the sequence's limit.
	TokensPerStep int
	// ExportLagTokens is the number of tokens that a sequence may have to generate after the end
	// of a block before the engine can export it. Zero means 1.
	ExportLagTokens int
	// PrefillRate, unless 0, is the most tokens a second that the engine prefills. The node
	// assumes it until the engine has shown a lower rate.
	PrefillRate float64
	// StateSize is the largest Event.State. It is replicated with every token.
	StateSize int
	// IsExact reports whether blocks and tokens are independent of batching and of
	// restores, bit for bit. Any other engine continues from exactly the delivered
	// tokens, but not necessarily as an uninterrupted run would.
	IsExact bool
	// RendersSuffix reports that Render accepts Input.IsContinuation with Messages. The context
	// so far, followed by the result, must equal the rendering of the whole conversation.
	RendersSuffix bool
	// SupportsRaw reports that the engine applies Input.IsRaw, Input.Tokens and Sequence.IsRaw. Without
	// it, prompts of token IDs are refused, and text completions tell their clients of the limit.
	SupportsRaw bool
	// IsLogOnly reports that the blocks are placeholders for a cache that cannot leave the
	// engine. Its sessions have the protection "log".
	IsLogOnly bool
	// LimitedOptions names the options of a request that the engine does not apply, such as "cache_salt", or
	// with the suffix ".failover" those that start again after a failover. Clients that set one are told so.
	LimitedOptions []string
	// Features has the optional Parameters that the engine applies.
	Features Features
	// NeedsPacing marks a test engine whose tokens take no time. The node paces only such an
	// engine, at its --token-rate.
	NeedsPacing bool
	// MaxSequences and MaxContextTokens are the number of sequences that can be
	// open at once, and the length of each. Zero means no limit.
	MaxSequences, MaxContextTokens int
	// CacheTokens is the number of tokens that the attention cache holds for all open
	// sequences together. The node admits only the turns that fit it after a takeover, and
	// that it can import in time. Zero means no limit.
	CacheTokens int
	// ProgressTimeout is the longest time without an event while the engine has
	// work. It also applies to each sequence, unless that waits for the prefills of earlier ones
	// or the open sequences exceed CacheTokens. Zero selects the node's --engine-timeout.
	ProgressTimeout time.Duration
}

// Validate returns an error that names the first invalid field.
func (i Info) Validate() error {
	switch {
	case len(i.Models) == 0 || i.Fingerprint == "":
		return fmt.Errorf("the engine's Models %q and Fingerprint %q must not be empty", i.Models, i.Fingerprint)
	case i.BlockSize <= 0 || i.TokensPerBlock <= 0:
		return fmt.Errorf("the engine's BlockSize %d and TokensPerBlock %d must be positive", i.BlockSize, i.TokensPerBlock)
	case i.TokensPerBlock > MaxTokensPerBlock:
		return fmt.Errorf("the engine's TokensPerBlock %d must be at most %d", i.TokensPerBlock, MaxTokensPerBlock)
	case i.TokensPerStep < 0 || i.TokensPerStep > MaxTokensPerStep:
		return fmt.Errorf("the engine's TokensPerStep %d must be from 0 to %d", i.TokensPerStep, MaxTokensPerStep)
	case i.ExportLagTokens < 0 || !(i.PrefillRate >= 0):
		return fmt.Errorf("the engine's ExportLagTokens %d and PrefillRate %v must not be negative", i.ExportLagTokens, i.PrefillRate)
	case i.StateSize < 0 || i.StateSize > MaxStateSize:
		return fmt.Errorf("the engine's StateSize %d must be from 0 to %d", i.StateSize, MaxStateSize)
	}
	layout, err := i.newLayout()
	if err == nil && (layout.GetBlockSize() != i.BlockSize || layout.GetTokensPerBlock() != i.TokensPerBlock) {
		return fmt.Errorf("the engine's BlockSize %d and TokensPerBlock %d must be those of its Groups, %d and %d",
			i.BlockSize, i.TokensPerBlock, layout.GetBlockSize(), layout.GetTokensPerBlock())
	}
	return err
}

func (i Info) newLayout() (*cachelayout.Layout, error) {
	if len(i.Groups) == 0 {
		return cachelayout.New(cachelayout.Group{ObjectSize: i.BlockSize, TokensPerObject: i.TokensPerBlock})
	}
	return cachelayout.New(i.Groups...)
}

// NewLayout returns the layout of the engine's cache. It panics if Validate would reject that.
func (i Info) NewLayout() *cachelayout.Layout {
	layout, err := i.newLayout()
	if err != nil {
		panic(err)
	}
	return layout
}

// IsEquivalent reports whether i and other describe the same engine. CacheTokens and PrefillRate may differ,
// because an engine can measure them at its start, and so may a MaxSequences that follows from CacheTokens.
func (i Info) IsEquivalent(other Info) bool {
	if other.CacheTokens != i.CacheTokens {
		other.MaxSequences = i.MaxSequences
	}
	other.CacheTokens, other.PrefillRate = i.CacheTokens, i.PrefillRate
	return reflect.DeepEqual(i, other)
}

// Engine generates tokens for many sequences. It is safe for concurrent use.
type Engine interface {
	// Info describes the engine.
	Info() Info
	// Render converts input to tokens, and checks its parameters. ctx ends with the request.
	Render(ctx context.Context, input Input) ([]uint32, error)
	// Run executes commands until ctx ends or the engine fails. Its first event is
	// EventReady, and it ignores the commands sent before that. When it returns, all
	// sequences are closed and their Blocks are no longer used. After a failure the
	// node hands its sessions over and calls Run again. It also ends ctx if the engine has
	// emitted no event for twice its Info.ProgressTimeout.
	//
	// emit may be called from several goroutines, as long as the events of each
	// sequence stay in order. It may call Send, and does not retain its argument.
	Run(ctx context.Context, emit func(events []Event)) error
	// Send queues commands in order. It does not block or retain the slice.
	Send(commands []Command)
}

// SequenceID names a sequence. It is never reused.
type SequenceID uint64

// CommandKind is the type of a Command.
type CommandKind uint8

// The command kinds. An engine ignores CommandAllow and CommandClose for a
// sequence that it has closed.
const (
	// CommandStart opens a sequence: for a new turn, after a failover, or to
	// recompute blocks.
	CommandStart CommandKind = iota + 1
	// CommandAllow raises a sequence's limit. It provides pacing and backpressure.
	CommandAllow
	// CommandClose asks for the sequence's EventClosed.
	CommandClose
)

// Command is an instruction for one sequence.
type Command struct {
	Kind CommandKind
	ID   SequenceID
	// Limit is the length of the context up to which the engine may generate. It is
	// set with CommandStart and CommandAllow. Prefill does not wait for it.
	Limit int
	// Spacing, unless 0, replaces that of the sequence's Schedule. It is set with CommandAllow.
	Spacing int
	// Sequence is set with CommandStart. The engine may retain but not modify it.
	Sequence *Sequence
}

// Sequence is everything that an engine needs to start or continue a turn.
type Sequence struct {
	Model string
	Seed  uint64
	// Parameters is the JSON encoding of the turn's Parameters, or empty.
	Parameters []byte
	// Images has the distinct images that Tokens refer to, and possibly others.
	Images []Image
	// IsRaw marks a text completion. All its output is Event.Text, including reasoning and its tags.
	IsRaw bool
	// IsPlainText marks a prompt without a chat template, as in the session API, so no template has opened the reasoning.
	IsPlainText bool
	// HasStopStrings reports that the node ends the turn at the token whose Text completes one. An engine process does not get it.
	HasStopStrings bool
	// Tokens is the whole context. Tokens[OutputStart:] were generated in this turn,
	// and the engine replays them into its sampler, grammar and parser.
	Tokens      []uint32
	OutputStart int
	// MaxTokens, unless 0, is the number of generated tokens at which the node ends the turn. The
	// last of them must carry the complete characters that the engine's parser has withheld.
	MaxTokens int
	// State is the Event.State of the last generated token, or empty if there is
	// none. At the start of a turn it is that of an earlier turn, whose context may
	// have been different.
	State []byte
	// Blocks holds at most len(Tokens)/TokensPerBlock leading blocks. The engine
	// computes and appends all later ones.
	Blocks Blocks
	// Objects is the same memory, and that of the snapshots, by the objects of Info.Groups.
	Objects Objects
	// RestorePosition and Schedule apply only to a layout with snapshots. The engine restores the
	// cache of the first RestorePosition tokens, which are fewer than Tokens, and computes the rest
	// again, even where Blocks reaches further. It adds the objects of each snapshot of Schedule.
	RestorePosition int
	Schedule        cachelayout.Schedule
	// IsRebuild reports that blocks of generated tokens were lost.
	IsRebuild bool
	// FollowsFailure reports that the turn has just failed on an engine. An engine process does not get it.
	FollowsFailure bool
	// CacheScope identifies the tenant and the request's cache_salt. An engine with a prefix cache of its own
	// must share it only among sequences with equal scopes, or a prefill's duration reveals another's prompt.
	CacheScope string
	// IsDefaultScope reports that the request has neither a tenant nor a cache_salt. An engine process does not get it.
	IsDefaultScope bool
}

// Blocks is the block memory of one sequence. The node owns it, and it is valid
// until the sequence's EventClosed. Append must not run concurrently with another
// method or with the emission of one of the sequence's events.
type Blocks interface {
	// Len returns the number of blocks.
	Len() int
	// At returns the block at index, which is valid until the next call. The engine
	// must not modify it. In an engine process, ascending indexes are the fastest.
	At(index int) []byte
	// Append adds a block with undefined content. The engine must fill all of it
	// before the sequence's next event. That publishes it, or else the event of its last token.
	Append() ([]byte, error)
}

// ConcurrentBlocks is a Blocks that several goroutines can read at once.
type ConcurrentBlocks interface {
	Blocks
	// CopyBlock copies the block at index to destination. Its calls may overlap each other.
	CopyBlock(destination []byte, index int)
}

// EventKind is the type of an Event.
type EventKind uint8

// The event kinds.
const (
	// EventReady reports that the engine accepts commands. It has no ID.
	EventReady EventKind = iota + 1
	// EventProgress reports work on a sequence that gave no token, such as a part
	// of its prefill or the export of a block.
	EventProgress
	// EventToken reports a generated token.
	EventToken
	// EventClosed is the last event of a sequence.
	EventClosed
)

// Finish is the way in which a model ended its turn.
type Finish uint8

// The values of Finish. After any but FinishNone, a sequence generates no more.
const (
	FinishNone Finish = iota
	FinishStop
	FinishToolCalls
)

// Event is a result for one sequence.
type Event struct {
	Kind EventKind
	ID   SequenceID

	// Preceding has the earlier tokens of a group that is saved completely or not at all, so that no turn
	// continues from inside it. Only the group's first token must be within Command.Limit. The
	// elements have no Preceding, Finish or State of their own, and the node may retain them.
	Preceding []Event
	// Token and the fields up to PrefilledTokens are set with EventToken.
	Token uint32
	// Text is the token's part of the answer: valid UTF-8, possibly empty.
	Text []byte
	// Deltas is the token's other output. Reasoning precedes Text, and tool calls
	// follow it.
	Deltas []Delta
	// Logprobs is set if Parameters.Logprobs is. It has Token, and then at most that many of the likeliest
	// tokens in descending order, which may include Token again.
	Logprobs []Logprob
	Finish   Finish
	// State is what a restore needs besides tokens and blocks, if anything.
	State []byte
	// PrefilledTokens, unless 0, is the number of prompt tokens that an engine with Info.IsLogOnly has
	// computed, because its cache lacked them. The turn's usage does not count them as cached.
	PrefilledTokens int

	// Err is set with an EventClosed that no CommandClose asked for. The session
	// then continues on another node, and ends if it keeps failing. With ErrInvalidInput,
	// the turn ends at once and the engine counts as healthy.
	Err error
}

// DeltaKind is the type of a Delta.
type DeltaKind uint8

// The delta kinds.
const (
	// DeltaReasoning continues the model's reasoning.
	DeltaReasoning DeltaKind = iota + 1
	// DeltaToolName starts a tool call, with the whole name of its function.
	DeltaToolName
	// DeltaToolArguments continues the JSON arguments of the latest tool call.
	DeltaToolArguments
)

// Delta is output that is not part of the answer's text.
type Delta struct {
	Kind DeltaKind
	// Text is valid UTF-8.
	Text []byte
}
