package completion

import (
	"slices"
	"strings"

	"github.com/caldera-inference/tandem/internal/gateway/jsonbody"
)

// labelOptions cannot change the output, so any value is accepted. They identify a
// request, or tune the caching or statistics of another server. Their names are folded; see foldName.
var labelOptions = foldNames(
	"anthropic_beta", "anthropic_version", "betas", "cache_control", "cache_prompt", "client_metadata",
	"comparison_response_id", "id_slot", "include_obfuscation", "keep_alive", "max_tool_calls", "metadata", "prompt_cache_key", "request_id",
	"safety_identifier", "session_id", "stream_options", "tags", "timings_per_token", "usage", "user", "user_id",
	"user_profile_id", "workspace_id",
)

// hintOptions promise no particular output. They are accepted and reported as ignored.
var hintOptions = foldNames(
	"access_programs", "background_options", "budget_tokens", "context_compression", "context_management",
	"prediction", "priority", "prompt_cache_retention", "reasoning_summary", "service_tier", "speed", "storage_routing",
	"store", "text_verbosity", "thinking_budget", "truncation", "ttl", "verbosity",
)

var separatorRemover = strings.NewReplacer("_", "", "-", "", " ", "")

// foldName returns what all spellings of name share.
func foldName(name string) string { return separatorRemover.Replace(strings.ToLower(name)) }

func foldNames(names ...string) []string {
	for index, name := range names {
		names[index] = foldName(name)
	}
	return names
}

// neutralOptions holds, for each option that is not implemented, the JSON values that
// request nothing. An option that is not listed requests nothing if it is empty.
var neutralOptions = map[string][]string{
	"add_generation_prompt":         {`true`},
	"best_of":                       {`1`},
	"continue_final_message":        {`false`},
	"do_sample":                     {`true`},
	"dry_multiplier":                {`0`},
	"dynatemp_range":                {`0`},
	"echo":                          {`false`},
	"function_call":                 {`"none"`, `"auto"`},
	"include_reasoning":             {`true`},
	"length_penalty":                {`1`},
	"logit_bias":                    {`{}`},
	"logprobs":                      {`false`},
	"min_tokens":                    {`0`},
	"mirostat":                      {`0`},
	"modalities":                    {`["text"]`},
	"n":                             {`1`},
	"n_predict":                     {`-1`},
	"n_probs":                       {`0`},
	"no_repeat_ngram_size":          {`0`},
	"priority":                      {`0`},
	"prompt_cache_retention":        {`"in_memory"`, `"in-memory"`},
	"return_token_strs":             {`false`},
	"separate_reasoning":            {`true`},
	"skip_special_tokens":           {`true`},
	"spaces_between_special_tokens": {`true`},
	"speed":                         {`"standard"`},
	"tfs_z":                         {`1`},
	"top_a":                         {`0`},
	"top_logprobs":                  {`0`},
	"truncation":                    {`"disabled"`},
	"typical_p":                     {`1`},
	"verbosity":                     {`"medium"`},
	"web_search_options":            {`null`},
	"xtc_probability":               {`0`},
}

// CheckUnreadOptions refuses the first unread field of object that would change the
// output. The caller has read the fields that it implements.
func (o *Options) CheckUnreadOptions(object *jsonbody.Object) {
	for name, field := range object.ListUnreadFields() {
		o.ignoreCacheLifetime(name, field)
		neutralValues := neutralOptions[name]
		// Languages with one type for lists and maps send [] for any unset option.
		isUnset := field.IsNull() || field.IsArray() && field.IsEmpty()
		if isUnset || slices.Contains(labelOptions, foldName(name)) || slices.ContainsFunc(neutralValues, field.Equals) {
			continue
		}
		switch {
		case slices.Contains(hintOptions, foldName(name)):
			o.IgnoreField(field)
		case neutralValues != nil:
			field.RecordRefusal("supports only %s, got %s", strings.Join(neutralValues, " or "), field)
		case name != strings.ToLower(name):
			// Even false may request something, as in parallelToolCalls.
			field.RecordRefusal("is an unknown field: names are in lower case, with underscores")
		case !field.IsEmpty():
			field.RecordRefusal("is an unknown field or an unsupported option")
		case field.Equals("false"):
			o.IgnorePath(field.GetPath()) // It may turn off something that stays on.
		}
	}
}

// ignoreCacheLifetime reports the ttl of a field named cache_control, unless it is that field's default.
func (o *Options) ignoreCacheLifetime(name string, field jsonbody.Value) {
	if name != "cache_control" || !field.IsObject() {
		return
	}
	if lifetime := field.GetObject().GetField("ttl"); !lifetime.Equals(`"5m"`) {
		o.IgnoreField(lifetime)
	}
}
