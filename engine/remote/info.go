package remote

import (
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/cachelayout"
)

type encodedInfo struct {
	Models            []string `cbor:"models"`
	EndlessModels     []string `cbor:"endless_models,omitempty"`
	VisionModels      []string `cbor:"vision_models,omitempty"`
	Fingerprint       string   `cbor:"fingerprint"`
	BlockSize         int      `cbor:"block_size"`
	TokensPerBlock    int      `cbor:"tokens_per_block"`
	TokensPerStep     int      `cbor:"tokens_per_step,omitempty"`
	ExportLagTokens   int      `cbor:"export_lag_tokens,omitempty"`
	PrefillRate       float64  `cbor:"prefill_rate,omitempty"`
	StateSize         int      `cbor:"state_size"`
	IsExact           bool     `cbor:"is_exact"`
	RendersSuffix     bool     `cbor:"renders_suffix,omitempty"`
	SupportsRaw       bool     `cbor:"supports_raw,omitempty"`
	NeedsPacing       bool     `cbor:"needs_pacing,omitempty"`
	IsLogOnly         bool     `cbor:"is_log_only,omitempty"`
	LimitedOptions    []string `cbor:"limited_options,omitempty"`
	Features          []string `cbor:"features,omitempty"`
	MaxSequences      int      `cbor:"max_sequences"`
	MaxContextTokens  int      `cbor:"max_context_tokens"`
	CacheTokens       int      `cbor:"cache_tokens,omitempty"`
	ProgressTimeoutMS int64    `cbor:"progress_timeout_ms"`

	Groups     []encodedGroup `cbor:"groups,omitempty"`
	PinsMemory bool           `cbor:"pins_memory,omitempty"`
}

func encodeInfo(info engine.Info) *encodedInfo {
	return &encodedInfo{
		Models: info.Models, EndlessModels: info.EndlessModels, VisionModels: info.VisionModels, Fingerprint: info.Fingerprint,
		BlockSize: info.BlockSize, TokensPerBlock: info.TokensPerBlock, StateSize: info.StateSize, IsExact: info.IsExact, RendersSuffix: info.RendersSuffix,
		MaxSequences: info.MaxSequences, MaxContextTokens: info.MaxContextTokens, CacheTokens: info.CacheTokens,
		TokensPerStep: info.TokensPerStep, ExportLagTokens: info.ExportLagTokens, PrefillRate: info.PrefillRate, IsLogOnly: info.IsLogOnly, LimitedOptions: info.LimitedOptions,
		SupportsRaw: info.SupportsRaw, NeedsPacing: info.NeedsPacing, ProgressTimeoutMS: info.ProgressTimeout.Milliseconds(),
		Groups: encodeGroups(info.Groups), Features: info.Features.ListNames(),
	}
}

func decodeInfo(info *encodedInfo) engine.Info {
	return engine.Info{
		Models: info.Models, EndlessModels: info.EndlessModels, VisionModels: info.VisionModels, Fingerprint: info.Fingerprint,
		BlockSize: info.BlockSize, TokensPerBlock: info.TokensPerBlock, StateSize: info.StateSize, IsExact: info.IsExact, RendersSuffix: info.RendersSuffix,
		MaxSequences: info.MaxSequences, MaxContextTokens: info.MaxContextTokens, CacheTokens: info.CacheTokens,
		TokensPerStep: info.TokensPerStep, ExportLagTokens: info.ExportLagTokens, PrefillRate: info.PrefillRate, IsLogOnly: info.IsLogOnly, LimitedOptions: info.LimitedOptions,
		SupportsRaw: info.SupportsRaw, NeedsPacing: info.NeedsPacing, ProgressTimeout: time.Duration(info.ProgressTimeoutMS) * time.Millisecond,
		Features: engine.ParseFeatures(info.Features),
	}
}

type encodedGroup struct {
	TokensPerObject   int `cbor:"tokens_per_object"`
	ObjectSize        int `cbor:"object_size"`
	WindowObjectCount int `cbor:"window_object_count,omitempty"`
}

func encodeGroups(groups []cachelayout.Group) (encoded []encodedGroup) {
	for _, group := range groups {
		if group.Retention == cachelayout.RetainLast {
			group.WindowObjects = 1
		}
		encoded = append(encoded, encodedGroup{TokensPerObject: group.TokensPerObject, ObjectSize: group.ObjectSize, WindowObjectCount: group.WindowObjects})
	}
	return encoded
}

// decodeGroups sets the fields of info that the groups of version 2 determine.
func decodeGroups(encoded []encodedGroup, info *engine.Info) error {
	for _, group := range encoded {
		decoded := cachelayout.Group{TokensPerObject: group.TokensPerObject, ObjectSize: group.ObjectSize}
		if group.WindowObjectCount == 1 {
			decoded.Retention = cachelayout.RetainLast
		} else if group.WindowObjectCount != 0 {
			decoded.Retention, decoded.WindowObjects = cachelayout.RetainWindow, group.WindowObjectCount
		}
		info.Groups = append(info.Groups, decoded)
	}
	layout, err := cachelayout.New(info.Groups...)
	if err != nil {
		return fmt.Errorf("the groups of its info: %w", err)
	}
	info.BlockSize, info.TokensPerBlock = layout.GetBlockSize(), layout.GetTokensPerBlock()
	return nil
}
