// Package upstream is an engine that drives a running inference server over HTTP, in tokens.
//
// The server keeps its attention cache to itself, so a turn continues on another server from its
// tokens alone. A Driver has all that differs between kinds of server.
package upstream

import (
	"context"

	"github.com/caldera-inference/tandem/engine"
)

// MaxDriverStateSize is the largest Chunk.State.
const MaxDriverStateSize = 64

// Driver speaks the API of one kind of server. It is safe for concurrent use. An error that
// the client's request has caused must match engine.ErrInvalidInput.
type Driver interface {
	// Describe checks that the server has every endpoint that the driver needs. It precedes the other
	// methods, and is repeated after a failure of the server. models is not empty. An error that
	// waiting cannot resolve must match ErrUnsupported.
	Describe(ctx context.Context, models []Model) (Description, error)
	// CheckHealth is called twice a second while the server sends no output.
	CheckHealth(ctx context.Context) error
	// Render is engine.Engine.Render, with engine.Info.SupportsRaw. input.Model is one of the models.
	Render(ctx context.Context, input engine.Input) ([]uint32, error)
	// Generate passes the rest of a turn to emit, which may call SpellTokens and retain the chunk's
	// slices. It returns when the turn or ctx ends, and the server must then stop generating.
	// The turn's last chunk is released only then.
	// Returning before a Finish and before request.MaxTokens tokens is a failure.
	Generate(ctx context.Context, request *Request, emit func(Chunk)) error
	// SpellTokens returns the bytes of each of tokens, which follow preceding in a turn's output.
	SpellTokens(ctx context.Context, preceding, tokens []uint32) ([][]byte, error)
}

// Model is an element of the server's /v1/models.
type Model struct {
	ID      string `json:"id"`
	OwnedBy string `json:"owned_by"`
	// MaxModelLength is 0 if the server does not report it here.
	MaxModelLength int `json:"max_model_len"`
}

// Description is what a Driver has learned about its server.
type Description struct {
	Models []string
	// HasVision reports that all of Models accept images.
	HasVision bool
	// Vocabulary identifies the meaning of token IDs and of Chunk.State. Turns move only
	// between servers for which it is equal.
	Vocabulary string
	// MaxContextTokens is the longest context that the server completes, input and output together.
	MaxContextTokens int
	// SlotCount, unless 0, is the number of requests that the server runs at once.
	SlotCount int
	// LimitedOptions and Features are those of engine.Info.
	LimitedOptions []string
	Features       engine.Features
}

// Request is a new turn, or its continuation after the last Chunk that is saved.
type Request struct {
	Model string
	// Seed has 31 bits, and differs for each continuation.
	Seed       uint32
	Parameters engine.Parameters
	// IsRaw, IsPlainText, Tokens, Images, OutputStart and CacheScope are those of engine.Sequence. Tokens ends with
	// the last token of a chunk without IsHeld, or with the prompt.
	IsRaw       bool
	IsPlainText bool
	Tokens      []uint32
	Images      []engine.Image
	OutputStart int
	CacheScope  string
	// MayShareCache permits a server that cannot apply CacheScope to reuse the prefix of any other request.
	MayShareCache bool
	// MaxTokens is the positive number of tokens that may follow Tokens.
	MaxTokens int
	// State is that of the last saved chunk with tokens, and empty in a new turn.
	State []byte
}

// Chunk is a part of a turn's output. It is saved completely or not at all. One without tokens
// reports progress, and any output that it has joins the next chunk.
type Chunk struct {
	Tokens []uint32
	// Logprobs has the engine.Event.Logprobs of each of Tokens, if the request asks for them.
	Logprobs [][]engine.Logprob
	// Text, Deltas and Finish are those of engine.Event, without a limit of size. Finish
	// needs a token in this chunk, or in a held one.
	Text   []byte
	Deltas []engine.Delta
	Finish engine.Finish
	State  []byte
	// IsHeld reports that another server could not continue after this chunk. It and all
	// later ones are then withheld until the turn ends.
	IsHeld bool
	// IsPrefilling reports that the server is still computing the context.
	IsPrefilling bool
	// PrefilledTokens, unless 0, is the number of Request.Tokens that the server's cache lacked. The largest
	// counts, also in a chunk that follows the turn's last token, but not in a continuation.
	PrefilledTokens int
}
