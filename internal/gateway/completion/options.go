// Package completion holds what the gateway's APIs share above the call layer: the
// options of a turn, conversations, and the division of a turn's output into
// reasoning, text and tool calls.
package completion

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// EndlessMaxTokens is the default token limit of a model that never ends its turn.
	EndlessMaxTokens = 1024
	// IgnoredOptionsHeader lists the paths of the fields that were accepted but not applied.
	IgnoredOptionsHeader = "Tandem-Ignored-Options"

	maxIgnoredCount = 16
	maxModelSize    = 256
)

// Options holds the settings of one turn as its request states them. The methods that read fields check
// only their syntax, and leave all else to Validate.
type Options struct {
	Model   string
	Seed    uint64
	HasSeed bool
	// CacheSalt is the hash of cache_salt.
	CacheSalt wire.CacheSalt
	// MaxTokens is 0 if the request has no token limit.
	MaxTokens  uint64
	Stop       []string
	Parameters engine.Parameters
	IsStreamed bool
	// ChoiceCount is the option n, or 0. ReturnsTokens asks for the token IDs of the input and the output.
	ChoiceCount   int
	ReturnsTokens bool
	// Tier is the one that the request asks for.
	Tier wire.Tier
	// IsCompaction reports that the turn summarizes its conversation, and so has no calls, format or stop strings.
	IsCompaction bool
	// RequiresSummary makes an incomplete summary an error, where the result has no status to report it.
	RequiresSummary bool
	// unknownNames holds the arguments of ignoreUnknownField.
	unknownNames []string
	// SummaryPrompt, unless it is empty, replaces DefaultSummaryPrompt.
	SummaryPrompt string
	// BuiltInTools holds the tools that the API defines and its clients run, by their types.
	BuiltInTools map[ToolType]engine.Tool

	tools       toolSet
	allowsMedia bool
	// mediaRefusal is for the first media other than images; see CheckMedia.
	mediaRefusal *api.Error
	images       []*imagePart
	// ignoredPaths holds the values of IgnoredOptionsHeader.
	ignoredPaths []string
	// samplingPaths names the sampling options that differ from their default.
	samplingPaths []string
	// formatPath names the option that has set Parameters.Schema.
	formatPath string
	// ignoresEnd reports that the model must not end its turn.
	ignoresEnd bool
}

// ReadModel reads the fields model and seed. A negative seed, which OpenAI's API
// permits, becomes its two's complement.
func (o *Options) ReadModel(body *jsonbody.Object) {
	model := body.GetField("model")
	o.Model = model.GetString()
	if len(o.Model) > maxModelSize {
		model.RecordRefusal("must be at most %d bytes, got %d", maxModelSize, len(o.Model))
	}
	o.CacheSalt = wire.HashCacheSalt(body.GetField("cache_salt").GetString())
	seed := body.GetField("seed")
	o.HasSeed = !seed.IsNull()
	if seed.IsNegative() {
		o.Seed = uint64(seed.GetInt())
	} else {
		o.Seed = seed.GetUint()
	}
}

// ReadTokenLimit sets MaxTokens to the lowest value among the fields called names.
// The value -1 means no limit, as in llama.cpp's server.
func (o *Options) ReadTokenLimit(body *jsonbody.Object, names ...string) {
	for _, name := range names {
		field := body.GetField(name)
		limit := field.GetInt()
		if limit > 0 {
			o.MaxTokens = min(uint64(limit), cmp.Or(o.MaxTokens, uint64(limit)))
		} else if limit != -1 && !field.IsNull() {
			field.RecordRefusal("must be positive, got %d", limit)
		}
	}
}

// ReadStop reads one stop string or an array. It omits empty strings, which forms
// send for "none".
func (o *Options) ReadStop(field jsonbody.Value) {
	elements := field.ListElements("a string or an array of strings")
	if field.IsString() {
		elements = slices.Values([]jsonbody.Value{field})
	}
	for element := range elements {
		text := element.GetString()
		if text != "" {
			o.Stop = append(o.Stop, text)
		}
		if len(o.Stop) > wire.MaxStopCount || len(text) > wire.MaxStopSize {
			field.RecordRefusal("must have at most %d strings of at most %d bytes", wire.MaxStopCount, wire.MaxStopSize)
		}
	}
}

// ReadTier reads service_tier. The tiers of other servers are ignored.
func (o *Options) ReadTier(body *jsonbody.Object) {
	field := body.GetField("service_tier")
	name := strings.ToLower(field.GetString())
	tier, isKnown := wire.ParseTier(name)
	if o.Tier = tier; !isKnown && !slices.Contains([]string{"", "auto", "standard_only"}, name) {
		o.IgnoreField(field)
	}
}

// ReadSampling reads the sampling options, whose names all APIs share.
func (o *Options) ReadSampling(body *jsonbody.Object) {
	readOffset := func(name string, minimum, maximum float64) float64 {
		number := body.GetField(name).GetNumber(minimum, maximum)
		if number != 0 {
			o.samplingPaths = append(o.samplingPaths, name)
		}
		return number
	}
	readFactor := func(name string, minimum, maximum float64) *float64 {
		field := body.GetField(name)
		number := field.GetNumber(minimum, maximum)
		if field.IsNull() || number == 1 {
			return nil
		}
		o.samplingPaths = append(o.samplingPaths, name)
		return &number
	}
	parameters := &o.Parameters
	parameters.Temperature = readFactor("temperature", 0, 2)
	parameters.TopP = readFactor("top_p", 0, 1)
	parameters.RepetitionPenalty = cmp.Or(readFactor("repetition_penalty", 0.01, 10), readFactor("repeat_penalty", 0.01, 10))
	parameters.MinP = readOffset("min_p", 0, 1)
	parameters.FrequencyPenalty = readOffset("frequency_penalty", -2, 2)
	parameters.PresencePenalty = readOffset("presence_penalty", -2, 2)

	topKField := body.GetField("top_k")
	topK := topKField.GetInt()
	if topK < -1 {
		topKField.RecordRefusal("must be positive, or 0 or -1 for no limit, got %d", topK)
	} else if topK > 0 {
		parameters.TopK = int(min(topK, 1<<30))
		o.samplingPaths = append(o.samplingPaths, "top_k")
	}
	o.ignoresEnd = body.GetField("ignore_eos").GetBool()
}

// ReadFormat reads the request's output format.
func (o *Options) ReadFormat(field jsonbody.Value) {
	if schema := o.ReadSchema(field); schema != nil {
		o.Parameters.Schema, o.formatPath = schema, field.GetPath()
	}
}

// ReadSchema returns the schema of an output format in the notation of any of the APIs, or nil for plain text.
func (o *Options) ReadSchema(field jsonbody.Value) (schema []byte) {
	if field.IsEmpty() {
		return nil
	}
	format := field.GetObject()
	formatType := format.GetField("type").Require()
	definition := format
	switch formatType.GetString() {
	case "text":
	case "json_object":
		if schema = format.GetField("schema").GetObjectJSON(); schema == nil {
			schema = []byte(`{"type":"object"}`)
		}
	case "json_schema":
		definition = GetNested(format, "json_schema")
		schema = definition.GetField("schema").Require().GetObjectJSON()
	default:
		formatType.RecordRefusal("must be text, json_object or json_schema, got %s", formatType)
	}
	// The name is a label, and every schema is enforced.
	definition.GetField("name")
	definition.GetField("strict")
	o.IgnoreUnreadFields(format, definition)
	return schema
}

// GetNested returns the object in the field called name, or object itself if it
// lacks that field. Chat completions nest what the other APIs do not.
func GetNested(object *jsonbody.Object, name string) *jsonbody.Object {
	nested := object.GetField(name)
	if nested.IsNull() {
		return object
	}
	return nested.GetObject()
}

// IgnoreField reports field in IgnoredOptionsHeader, unless it is empty.
func (o *Options) IgnoreField(field jsonbody.Value) {
	if !field.IsEmpty() {
		o.IgnorePath(field.GetPath())
	}
}

// unsafePathCharacters matches what a client's field name must not put into the header.
var unsafePathCharacters = regexp.MustCompile(`[^\w.\[\]-]`)

// IgnorePath adds path to IgnoredOptionsHeader.
func (o *Options) IgnorePath(path string) {
	if len(o.ignoredPaths) < maxIgnoredCount {
		o.ignoredPaths = append(o.ignoredPaths, unsafePathCharacters.ReplaceAllString(fmt.Sprintf("%.128s", path), "?"))
	}
}
