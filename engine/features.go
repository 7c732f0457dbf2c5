package engine

import (
	"fmt"
	"maps"
	"slices"
)

// Features is a set of the optional Parameters. A turn starts and continues only on engines whose Info has all that it uses.
type Features uint32

// The features.
const (
	// FeatureLogprobs is Parameters.Logprobs and Event.Logprobs.
	FeatureLogprobs Features = 1 << iota
	FeatureMinTokens
	FeatureStopTokens
	FeatureLogitBias
	FeatureIgnoreEOS

	// AllFeatures has each of them.
	AllFeatures Features = 1<<iota - 1
)

// featureNames is in the order of the bits. Each is the name of a field, in requests and in Parameters.
var featureNames = [...]string{"logprobs", "min_tokens", "stop_token_ids", "logit_bias", "ignore_eos"}

// ParseFeatures is the inverse of ListNames. It skips unknown names.
func ParseFeatures(names []string) (features Features) {
	for index, name := range featureNames {
		if slices.Contains(names, name) {
			features |= 1 << index
		}
	}
	return features
}

// ListNames returns the names of the features in f.
func (f Features) ListNames() (names []string) {
	for index, name := range featureNames {
		if f&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// Contains reports whether f has all features of other.
func (f Features) Contains(other Features) bool { return f&other == other }

// GetFeatures returns the features that p uses.
func (p *Parameters) GetFeatures() (features Features) {
	for index, isUsed := range [...]bool{p.Logprobs != nil, p.MinTokens > 0, len(p.StopTokens) > 0, len(p.LogitBias) > 0, p.IgnoresEOS} {
		if isUsed {
			features |= 1 << index
		}
	}
	return features
}

// CheckTokens returns an ErrInvalidInput if p names a token that is not below vocabularySize.
func (p *Parameters) CheckTokens(vocabularySize int) error {
	check := func(name string, tokens []uint32) error {
		if len(tokens) == 0 || int64(slices.Max(tokens)) < int64(vocabularySize) {
			return nil
		}
		return fmt.Errorf("%w: %s has the token ID %d, but the vocabulary has %d tokens", ErrInvalidInput, name, slices.Max(tokens), vocabularySize)
	}
	if err := check("stop_token_ids", p.StopTokens); err != nil || len(p.LogitBias) == 0 {
		return err
	}
	return check("logit_bias", slices.Collect(maps.Keys(p.LogitBias)))
}

// Limits on Parameters.Logprobs, and on Logprob.Bytes. The node truncates longer bytes.
const (
	MaxTopLogprobs  = 20
	MaxLogprobBytes = 1024
)

// Logprob is a token with its natural log probability in the model's own distribution: before
// penalties, LogitBias, MinTokens, temperature and truncation. A grammar may already have applied.
type Logprob struct {
	Token uint32
	Value float32
	// Bytes is the token's own spelling, also that of a control token. It need not be valid UTF-8.
	Bytes []byte
}
