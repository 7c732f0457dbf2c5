package schema

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

func TestNumberDoesNotRoundToExclusiveBound(t *testing.T) {
	for _, test := range []struct{ keywords, excluded, allowed string }{
		{`"type":"number","exclusiveMinimum":18`, "18.000000000000001", "18.000000000000004"},
		{`"type":"number","minimum":18,"exclusiveMinimum":true`, "18.000000000000001", "18.000000000000004"},
		{`"type":"number","exclusiveMaximum":100`, "99.999999999999999", "99.99999999999999"},
		{`"type":"number","exclusiveMinimum":-100`, "-99.999999999999999", "-99.99999999999999"},
		{`"type":"number","exclusiveMaximum":-18.5`, "-18.500000000000001", "-18.500000000000004"},
		{`"type":"number","exclusiveMinimum":0,"exclusiveMaximum":1e999`, "0", "0.000000000000001"},
		{`"type":"number","minimum":18,"exclusiveMinimum":false`, "17.9", "18"},
		{`"type":"integer","exclusiveMinimum":100000000000000000`, "100000000000000000", "100000000000000001"},
	} {
		rules := grammar.New()
		root, err := NewCompiler(rules).Compile([]byte("{"+test.keywords+"}"), Options{IsStrict: true})
		if err != nil {
			t.Fatalf("%s: %v", test.keywords, err)
		}
		if rules.MatchesEmpty(rules.Consume(root, test.excluded)) || !rules.MatchesEmpty(rules.Consume(root, test.allowed)) {
			t.Errorf("the grammar of %s must have %s, but not %s", test.keywords, test.allowed, test.excluded)
		}
	}
}
