package completion

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Plan is a valid turn. Its Options are completed from the conversation and the model.
type Plan struct {
	Options
	CallForms CallForms

	// items is released with the first operation, because it keeps the request's body in memory.
	items []Item
	// isVerbatim keeps the client's order of roles and results, and joins text parts without a separator.
	// The outputs of the endless test models are fixed, and their template renders any conversation.
	isVerbatim bool
	hasVision  bool
}

// Validate makes every check that depends on more than one field, and does not modify o. items is the
// conversation with its stored history, without what a summary replaces, or nil for a plain text.
// model is the zero value if it is unknown.
func (o *Options) Validate(items []Item, model api.Model) (*Plan, *api.Error) {
	if err := o.CheckMedia(model.HasVision); err != nil {
		return nil, err
	}
	p := &Plan{Options: *o, items: items, isVerbatim: model.IsEndless, hasVision: model.HasVision}
	p.ignoredPaths = slices.Clip(p.ignoredPaths)
	p.IgnoreImages(items, model.HasVision)
	p.images = nil // They keep the request's body in memory.
	for index := range items {
		p.applyUpdate(items[index].Update)
	}
	if err := p.selectTools(); err != nil {
		return nil, err
	}
	parameters := &p.Parameters
	if p.IsCompaction {
		parameters.ToolChoice, parameters.AllowedTools, parameters.Schema = engine.ToolChoiceNone, nil, nil
		parameters.Logprobs, parameters.MinTokens, parameters.StopTokens, parameters.LogitBias = nil, 0, nil, nil
		p.Stop = nil
	}
	// Agents send a request with only a hosted tool to run that tool, and take any answer for its result.
	if len(parameters.Tools) == 0 && parameters.ToolChoice != engine.ToolChoiceNone && p.tools.omissionError != nil {
		return nil, p.tools.omissionError
	}
	if err := p.applyModel(model); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *Plan) applyUpdate(update *Update) {
	if update == nil {
		return
	}
	p.Parameters.Reasoning = cmp.Or(update.Effort, p.Parameters.Reasoning)
	if update.HasFormat {
		p.Parameters.Schema, p.formatPath = update.Schema, "input"
	}
}

// DependsOnModel reports whether the model could change the result of Validate for a plain text.
func (o *Options) DependsOnModel() bool {
	return o.MaxTokens == 0 || o.ignoresEnd || o.Parameters.Schema != nil || o.Parameters.ToolChoice == engine.ToolChoiceRequired
}

// applyModel sets the defaults of model, and refuses the options that it cannot honour.
func (p *Plan) applyModel(model api.Model) *api.Error {
	const plainTextCause = "is not supported by the test model %q, which generates only plain text; use fake-agent"
	for _, option := range model.LimitedOptions {
		if name, _, _ := strings.Cut(option, "."); slices.Contains(p.samplingPaths, name) || name == "cache_salt" && p.CacheSalt != 0 || name == "seed" && p.HasSeed {
			p.ignoredPaths = append(p.ignoredPaths, option)
		}
	}
	switch {
	case !model.IsEndless:
		p.Parameters.IgnoresEOS = p.ignoresEnd && !p.IsCompaction
	case p.Parameters.Schema != nil:
		return api.NewFieldError(p.formatPath, plainTextCause, model.Name)
	case p.Parameters.ToolChoice == engine.ToolChoiceRequired:
		return api.NewFieldError(p.tools.modePath, plainTextCause, model.Name)
	default:
		p.MaxTokens = cmp.Or(p.MaxTokens, uint64(max(EndlessMaxTokens, p.Parameters.MinTokens)))
		p.ignoredPaths = append(p.ignoredPaths, p.samplingPaths...)
	}
	return p.checkFeatures(model)
}

// ReportIgnored sets IgnoredOptionsHeader.
func (o *Options) ReportIgnored(header http.Header) {
	if len(o.ignoredPaths) > 0 {
		header.Set(IgnoredOptionsHeader, strings.Join(o.ignoredPaths, ", "))
	}
}

// NewOperation returns an operation with the options and the whole conversation. It adds what the
// options tell the model: the request for a summary, and which tools it lacks. A plan makes only one operation.
func (p *Plan) NewOperation() (wire.Request, *api.Error) {
	items := p.items
	if p.IsCompaction {
		items = append(slices.Clip(items), NewTextItem(engine.RoleUser, cmp.Or(p.SummaryPrompt, DefaultSummaryPrompt)))
	}
	if note := p.tools.describeOmittedTools(); note != "" {
		first := NewTextItem(engine.RoleSystem, note)
		if len(items) > 0 && items[0].isInstruction() {
			first = items[0]
			first.Texts = slices.Concat(first.Texts, []string{"\n\n", note})
			items = items[1:]
		}
		items = slices.Concat([]Item{first}, items)
	}
	items, images := p.markImages(items)
	messages := p.buildMessages(items)
	if len(messages) == 0 {
		return wire.Request{}, api.NewFieldError("input", "must have at least one message")
	}
	if len(images) > 0 {
		extractImages(messages)
	}
	operation, err := p.newConversationOperation(messages)
	operation.Images = images
	return operation, err
}

// NewSuffixOperation is NewOperation for the next turn of a session. The plan's items must start with the
// output of the previous turn, which the operation omits, and have no image for the model. isValid is false if earlier items could change it.
func (p *Plan) NewSuffixOperation() (operation wire.Request, isValid bool) {
	callIDs := map[string]bool{}
	for _, item := range p.items {
		if item.Kind == KindToolResult && !callIDs[item.CallID] && !p.isVerbatim {
			return wire.Request{}, false
		}
		if item.Kind == KindToolCall {
			callIDs[item.CallID] = true
		}
	}
	messages := p.buildMessages(p.items)
	if len(messages) < 2 || len(messages[0].Tokens) == 0 {
		return wire.Request{}, false
	}
	operation, err := p.newConversationOperation(messages[1:])
	return operation, err == nil
}

func (p *Plan) buildMessages(items []Item) []engine.Message {
	if p.isVerbatim {
		return GroupItems(items)
	}
	return normalizeMessages(groupItems(items, "\n"))
}

func (p *Plan) newConversationOperation(messages []engine.Message) (wire.Request, *api.Error) {
	input := wire.AppendMessages(make([]byte, 0, EstimateSize(p.items)), messages...)
	p.items = nil
	operation := wire.Request{Input: input, IsConversation: true, Messages: messages}
	err := p.FillOperation(&operation)
	return operation, err
}

// FillOperation copies the options to an operation that starts a turn.
func (p *Plan) FillOperation(operation *wire.Request) *api.Error {
	operation.Model = p.Model
	operation.Seed, operation.HasSeed = p.Seed, p.HasSeed
	operation.MaxTokens, operation.CacheSalt = p.MaxTokens, p.CacheSalt
	operation.Stop, operation.Tier = p.Stop, p.Tier
	operation.Features, operation.MinTokens, operation.NeedsTokens = p.Parameters.GetFeatures(), p.Parameters.MinTokens, p.ReturnsTokens
	operation.Tools = p.Parameters.ListTemplateTools()
	operation.ForcesSingleCall = p.tools.isForced && p.Parameters.ToolChoice == engine.ToolChoiceRequired
	if !reflect.ValueOf(p.Parameters).IsZero() {
		operation.Parameters = jsonbody.Append(nil, &p.Parameters)
	}
	return CheckSize("the tools and the output format", len(operation.Parameters), wire.MaxParametersSize)
}
