package openai

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// defaultMaxTokens applies to a request without a token limit. Admission
	// reserves memory for the whole limit; see journal/openai-api.md.
	defaultMaxTokens = 1024
	// ignoredOptionsHeader lists the sampling options that had no effect.
	ignoredOptionsHeader = "Tandem-Ignored-Options"
)

// labelOptions do not affect the output, so any value is accepted.
var labelOptions = []string{
	"metadata", "parallel_tool_calls", "prompt_cache_key", "prompt_cache_options", "prompt_cache_retention", "safety_identifier", "user",
}

// samplingOptions are validated but not applied: sampling belongs to the engine.
// Their default is 1.
var samplingOptions = []struct {
	name    string
	maximum float64
}{{"temperature", 2}, {"top_p", 1}}

// neutralOptions holds, for each option that Tandem cannot honour, the values that
// request nothing. See isNeutral for the notation.
var neutralOptions = map[string]any{
	"frequency_penalty": 0.0,
	"include":           []any{"reasoning.encrypted_content"},
	"logit_bias":        map[string]any{},
	"logprobs":          false,
	"modalities":        []any{"text"},
	"n":                 1.0,
	"presence_penalty":  0.0,
	"reasoning":         map[string]any{"effort": "none"},
	"reasoning_effort":  "none",
	"response_format":   map[string]any{"type": "text"},
	"service_tier":      []any{"auto", "default"},
	"store":             false,
	"stream_options":    map[string]any{"include_obfuscation": false},
	"text":              map[string]any{"format": map[string]any{"type": "text"}, "verbosity": "medium"},
	"top_logprobs":      0.0,
	"truncation":        "disabled",
	"verbosity":         "medium",
}

// turnOptions holds the options that chat completions and responses share.
type turnOptions struct {
	model        string
	seed         uint64
	hasSeed      bool
	maxTokens    uint64
	stop         []string
	toolChoice   string
	stream       bool
	includeUsage bool
	lifetime     wire.Lifetime
	// ignored names the sampling options that differ from their default.
	ignored []string
}

// takeTurnOptions removes the shared options from body. The token limit is the
// lowest among limitFields.
func takeTurnOptions(body value, limitFields ...string) turnOptions {
	seed := body.takeField("seed")
	options := turnOptions{
		model:        body.takeField("model").getString(),
		seed:         parseSeed(seed),
		hasSeed:      !seed.isNull(),
		maxTokens:    takeTokenLimit(body, limitFields),
		stop:         parseStop(body.takeField("stop")),
		toolChoice:   parseToolChoice(body.takeField("tool_choice")),
		stream:       body.takeField("stream").getBool(),
		includeUsage: body.getField("stream_options").takeField("include_usage").getBool(),
	}
	for _, option := range samplingOptions {
		field := body.takeField(option.name)
		if field.isNull() {
			continue
		}
		number, err := getContent[json.Number](field, "a number").Float64()
		if err != nil || number < 0 || number > option.maximum {
			field.recordRefusal("must be from 0 to %v, got %.64s", option.maximum, field.content)
		}
		if number != 1 {
			options.ignored = append(options.ignored, option.name)
		}
	}
	return options
}

func (o turnOptions) reportIgnored(header http.Header) {
	if len(o.ignored) > 0 {
		header.Set(ignoredOptionsHeader, strings.Join(o.ignored, ", "))
	}
}

// parseSeed accepts the signed seeds of OpenAI's API and the unsigned seeds of the
// session API. A negative seed becomes its two's complement.
func parseSeed(field value) uint64 {
	digits := getContent[json.Number](field, "an integer").String()
	if signed, err := strconv.ParseInt(digits, 10, 64); err == nil || field.isNull() {
		return uint64(signed)
	}
	seed, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		field.recordRefusal("must be a 64-bit integer, in decimal digits, got %.64s", digits)
	}
	return seed
}

func takeTokenLimit(body value, names []string) uint64 {
	var limits []uint64
	for _, name := range names {
		if field := body.takeField(name); !field.isNull() {
			limit, err := getContent[json.Number](field, "an integer").Int64()
			if err != nil || limit < 1 {
				field.recordRefusal("must be a positive integer, in decimal digits, got %.64s", field.content)
			}
			limits = append(limits, uint64(limit))
		}
	}
	if limits == nil {
		return defaultMaxTokens
	}
	return slices.Min(limits)
}

// parseStop omits empty strings, which forms send for "none".
func parseStop(field value) (stop []string) {
	if text, isString := field.content.(string); isString {
		field.content = []any{text}
	}
	for element := range field.listElements("a string or an array of strings") {
		text := element.getString()
		if text != "" {
			stop = append(stop, text)
		}
		if len(stop) > wire.MaxStopCount || len(text) > wire.MaxStopSize {
			field.recordRefusal("must have at most %d strings of at most %d bytes", wire.MaxStopCount, wire.MaxStopSize)
		}
	}
	return stop
}

func parseToolChoice(field value) string {
	if field.content == "none" {
		return "none"
	}
	if !field.isNull() && field.content != "auto" {
		field.recordRefusal(`supports only "auto" and "none": the engine generates text and cannot be forced to call a tool`)
	}
	return "auto"
}

// refuseRemainingOptions refuses the first field of body that requests something.
// The caller has taken the fields that it honours.
func refuseRemainingOptions(body value) {
	for _, name := range slices.Sorted(maps.Keys(body.getObject())) {
		field, neutral := body.getField(name), neutralOptions[name]
		switch {
		case slices.Contains(labelOptions, name) || isNeutral(field.content, neutral):
		case neutral == nil:
			field.recordRefusal("is not a supported option")
		default:
			field.recordRefusal("supports only %s, got %.64s", appendJSON(nil, neutral), appendJSON(nil, field.content))
		}
	}
}

// isNeutral reports whether content is null or is contained in neutral. An
// array in neutral lists the allowed values of a scalar or of an array's elements.
func isNeutral(content, neutral any) bool {
	switch content := content.(type) {
	case nil:
		return true
	case map[string]any:
		neutralFields, _ := neutral.(map[string]any)
		for name, field := range content {
			if !isNeutral(field, neutralFields[name]) {
				return false
			}
		}
		return neutralFields != nil
	case []any:
		return !slices.ContainsFunc(content, func(element any) bool { return !isNeutral(element, neutral) })
	case json.Number:
		number, err := content.Float64()
		return err == nil && neutral == number
	default:
		allowed, _ := neutral.([]any)
		return content == neutral || slices.Contains(allowed, content)
	}
}
