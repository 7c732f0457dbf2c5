package llamacpp

import (
	"fmt"
	"strconv"

	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

const architectureAdvice = "use a decoder with full attention in every layer, such as Llama 3, Qwen2.5, Qwen3 or SmolLM2"

// floatFileTypes names the values of general.file_type that are not quantized.
var floatFileTypes = map[string]string{"0": "F32", "1": "F16", "32": "BF16"}

// noDevices is an empty list of GPUs, with its terminator.
var noDevices uintptr

// Model is a loaded GGUF file. It is safe for concurrent use.
type Model struct {
	Shape Shape

	library *Library
	api     *functions
	handle  uintptr
	file    modelFile
}

// Shape holds the dimensions of a model.
type Shape struct {
	WeightCount, LayerCount, TokenCount int
	HeadCount, CacheHeadCount, HeadSize int
	TrainedContextTokens                int
}

// LoadModel maps the GGUF file at path, for computation on the CPU.
func (l *Library) LoadModel(path string) (*Model, error) {
	file, err := openModelFile(path)
	if err != nil {
		return nil, err
	}
	parameters := l.api.GetModelDefaults()
	parameters.Devices = &noDevices
	parameters.GPULayerCount = 0
	// Repacked weights have different kernels for one token and for several.
	parameters.Repack = !l.isExact
	model := &Model{library: l, api: &l.api, file: file, handle: l.api.LoadModel(path, parameters)}
	if model.handle == 0 {
		model.Close()
		return nil, fmt.Errorf("llama.cpp b%s cannot load %s (%s); use a complete GGUF file of a model such as Llama 3, Qwen3 or SmolLM2",
			SupportedBuild, path, l.takeErrorLog())
	}
	if err := model.checkSupport(path); err != nil {
		model.Close()
		return nil, err
	}
	model.Shape = model.readShape()
	return model, nil
}

// Close frees the model. Its contexts must be closed first.
func (m *Model) Close() {
	m.api.FreeModel(m.handle)
	m.file.Close()
}

func (m *Model) checkSupport(path string) error {
	architecture := m.GetMetadata("general.architecture")
	var feature string
	switch {
	case m.api.IsRecurrent(m.handle) || m.api.IsHybrid(m.handle):
		feature = "recurrent layers"
	case m.api.GetWindowSize(m.handle) > 0:
		feature = "sliding-window attention"
	case m.api.HasEncoder(m.handle) || m.GetMetadata(architecture+".attention.causal") == "false":
		feature = "an encoder"
	case m.api.GetHeadCount(m.handle) == 0:
		feature = "layers without attention"
	}
	if feature != "" {
		return fmt.Errorf("%s is an unsupported model: its architecture %q has %s; %s", path, architecture, feature, architectureAdvice)
	}
	if name, isFloat := floatFileTypes[m.GetMetadata("general.file_type")]; isFloat && m.library.isExact {
		return fmt.Errorf(`%s has %s weights, whose results depend on the batch; make a Q8_0 file with "llama-quantize %s OUTPUT.gguf Q8_0", or give up identical bytes with --llama-inexact`,
			path, name, path)
	}
	return nil
}

func (m *Model) readShape() Shape {
	headCount := int(m.api.GetHeadCount(m.handle))
	headSize, err := strconv.Atoi(m.GetMetadata(m.GetMetadata("general.architecture") + ".attention.key_length"))
	if err != nil {
		// The key is optional.
		headSize = int(m.api.GetWidth(m.handle)) / headCount
	}
	return Shape{
		WeightCount:          m.api.GetWeightCount(m.handle),
		LayerCount:           int(m.api.GetLayerCount(m.handle)),
		TokenCount:           int(m.api.GetTokenCount(m.api.GetVocabulary(m.handle))),
		HeadCount:            headCount,
		CacheHeadCount:       int(m.api.GetCacheHeadCount(m.handle)),
		HeadSize:             headSize,
		TrainedContextTokens: int(m.api.GetTrainedContext(m.handle)),
	}
}

// GetMetadata returns the value of a GGUF key, or "" if the file lacks it.
func (m *Model) GetMetadata(key string) string {
	size := max(0, m.api.GetMetadata(m.handle, key, nil, 0))
	buffer := make([]byte, size+1)
	m.api.GetMetadata(m.handle, key, buffer, len(buffer))
	return string(buffer[:size])
}

// ReadVocabulary returns the model's vocabulary, which is valid until Close.
func (m *Model) ReadVocabulary() *vocabulary.Vocabulary {
	handle := m.api.GetVocabulary(m.handle)
	tokens := make([]vocabulary.Token, m.Shape.TokenCount)
	for id := range int32(len(tokens)) {
		text := make([]byte, -m.api.GetTokenText(handle, id, nil, 0, 0, true))
		m.api.GetTokenText(handle, id, text, int32(len(text)), 0, true)
		attributes := m.api.GetTokenAttributes(handle, id)
		tokens[id] = vocabulary.Token{
			Text:        string(text),
			IsEnd:       m.api.IsEndToken(handle, id),
			IsControl:   attributes&(attributeControl|attributeUnknown) != 0,
			IsAdded:     attributes&attributeUserDefined != 0,
			StripsLeft:  attributes&attributeLeftStrip != 0,
			StripsRight: attributes&attributeRightStrip != 0,
		}
	}
	return &vocabulary.Vocabulary{
		Tokens:       tokens,
		BeginID:      int(m.api.GetBeginToken(handle)),
		EndID:        int(m.api.GetEndToken(handle)),
		NeedsBeginID: m.api.NeedsBeginToken(handle),
		Tokenize:     func(text string) []uint32 { return m.tokenize(handle, text) },
	}
}

func (m *Model) tokenize(handle uintptr, text string) []uint32 {
	tokens := make([]uint32, len(text)+1)
	for {
		count := m.api.Tokenize(handle, text, int32(len(text)), tokens, int32(len(tokens)), false, false)
		if count >= 0 {
			return tokens[:count]
		}
		tokens = make([]uint32, -count)
	}
}
