package schema

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

// compileMatcher returns a function that reports whether the grammar of source has a document.
func compileMatcher(t *testing.T, source string, options Options) func(document string) bool {
	rules := grammar.New()
	root, err := NewCompiler(rules).Compile([]byte(source), options)
	if err != nil && !strings.Contains(err.Error(), "no value") {
		t.Fatalf("%s: %v", source, err)
	}
	return func(document string) bool { return rules.MatchesEmpty(rules.Consume(root, document)) }
}

// compareWithValidator requires the strict grammar of source to have exactly the valid ones of documents.
func compareWithValidator(t *testing.T, source string, documents []string) (validCount int) {
	hasDocument, validator := compileMatcher(t, source, Options{IsStrict: true}), newValidator(t, source)
	for _, document := range documents {
		err := validator.Validate(decodeDocument(t, document))
		if hasDocument(document) != (err == nil) {
			t.Errorf("the grammar of %s and the validator disagree on %s, whose error is %v", source, document, err)
		}
		if err == nil {
			validCount++
		}
	}
	return validCount
}

func TestNumbersHaveAllUsualSpellings(t *testing.T) {
	documents := strings.Fields(`0 0.0 1 1.0 -1 2.50 100 100.01 1e0 1e2 1.0001e2 1e-5 1e-05 1E-5 5e-4 2.5e-3 -2.5e-3 9.9e-6 1e+21 6.022e23 1.6e-19
		1e-30 1.5e-30 1e300 -1e300 0.30000000000000004 0.00012345678901234567 1000000000000000000000000 1e-2 1.5e-2 2.5e-1`)
	bounds := strings.Fields(`-1e300 -1 -0.0025 0 1e-30 1e-5 0.5 1 100 6.022e23`)
	for _, low := range bounds {
		for _, high := range bounds {
			compareWithValidator(t, fmt.Sprintf(`{"type":"number","minimum":%s,"maximum":%s}`, low, high), documents)
			compareWithValidator(t, fmt.Sprintf(`{"type":"number","exclusiveMinimum":%s,"exclusiveMaximum":%s}`, low, high), documents)
		}
	}
	for source, others := range map[string]string{
		`{}`:                            `-0.0 10e-3 0.5e3 250E+6`,
		`{"type":"number","minimum":0}`: `10e-3 0.5e3`,
		`{"type":"number","multipleOf":0.01,"maximum":1}`: ``,
		`{"enum":[1,1.5,0.00001,100,6.022e23]}`:           `1.50`,
	} {
		compareWithValidator(t, source, strings.Fields(others+` 1 1.0 1.5 1e-2 1.5e-2 1e-5 1e-05 0.00001 100 6.022e23`))
	}
	compareWithValidator(t, `{"type":"integer","minimum":0,"maximum":340282366920938463463374607431768211455}`,
		strings.Fields(`-1 0 1000000000000000000000 340282366920938463463374607431768211455 340282366920938463463374607431768211456`))
}

func TestStringsHaveAllUsualSpellings(t *testing.T) {
	documents := strings.Fields(`"" "é" "\u00e9" "\u00E9" "\u00e8" "a\/b" "\b\f" "\u003ca\u003e" "<a>" "🙂" "\ud83d\ude42" "\uD83D\uDE43" "\u6f22" "a\tb"
		"a\u00a0b" "a\u3000b" "yes" "Yes" "YES" "\u000a"`)
	for _, keywords := range []string{
		`"minLength":0`, `"maxLength":1`, `"enum":["é","<a>","🙂","a/b","\n"]`, `"pattern":"^[^,]+$"`, `"pattern":"^.+$"`, `"pattern":"^\\p{L}$"`,
		`"pattern":"^[Yy]es$"`, `"pattern":"(?i)^yes$"`, `"pattern":"^[é🙂]$"`, `"pattern":"^[\\s\\S]*$"`, `"anyOf":[{"const":"é"},{"const":"yes"}]`,
	} {
		compareWithValidator(t, `{"type":"string",`+keywords+`}`, documents)
	}
}

func TestPatternsWithLengthsHaveExactlyTheValidStrings(t *testing.T) {
	texts := []string{""}
	for index := 0; len(texts[index]) < 4; index++ {
		texts = append(texts, texts[index]+"a", texts[index]+"b", texts[index]+"-")
	}
	for index, text := range texts {
		texts[index] = strconv.Quote(text)
	}
	for source := range strings.FieldsSeq(`- ^a b$ ^-?a+$ ^a|b$ (^|-)a (^a)?b a(b$)? ^(ab)*$ ^a*b*$ ^(a|bb){1,2}$ ^-[ab]+-$ ^(a+)$ ^a{0}$ ^$|^a+$ ^(a?b?)*$`) {
		for _, lengths := range []string{``, `,"minLength":2`, `,"maxLength":3`, `,"minLength":3,"maxLength":3`, `,"maxLength":0`, `,"minLength":2,"maxLength":1`} {
			compareWithValidator(t, fmt.Sprintf(`{"type":"string","pattern":%q%s}`, source, lengths), texts)
		}
	}
}

func TestFormatsHaveTheValuesOfTheirStandards(t *testing.T) {
	for format, values := range map[string]string{
		"uri": `http://localhost:3000/api https://example.com/docs#install https://example.com/a%20b HTTP://Example.COM http://127.0.0.1:54321
			http://[::1]:80/ https://example.com?q=a:b,c@d postgresql+psycopg://user:secret@db_1/app s3://bucket/key file:///tmp/a file:/a
			mailto:a@example.com urn:isbn:0451450523 data:text/plain;base64,SGk= https://example.org/wiki/C_(language) https:\/\/example.com\/`,
		"email":     `bob@Example.com o'brien@example.co.uk a.b.c.d.e+tag@mail.a.b.c.d.example.org root@localhost 41898282+github-actions@users.noreply.example.com`,
		"hostname":  `localhost Example.COM db-1 a.b.c.d.e.f.example xn--bcher-kva.xn--p1ai`,
		"ipv4":      `0.0.0.0 255.255.255.255`,
		"ipv6":      `:: ::1 2001:db8::1 FE80:: ::ffff:192.0.2.1 1:2:3:4:5:6:7:8 1:2:3:4:5:6:7:: ::2:3:4:5:6:7:8 1:2:3:4:5:6:192.0.2.1`,
		"uuid":      `123E4567-E89B-12D3-A456-426614174000`,
		"date":      `0800-12-25 9999-12-31 2400-02-29`,
		"time":      `23:59:60Z 12:00:00.123456789z`,
		"date-time": `0001-01-01T00:00:00Z 2016-12-31T23:59:60Z 2024-02-29t12:00:00.123456789-08:00`,
		"duration":  `P1Y2M3DT4H5M6S P1Y6M PT1H30M15S PT86400S P2W P1DT12H`,
	} {
		var documents []string
		for value := range strings.FieldsSeq(values) {
			documents = append(documents, `"`+value+`"`)
		}
		for _, lengths := range []string{``, `,"minLength":1,"maxLength":2083`} {
			source, rules := fmt.Sprintf(`{"type":"string","format":%q%s}`, format, lengths), grammar.New()
			if validCount := compareWithValidator(t, source, append(documents, `"no value"`)); validCount != len(documents) {
				t.Errorf("%s: %d of %d values are valid", source, validCount, len(documents))
			}
			root, _ := NewCompiler(rules).Compile([]byte(source), Options{IsStrict: true})
			checkDocuments(t, source, rules, root, 10)
			if !compileMatcher(t, source, Options{})(`"no value"`) {
				t.Errorf("%s is enforced without IsStrict", source)
			}
		}
	}
}

func TestObjectsHaveOptionalAndOtherPropertiesInAnyOrder(t *testing.T) {
	documents := []string{
		`{}`, `{"a":1}`, `{"a":1,"ab":true}`, `{"ab":true , "a" : 1}`, `{"é":null,"a":1,"ab":false}`, `{"a":1,"":1,"abc":2,"b":3}`, `{"x":1,"a":1}`,
		`{"a":1,"ab":1}`, `{"a":1,"\u00e9":1}`, `{"a":1,"\u0061b":1}`, `{"a":1,"x":"y"}`, `{"ab":true}`,
	}
	const properties = `"properties":{"ab":{"type":"boolean"},"é":{"type":"null"},"a":{"type":"integer"}},"required":["a"]`
	for _, keywords := range []string{
		properties + `,"additionalProperties":true`, properties + `,"additionalProperties":false`, properties + `,"additionalProperties":{"type":"integer"}`,
		properties + `,"additionalProperties":{},"propertyNames":{"enum":["a","x"]}`, `"required":["a"],"additionalProperties":{"type":"boolean"}`,
		`"enum":[{"a":1,"ab":true},{"x":1,"a":1}]`,
	} {
		compareWithValidator(t, `{"type":"object",`+keywords+`}`, documents)
	}
	for _, test := range []struct {
		keywords, document string
		isStrict, expected bool
	}{
		{properties, `{"a":1,"a":1}`, true, false},
		{properties, `{"a":1,"x":1}`, false, false},
		{properties + `,"patternProperties":{"x":{}},"additionalProperties":false`, `{"a":1,"x":1}`, false, true},
		{`"properties":{"a":{"contains":{"const":1},"unevaluatedItems":false}}`, `{"a":[1]}`, false, true},
		{`"required":["a","b"]`, `{"b":1,"a":1}`, true, false},
		{`"required":["a","b"]`, `{"b":1,"a":1}`, false, true},
		{`"required":["a"]`, `{` + strings.Repeat(`"x":1,`, maxEarlyCount+1) + `"a":1}`, true, false},
		{`"required":["a"]`, `{"a":1` + strings.Repeat(`,"x":1`, maxEarlyCount+1) + `}`, true, true},
		{`"oneOf":[{"required":["a"]},{"required":["b"]}]`, `{"a":1,"x":1}`, true, true},
	} {
		if compileMatcher(t, "{"+test.keywords+"}", Options{IsStrict: test.isStrict})(test.document) != test.expected {
			t.Errorf("%+v: the grammar does not give the expected result", test)
		}
	}
}

// drawDocument returns a value of at most depth levels, without a repeated name.
func (g schemaGenerator) drawDocument(depth int) string {
	var parts []string
	switch kind := g.IntN(4); {
	case depth == 0 || kind < 2:
		return g.drawWord(`null true 0 1 2 -3 10 2.5 1.50 5e-1 "" "a" "b" "ab" "abc" "ca" "bca" "é" "a1"`)
	case kind == 2:
		for range g.IntN(4) {
			parts = append(parts, g.drawDocument(depth-1))
		}
		return "[" + strings.Join(parts, ", ") + "]"
	}
	for _, index := range g.Perm(4)[:g.IntN(4)] {
		parts = append(parts, fmt.Sprintf(`%q: %s`, []string{"a", "b", "c", "ab"}[index], g.drawDocument(depth-1)))
	}
	return "{" + strings.Join(parts, ", ") + "}"
}

func TestGeneratedSchemasHaveTheirValidDocuments(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	validCount := 0
	for seed := range *schemaCount / 2 {
		generator := schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), isExplicit: true}
		source, isObject := generator.drawRoot(1 + seed%3)
		if !isObject {
			continue
		}
		hasDocument, validator := compileMatcher(t, source, Options{}), newValidator(t, source)
		for range 50 {
			if document := generator.drawDocument(2); validator.Validate(decodeDocument(t, document)) == nil {
				if validCount++; !hasDocument(document) {
					t.Errorf("the grammar of %s lacks %s", source, document)
					break
				}
			}
		}
	}
	if validCount < 2**schemaCount {
		t.Errorf("%d documents were valid, expected at least 4 for each schema", validCount)
	}
}
