package llamacpp

// The types in this file mirror llama.h and ggml.h of SupportedBuild. Pointers to
// objects that only C reads are uintptr.

// modelParameters is struct llama_model_params.
type modelParameters struct {
	Devices                                     *uintptr
	TensorOverrides                             uintptr
	GPULayerCount, SplitMode, MainGPU, Padding  int32
	TensorSplit, Progress, ProgressData         uintptr
	MetadataOverrides                           uintptr
	VocabularyOnly, UseMmap, UseDirectIO, Mlock bool
	CheckTensors, Repack, NoHost, NoAllocation  bool
}

// contextParameters is struct llama_context_params.
type contextParameters struct {
	ContextSize, BatchSize, MicroBatchSize, SequenceCount, SnapshotCount uint32
	ThreadCount, BatchThreadCount                                        int32
	Type, RopeScaling, Pooling, Attention, FlashAttention                int32
	RopeBase, RopeScale, YarnExtrapolation, YarnAttention                float32
	YarnBetaFast, YarnBetaSlow                                           float32
	YarnContextSize                                                      uint32
	DefragmentationThreshold                                             float32
	Evaluate, EvaluateData                                               uintptr
	KeyType, ValueType                                                   int32
	Abort, AbortData                                                     uintptr
	Embeddings, OffloadCache, NoTimings, OffloadOperations               bool
	FullWindow, UnifiedCache                                             bool
	Padding                                                              uint16
	Samplers, SamplerCount                                               uintptr
}

// batch is struct llama_batch.
type batch struct {
	TokenCount, Padding int32
	Tokens              *uint32
	Embeddings          uintptr
	Positions           *int32
	SequenceCounts      *int32
	Sequences           **int32
	HasLogits           *bool
}

// tensor is the start of struct ggml_tensor.
type tensor struct {
	Type                int32
	Buffer              uintptr
	Shape, Strides      [4]int
	Operation           int32
	OperationParameters [16]int32
	Flags               int32
	Sources             [10]uintptr
	ViewSource          uintptr
	ViewOffset          uintptr
	Data                *byte
}

// samplerInterface is struct llama_sampler_i.
type samplerInterface struct {
	Name, Accept, Apply, Reset, Clone, Free                   uintptr
	BackendInit, BackendAccept, BackendApply, BackendSetInput uintptr
}

// Values of C enumerations.
const (
	typeF16  = 1
	typeQ8   = 8
	typeBF16 = 30

	flashAttentionEnabled = 1
	logLevelError         = 4

	attributeUnknown     = 1 << 0
	attributeControl     = 1 << 3
	attributeUserDefined = 1 << 4
	attributeLeftStrip   = 1 << 7
	attributeRightStrip  = 1 << 8
)

// functions holds the C functions that the tags name.
type functions struct {
	GetVersion    func() string                `c:"ggml_version"`
	GetSystemInfo func() string                `c:"llama_print_system_info"`
	SetLogger     func(callback, data uintptr) `c:"llama_log_set"`
	LoadBackends  func(directory string)       `c:"ggml_backend_load_all_from_path"`
	InitBackends  func()                       `c:"llama_backend_init"`
	FindBackend   func(name string) uintptr    `c:"ggml_backend_reg_by_name"`
	UnloadBackend func(backend uintptr)        `c:"ggml_backend_unload"`

	GetModelDefaults  func() modelParameters                                         `c:"llama_model_default_params"`
	LoadModel         func(path string, parameters modelParameters) uintptr          `c:"llama_model_load_from_file"`
	FreeModel         func(model uintptr)                                            `c:"llama_model_free"`
	GetMetadata       func(model uintptr, key string, buffer []byte, size int) int32 `c:"llama_model_meta_val_str"`
	GetTrainedContext func(model uintptr) int32                                      `c:"llama_model_n_ctx_train"`
	GetLayerCount     func(model uintptr) int32                                      `c:"llama_model_n_layer"`
	GetWidth          func(model uintptr) int32                                      `c:"llama_model_n_embd"`
	GetHeadCount      func(model uintptr) int32                                      `c:"llama_model_n_head"`
	GetCacheHeadCount func(model uintptr) int32                                      `c:"llama_model_n_head_kv"`
	GetWindowSize     func(model uintptr) int32                                      `c:"llama_model_n_swa"`
	GetWeightCount    func(model uintptr) int                                        `c:"llama_model_n_params"`
	HasEncoder        func(model uintptr) bool                                       `c:"llama_model_has_encoder"`
	IsRecurrent       func(model uintptr) bool                                       `c:"llama_model_is_recurrent"`
	IsHybrid          func(model uintptr) bool                                       `c:"llama_model_is_hybrid"`

	GetVocabulary      func(model uintptr) uintptr                                                                                     `c:"llama_model_get_vocab"`
	GetTokenCount      func(vocabulary uintptr) int32                                                                                  `c:"llama_vocab_n_tokens"`
	GetTokenAttributes func(vocabulary uintptr, token int32) int32                                                                     `c:"llama_vocab_get_attr"`
	IsEndToken         func(vocabulary uintptr, token int32) bool                                                                      `c:"llama_vocab_is_eog"`
	GetBeginToken      func(vocabulary uintptr) int32                                                                                  `c:"llama_vocab_bos"`
	GetEndToken        func(vocabulary uintptr) int32                                                                                  `c:"llama_vocab_eos"`
	NeedsBeginToken    func(vocabulary uintptr) bool                                                                                   `c:"llama_vocab_get_add_bos"`
	GetTokenText       func(vocabulary uintptr, token int32, buffer []byte, size, strip int32, special bool) int32                     `c:"llama_token_to_piece"`
	Tokenize           func(vocabulary uintptr, text string, size int32, tokens []uint32, limit int32, addSpecial, special bool) int32 `c:"llama_tokenize"`

	GetContextDefaults func() contextParameters                                      `c:"llama_context_default_params"`
	NewContext         func(model uintptr, parameters contextParameters) uintptr     `c:"llama_init_from_model"`
	FreeContext        func(context uintptr)                                         `c:"llama_free"`
	NewBatch           func(tokenCount, embeddingSize, sequenceCount int32) batch    `c:"llama_batch_init"`
	FreeBatch          func(tokens batch)                                            `c:"llama_batch_free"`
	Decode             func(context uintptr, tokens batch) int32                     `c:"llama_decode"`
	Synchronize        func(context uintptr)                                         `c:"llama_synchronize"`
	GetLogits          func(context uintptr, row int32) *float32                     `c:"llama_get_logits_ith"`
	GetMemory          func(context uintptr) uintptr                                 `c:"llama_get_memory"`
	RemoveTokens       func(memory uintptr, slot, start, end int32) bool             `c:"llama_memory_seq_rm"`
	GetStateSize       func(context uintptr, slot int32) int                         `c:"llama_state_seq_get_size"`
	GetState           func(context uintptr, state []byte, size int, slot int32) int `c:"llama_state_seq_get_data"`
	SetState           func(context uintptr, state []byte, size int, slot int32) int `c:"llama_state_seq_set_data"`

	NewSampler      func(methods *samplerInterface, data uintptr) uintptr   `c:"llama_sampler_init"`
	NewSamplerChain func(noTimings bool) uintptr                            `c:"llama_sampler_chain_init"`
	AddSampler      func(chain, sampler uintptr)                            `c:"llama_sampler_chain_add"`
	FreeSampler     func(sampler uintptr)                                   `c:"llama_sampler_free"`
	SetSampler      func(context uintptr, slot int32, sampler uintptr) bool `c:"llama_set_sampler"`
	FindTensor      func(graph uintptr, name string) *tensor                `c:"ggml_graph_get_tensor"`
}
