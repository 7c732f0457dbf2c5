package completion

import (
	"cmp"
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// The values of engine.Parameters.Reasoning that a switch selects.
const (
	EffortNone    = "none"
	EffortDefault = "medium"
)

// ReadEffort reads the request's reasoning effort.
func (o *Options) ReadEffort(field jsonbody.Value) {
	o.Parameters.Reasoning = cmp.Or(GetEffort(field), o.Parameters.Reasoning)
}

// GetEffort returns a reasoning effort, or "".
func GetEffort(field jsonbody.Value) string {
	efforts := []string{EffortNone, "minimal", "low", EffortDefault, "high", "xhigh", "max"}
	effort := strings.ToLower(field.GetString())
	if effort != "" && !slices.Contains(efforts, effort) {
		field.RecordRefusal("must be one of %s, got %s", strings.Join(efforts, ", "), field)
	}
	return effort
}

// ReadReasoningSwitch reads a boolean, or an object with the type enabled or disabled. Turning
// reasoning off overrides the effort that was read before, and turning it on keeps that.
func (o *Options) ReadReasoningSwitch(field jsonbody.Value) {
	if field.IsNull() {
		return
	}
	var isEnabled bool
	if field.IsObject() {
		object := field.GetObject()
		isEnabled = object.GetField("type").GetString() != "disabled"
		o.CheckUnreadOptions(object)
	} else {
		isEnabled = field.GetBool()
	}
	if isEnabled {
		o.Parameters.Reasoning = cmp.Or(o.Parameters.Reasoning, EffortDefault)
	} else {
		o.Parameters.Reasoning = EffortNone
	}
}

// ReadTemplateOptions reads the reasoning switches of vLLM, SGLang, llama.cpp and Ollama,
// after the API's own options.
func (o *Options) ReadTemplateOptions(body *jsonbody.Object) {
	template := body.GetField("chat_template_kwargs").GetObject()
	o.ReadEffort(template.GetField("reasoning_effort"))
	o.ReadReasoningSwitch(template.GetField("enable_thinking"))
	o.ReadReasoningSwitch(template.GetField("thinking"))
	o.CheckUnreadOptions(template)
	o.ReadReasoningSwitch(body.GetField("enable_thinking"))
	o.ReadReasoningSwitch(body.GetField("think"))
}
