package llamacpp

import (
	"fmt"
	"unsafe"
)

// MaxBatchTokens is the largest number of tokens in a call of Decode. It exceeds the
// largest number of slots.
const MaxBatchTokens = 512

// ContextOptions size a Context.
type ContextOptions struct {
	// SlotCount is the number of sequences, and SlotTokens the capacity of each.
	SlotCount, SlotTokens int
	ThreadCount           int
}

// Context computes sequences, each in its own slot of the KV cache. It is not safe
// for concurrent use.
type Context struct {
	// Cache copies the state of slots.
	Cache *Cache

	model  *Model
	api    *functions
	handle uintptr
	batch  batch
}

// Chunk is a run of tokens that continues the sequence in a slot.
type Chunk struct {
	Slot, Position int
	Tokens         []uint32
	// NeedsLogits asks for the logits that follow the last of Tokens.
	NeedsLogits bool
}

// getCacheType returns the element type of the KV cache, and its bytes per element.
// With F16, flash attention picks one of three kernels by batch size and context
// length. Other types have one kernel. Q8_0 is the fastest and has groups of 32.
func (m *Model) getCacheType() (elementType int32, elementSize float64) {
	switch {
	case !m.library.isExact:
		return typeF16, 2
	case m.Shape.HeadSize%32 == 0:
		return typeQ8, 34.0 / 32
	default:
		return typeBF16, 2
	}
}

// EstimateBlockSize returns the bytes of KV cache that a token will take.
func (m *Model) EstimateBlockSize() int {
	_, elementSize := m.getCacheType()
	return int(elementSize * float64(2*m.Shape.LayerCount*m.Shape.CacheHeadCount*m.Shape.HeadSize))
}

// NewContext allocates the KV cache.
func (m *Model) NewContext(options ContextOptions) (*Context, error) {
	// llama.cpp pads each slot to a multiple of 256 tokens.
	paddedTokens := (options.SlotTokens + 255) / 256 * 256
	parameters := m.api.GetContextDefaults()
	parameters.ContextSize = uint32(options.SlotCount * paddedTokens)
	parameters.SequenceCount = uint32(options.SlotCount)
	parameters.BatchSize = MaxBatchTokens
	parameters.MicroBatchSize = MaxBatchTokens
	parameters.ThreadCount = int32(options.ThreadCount)
	parameters.BatchThreadCount = parameters.ThreadCount
	// With these two, row i of each of a slot's tensors belongs to position i.
	parameters.FlashAttention = flashAttentionEnabled
	parameters.UnifiedCache = false
	parameters.KeyType, _ = m.getCacheType()
	parameters.ValueType = parameters.KeyType
	handle := m.api.NewContext(m.handle, parameters)
	if handle == 0 {
		return nil, fmt.Errorf("allocate %d slots of %d tokens: %s; lower --llama-slots or --llama-context",
			options.SlotCount, options.SlotTokens, m.library.takeErrorLog())
	}
	context := &Context{model: m, api: m.api, handle: handle, batch: m.api.NewBatch(MaxBatchTokens, 0, 1)}
	cache, err := newCache(context, options)
	if err != nil {
		context.Close()
		return nil, fmt.Errorf("the KV cache of architecture %q is unsupported (%w); %s", m.GetMetadata("general.architecture"), err, architectureAdvice)
	}
	context.Cache = cache
	return context, nil
}

// Close frees the context.
func (c *Context) Close() {
	c.api.FreeBatch(c.batch)
	c.api.FreeContext(c.handle)
}

// Decode computes chunks, and returns the logits of each that needs them. They are
// valid until the next call, and the caller may modify them. Only chunks in
// consecutive, ascending slots share a pass over the weights.
func (c *Context) Decode(chunks []Chunk) ([][]float32, error) {
	c.batch.TokenCount = 0
	for _, chunk := range chunks {
		c.batch.appendChunk(chunk)
	}
	if status := c.api.Decode(c.handle, c.batch); status != 0 {
		return nil, fmt.Errorf("llama_decode of %d tokens returned %d: %s", c.batch.TokenCount, status, c.model.library.takeErrorLog())
	}
	c.api.Synchronize(c.handle)
	if err := c.model.file.checkUnmodified(); err != nil {
		return nil, err
	}
	logits := make([][]float32, len(chunks))
	rowCount := 0
	for index, chunk := range chunks {
		rowCount += len(chunk.Tokens)
		if chunk.NeedsLogits {
			logits[index] = unsafe.Slice(c.api.GetLogits(c.handle, int32(rowCount-1)), c.model.Shape.TokenCount)
		}
	}
	return logits, nil
}

func (b *batch) appendChunk(chunk Chunk) {
	for offset, token := range chunk.Tokens {
		row := b.TokenCount
		unsafe.Slice(b.Tokens, MaxBatchTokens)[row] = token
		unsafe.Slice(b.Positions, MaxBatchTokens)[row] = int32(chunk.Position + offset)
		unsafe.Slice(b.SequenceCounts, MaxBatchTokens)[row] = 1
		*unsafe.Slice(b.Sequences, MaxBatchTokens)[row] = int32(chunk.Slot)
		unsafe.Slice(b.HasLogits, MaxBatchTokens)[row] = chunk.NeedsLogits && offset == len(chunk.Tokens)-1
		b.TokenCount++
	}
}
