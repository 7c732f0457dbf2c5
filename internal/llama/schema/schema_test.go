package schema

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// examples maps schemas to documents that their grammars must have.
var examples = map[string][]string{
	`{}`:                {`[1.5e-3, {"a": null}]`, `"é\n\"🙂"`},
	`{"type":"object"}`: {`{}`, "{\n  \"a\": [true]\n}"},
	`{"type":"integer","minimum":-17,"maximum":1203}`:                                                   {"-17", "0", "99", "1203"},
	`{"type":"integer","minimum":100,"maximum":100}`:                                                    {"100"},
	`{"type":"integer","multipleOf":1.5,"exclusiveMaximum":0}`:                                          {"-3", "-300"},
	`{"type":"number","exclusiveMinimum":0,"exclusiveMaximum":1}`:                                       {"0.001", "0.999"},
	`{"type":"number","minimum":-2.5,"maximum":1e300,"multipleOf":0.25}`:                                {"-2.5", "1234.75", "3"},
	`{"type":["string","null"],"minLength":2,"maxLength":3}`:                                            {"null", `"漢字"`, `"a\tb"`},
	`{"type":"string","pattern":"^[A-Z]{2}-\\d+(\\.[^a-z])?$"}`:                                         {`"AB-12"`, `"AB-1.\""`},
	`{"type":"string","pattern":"^#[a-f]+$","minLength":3,"maxLength":5}`:                               {`"#ab"`, `"#abcd"`},
	`{"type":"string","pattern":"^sk_","minLength":5,"maxLength":6}`:                                    {`"sk_ab"`},
	`{"type":"string","pattern":"@"}`:                                                                   {`"a@b"`},
	`{"type":"string","format":"date-time"}`:                                                            {`"2024-02-29T12:00:00Z"`},
	`{"type":"string","format":"email"}`:                                                                {`"a.b@example.org"`},
	`{"type":"string","format":"uri"}`:                                                                  {`"https://example.org/a?b=1"`},
	`{"type":"string","format":"duration"}`:                                                             {`"PT1H30M"`},
	`{"type":"string","format":"ipv4"}`:                                                                 {`"192.0.2.255"`},
	`{"type":"string","enum":["<a>",1,null]}`:                                                           {`"<a>"`},
	`{"enum":[1.5,2,{"a":[]}]}`:                                                                         {"1.5", "2", `{"a":[]}`},
	`{"items":{"type":"boolean"},"minItems":2,"maxItems":3}`:                                            {"[true, false]", "[true,true,true]"},
	`{"enum":[1,5,"a","abc"],"minimum":2,"minLength":2}`:                                                {"5", `"abc"`},
	`{"allOf":[{"properties":{"a":{"const":1}}}],"required":["b"],"unevaluatedProperties":{"const":2}}`: {`{"a":1,"b":2}`},
	`{"prefixItems":[{"const":1}],"unevaluatedItems":false}`:                                            {"[1]"},
	`{"oneOf":[{"type":"null"},{"type":"integer","maximum":0},{"type":"number","exclusiveMinimum":0}]}`: {"null", "0", "0.5"},
	`{"type":"object","oneOf":[{"required":["a"]},{"required":["b"]}]}`:                                 {`{"a":1}`, `{"b":1}`},
	`{"oneOf":[{"type":"null"},{"type":"object","properties":{"of":{"$ref":"#"},"op":{"const":"+"}},"required":["of","op"]},` +
		`{"type":"object","properties":{"of":{"$ref":"#"},"op":{"enum":["-"]}},"required":["of","op"]}]}`: {`{"of":{"of":null,"op":"-"},"op":"+"}`},
	`{"type":"string","uniqueItems":true}`:                                        {`"a"`},
	`{"type":"array","maxItems":0}`:                                               {"[]"},
	`{"prefixItems":[{"const":1},{"type":"null"}],"items":false,"minItems":1}`:    {"[1]", "[1,null]"},
	`{"additionalProperties":{"type":"integer"},"propertyNames":{"maxLength":1}}`: {`{"a":1,"b":2}`},
	`{"properties":{"z":{"type":"null"},"b":{"const":1},"c":false,"d":{"const":2}},"required":["b","e"]}`: {
		`{"b":1,"e":0}`, `{"z":null,"b":1,"d":2,"e":""}`},
	`{"properties":{"next":{"anyOf":[{"$ref":"#","description":"x"},{"type":"null"}]}},"required":["next"]}`:    {`{"next":{"next":null}}`},
	`{"properties":{"next":{"$ref":"#","type":"object"}}}`:                                                      {`{"next":{"next":{}}}`},
	`{"properties":{"id":{"const":1},"nodes":{"items":{"$ref":"#","required":["id"]}}}}`:                        {`{"nodes":[{"id":1,"nodes":[{"id":1}]}]}`},
	`{"properties":{"next":{"allOf":[{"$ref":"#"},{"properties":{"id":{"const":1}}}]}}}`:                        {`{"next":{"id":1,"next":{"id":1}}}`},
	`{"properties":{"next":{"type":["object","null"],"anyOf":[{"$ref":"#"},{"type":"null"}]}}}`:                 {`{"next":{"next":null}}`},
	`{"properties":{"next":{"$ref":"#","properties":{"next":{"required":["next"],"type":["object","null"]}}}}}`: {`{"next":{"next":null}}`},
	`{"properties":{"next":{"anyOf":[{"$ref":"#","unevaluatedProperties":false},{"type":"null"}]}}}`:            {`{"next":{"next":null}}`},
	`{"prefixItems":[{"const":1},{"$ref":"#","unevaluatedItems":{"const":2}}]}`:                                 {`[1,[1,[1],2]]`},
	`{"$defs":{"a/b":{"properties":{"a":{"type":"number"}},"required":["a"]},"c":{"properties":{"a":{"type":"integer"}}}},` +
		`"allOf":[{"$ref":"#/$defs/a~1b"},{"$ref":"#/$defs/c"},{"required":["b"]}]}`: {`{"a":1,"b":2}`},
	`{"properties":{"a":{"const":1},"b":{"const":2}},"anyOf":[{"required":["a"]},{"required":["b"]}]}`: {`{"a":1}`, `{"b":2}`},
}

const maxDocumentBytes = 2000

// generateDocument follows random allowed bytes, and prefers those that close a value.
// It stops after maxDocumentBytes, because a recursive schema may have no finite document.
func generateDocument(t *testing.T, rules *grammar.Grammar, rest grammar.Expression, random *rand.Rand) (document string, isComplete bool) {
	for len(document) < maxDocumentBytes {
		var allowed []string
		for value := range 256 {
			text := string([]byte{byte(value)})
			if rules.Consume(rest, text) == grammar.Nothing {
				continue
			}
			allowed = append(allowed, text)
			if strings.ContainsAny(text, `"]}`) && random.IntN(4) == 0 {
				allowed = []string{text}
				break
			}
		}
		if rules.MatchesEmpty(rest) && (len(allowed) == 0 || random.IntN(4) == 0) {
			return document, true
		}
		if len(allowed) == 0 {
			t.Fatalf("nothing may follow the incomplete %q", document)
		}
		text := allowed[random.IntN(len(allowed))]
		document += text
		rest = rules.Consume(rest, text)
	}
	return document, false
}

func decodeDocument(t *testing.T, text string) any {
	value, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
	if err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

func newValidator(t *testing.T, source string) *jsonschema.Schema {
	compiler := jsonschema.NewCompiler()
	compiler.AssertFormat()
	if err := compiler.AddResource("schema", decodeDocument(t, source)); err != nil {
		t.Fatal(err)
	}
	return compiler.MustCompile("schema")
}

func TestGrammarAgreesWithValidator(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for source, documents := range examples {
		rules := grammar.New()
		root, err := NewCompiler(rules).Compile([]byte(source), Options{IsStrict: true})
		if err != nil {
			t.Fatalf("%s: %v", source, err)
		}
		for _, document := range documents {
			if !rules.MatchesEmpty(rules.Consume(root, document)) {
				t.Errorf("the grammar of %s lacks %s", source, document)
			}
		}
		if count := checkDocuments(t, source, rules, root, 60); count > 0 {
			t.Errorf("%d documents of %s are incomplete after %d bytes", count, source, maxDocumentBytes)
		}
	}
}

// checkDocuments validates documentCount random matches of root against the schema source, except
// for those that are incomplete after maxDocumentBytes.
func checkDocuments(t *testing.T, source string, rules *grammar.Grammar, root grammar.Expression, documentCount int) (incompleteCount int) {
	validator := newValidator(t, source)
	random := rand.New(rand.NewPCG(1, uint64(len(source))))
	for range documentCount {
		document, isComplete := generateDocument(t, rules, root, random)
		if !isComplete {
			incompleteCount++
			continue
		}
		if err := validator.Validate(decodeDocument(t, document)); err != nil {
			t.Fatalf("the grammar of %s has %s: %v", source, document, err)
		}
	}
	return incompleteCount
}

func TestUnenforceableKeywordIsAnErrorOnlyIfStrict(t *testing.T) {
	for source, expected := range map[string]string{
		`{"type":"array","uniqueItems":true}`:            "uniqueItems",
		`{"type":"string","pattern":"^(?!a).$"}`:         "pattern",
		`{"prefixItems":[{}],"allOf":[{"items":false}]}`: "prefixItems",
		`{"$ref":"#/missing"}`:                           "#/missing",
		`{"oneOf":[{"type":"integer"},{"minimum":2}]}`:   "oneOf",
		`{"anyOf":[{}],"unevaluatedItems":false}`:        "unevaluatedItems",
		`{"items":{"$id":"a","items":{"$ref":"#"}}}`:     "$id",
		`{"type":"float"}`:                               "float",
	} {
		_, err := NewCompiler(grammar.New()).Compile([]byte(source), Options{IsStrict: true})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error %v does not name %s", source, err, expected)
		}
		if _, err := NewCompiler(grammar.New()).Compile([]byte(source), Options{}); err != nil {
			t.Errorf("%s without IsStrict: %v", source, err)
		}
	}
}

func TestPatternsUseECMAScriptWhiteSpace(t *testing.T) {
	rules := grammar.New()
	root, err := NewCompiler(rules).Compile([]byte(`{"type":"string","pattern":"^\\S.$"}`), Options{IsStrict: true})
	for text, expected := range map[string]bool{"é漢": true, "\u00a0a": false, "a\u2028": false} {
		if actual := rules.MatchesEmpty(rules.Consume(root, `"`+text+`"`)); err != nil || actual != expected {
			t.Errorf("the match of %q is %t with error %v, expected %t", text, actual, err, expected)
		}
	}
}

func TestMutualRecursionWithSiblingsIsCompiled(t *testing.T) {
	var options, definitions []string
	for index := range 12 {
		options = append(options, fmt.Sprintf(`{"$ref":"#/$defs/%d","type":"object"}`, index))
	}
	for index := range options {
		definitions = append(definitions, fmt.Sprintf(`"%d":{"properties":{"kind":{"const":%[1]d},"child":{"anyOf":[{"type":"null"},%s]}},"required":["kind","child"]}`,
			index, strings.Join(options, ",")))
	}
	source, rules := `{"$ref":"#/$defs/0","$defs":{`+strings.Join(definitions, ",")+`}}`, grammar.New()
	root, err := NewCompiler(rules).Compile([]byte(source), Options{IsStrict: true})
	if err != nil {
		t.Fatal(err)
	}
	const document = `{"kind":0,"child":{"kind":11,"child":{"kind":3,"child":null}}}`
	if !rules.MatchesEmpty(rules.Consume(root, document)) {
		t.Errorf("the grammar lacks %s", document)
	}
	checkDocuments(t, source, rules, root, 10)
}

func TestInvalidSchemaIsRefused(t *testing.T) {
	exponential := `"40":{}`
	for level := range 40 {
		exponential += fmt.Sprintf(`,"%d":{"anyOf":[{"$ref":"#/$defs/%[2]d","required":["a%[1]d"]},{"$ref":"#/$defs/%[2]d","required":["b%[1]d"]}]}`, level, level+1)
	}
	for source, expected := range map[string]string{
		`{"type":"integer","minimum":0.2,"maximum":0.8}`: "no value",
		`{"properties":[]}`: "wrong type",
		`{"items":3}`:       "not a schema",
		`{"pattern":"` + strings.Repeat(".{0,999}", 400) + `"}`: "repetitions",
		`{"$ref":"#"}`:                 "no value",
		`{"$ref":"#","type":"object"}`: "no value",
		`{"$ref":"#/$defs/0","$defs":{` + exponential + `}}`: "too large",
	} {
		_, err := NewCompiler(grammar.New()).Compile([]byte(source), Options{IsStrict: true})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s: error is %v, expected %q", source, err, expected)
		}
	}
}

func FuzzCompile(f *testing.F) {
	for source, documents := range examples {
		f.Add(source, documents[0])
	}
	f.Fuzz(func(t *testing.T, source, document string) {
		rules := grammar.New()
		root, err := NewCompiler(rules).Compile([]byte(source), Options{})
		if err == nil && rules.MatchesEmpty(rules.Consume(root, document)) {
			decodeDocument(t, document)
		}
	})
}

func TestRecursionWithoutFiniteValueIsRemoved(t *testing.T) {
	const definitions = `"$defs":{
		"team":{"properties":{"size":{"type":"integer","minimum":9,"maximum":1},"leader":{"$ref":"#/$defs/person"}},"required":["size"]},
		"person":{"properties":{"team":{"$ref":"#/$defs/team"}},"required":["team"]},
		"chain":{"properties":{"next":{"$ref":"#/$defs/chain"}},"required":["next"]}}`
	for _, name := range []string{"person", "chain"} {
		keywords := fmt.Sprintf(`"properties":{"a":{"$ref":"#/$defs/%s"},"b":{"$ref":"#/$defs/team"}},%s`, name, definitions)
		_, err := NewCompiler(grammar.New()).Compile([]byte(`{"required":["a"],`+keywords+`}`), Options{IsStrict: true})
		if err == nil || !strings.Contains(err.Error(), "no value") {
			t.Errorf("required %s: error is %v, expected that no value satisfies the schema", name, err)
		}
		rules := grammar.New()
		root, err := NewCompiler(rules).Compile([]byte(`{`+keywords+`}`), Options{IsStrict: true})
		if err != nil || rules.Consume(root, `{"`) != grammar.Nothing || !rules.MatchesEmpty(rules.Consume(root, "{}")) {
			t.Errorf("optional %s: error is %v, expected a grammar of only the empty object", name, err)
		}
	}
}
