package sessionapi

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/completion"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func newRequest(query, body string) *api.Request {
	request := httptest.NewRequest(http.MethodPost, "/", nil)
	request.URL.RawQuery = query
	request.SetPathValue("id", "a")
	return &api.Request{Request: request, Tenant: tenant.Tenant{Name: "acme"}, Content: []byte(body)}
}

func fillOperation(operation wire.Request, options *completion.Options, err *api.Error) (wire.Request, *api.Error) {
	var plan *completion.Plan
	if err == nil {
		plan, err = options.Validate(nil, api.Model{})
	}
	if err == nil {
		err = plan.FillOperation(&operation)
	}
	return operation, err
}

func expectInvalid(t *testing.T, input string, err *api.Error, expectedMessage string) {
	t.Helper()
	if err == nil || err.Status != http.StatusBadRequest || !strings.Contains(err.Message, expectedMessage) || len(err.Message) > 300 {
		t.Errorf("%.100q: error is %.400v, expected a short 400 with %q", input, err, expectedMessage)
	}
}

func TestParseCreate(t *testing.T) {
	body := "\ufeff\r\n" + `{"id":"A_z-9","model":"fake","prompt":"\u00e9\n","max_tokens":7.0,"stream":true,"seed":18446744073709551615}` + "\r\n"
	expected := wire.Request{Operation: wire.OperationCreate, Key: "acme/A_z-9", Model: "fake", Input: []byte("é\n"), MaxTokens: 7, Seed: math.MaxUint64, HasSeed: true}
	actual, err := fillOperation(parseCreate(newRequest("", body)))
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Errorf("error %v, difference %s", err, difference)
	}
	actual, err = fillOperation(parseCreate(newRequest("", `{"id":null,"model":"fake","prompt":"","max_tokens":1,"seed":null}`)))
	if err != nil || !actual.KeyIsNew || actual.HasSeed {
		t.Errorf("error %v, request %+v; expected a generated ID and no seed", err, actual)
	}
}

func TestParseCreateNamesCause(t *testing.T) {
	const valid = `"model":"fake","prompt":"p","max_tokens":1`
	for body, expected := range map[string]string{
		``:                                  "must be a JSON object",
		`null`:                              "must be a JSON object",
		`model=fake`:                        "must be a JSON object",
		`{` + valid:                         "ends inside",
		`{'model':1}`:                       "byte offset 1",
		`{` + valid + `}{}`:                 "data after the JSON object",
		`{` + valid + `}}`:                  "data after the JSON object",
		"{\"prompt\":\"\xff\"}":             "UTF-8 at byte offset 11",
		`{"prompt":"p","max_tokens":1}`:     "model is required",
		`{"model":"fake","max_tokens":1}`:   "prompt is required",
		`{` + valid + `,"stream":false}`:    "stream supports only true",
		`{` + valid + `,"max_tokens":0}`:    "max_tokens must be positive, got 0",
		`{` + valid + `,"max_tokens":-2}`:   "max_tokens must be positive, got -2",
		`{` + valid + `,"max_tokens":1.5}`:  "max_tokens must be a 64-bit integer",
		`{` + valid + `,"max_tokens":"1"}`:  "max_tokens must be a 64-bit integer",
		`{` + valid + `,"prompt":["p"]}`:    `prompt must be a string, got ["p"]`,
		`{` + valid + `,"seed":-1}`:         "seed must be an integer from 0",
		`{` + valid + `,"id":""}`:           "id must be",
		`{` + valid + `,"id":"../b"}`:       "id must be",
		`{` + valid + `,"id":"a\n"}`:        "id must be",
		`{` + valid + `,"max_token":1}`:     "max_token is an unknown field",
		`{"id":` + strings.Repeat("[", 1e5): "levels deep",
		`{` + valid + `,"` + strings.Repeat("x", 1e5) + `":1}`:    "unknown field",
		`{` + valid + `,"id":"` + strings.Repeat("a", 129) + `"}`: "id must be",
	} {
		_, err := fillOperation(parseCreate(newRequest("", body)))
		expectInvalid(t, body, err, expected)
	}
}

func TestParseTurnNamesCause(t *testing.T) {
	for body, expected := range map[string]string{
		`{"input":"i","max_tokens":1}`:            "after is required",
		`{"after":-1,"input":"i","max_tokens":1}`: "after must be an integer from 0",
		`{"after":3,"max_tokens":1}`:              "input is required",
	} {
		_, err := fillOperation(parseTurn(newRequest("", body)))
		expectInvalid(t, body, err, expected)
	}
}

func TestMalformedCursorIsRefused(t *testing.T) {
	for query, expected := range map[string]string{
		"after=": "after must be", "after=-1": "after must be", "after=18446744073709551616": "after must be", "after=%zz": "query string",
	} {
		_, err := parseCursorOperation(wire.OperationCancel, newRequest(query, ""))
		expectInvalid(t, query, err, expected)
	}
	request := newRequest("after=1", "")
	request.Header.Set("Last-Event-ID", "x")
	_, err := parseCursorOperation(wire.OperationRead, request)
	expectInvalid(t, "x", err, "Last-Event-ID must be")
}

func FuzzParseRequests(f *testing.F) {
	f.Add(`{"id":"a","model":"fake","prompt":"\ud800","max_tokens":1,"seed":2}`)
	f.Add(`{"after":3,"input":"i","max_tokens":1}`)
	f.Add("after=3")
	parseRead := func(request *api.Request) (wire.Request, *completion.Options, *api.Error) {
		operation, err := parseCursorOperation(wire.OperationRead, request)
		return operation, new(completion.Options), err
	}
	f.Fuzz(func(t *testing.T, input string) {
		for _, parse := range []func(*api.Request) (wire.Request, *completion.Options, *api.Error){parseCreate, parseTurn, parseRead} {
			operation, err := fillOperation(parse(newRequest(input, input)))
			if err != nil {
				if body := err.AppendJSON(nil); err.Status != http.StatusBadRequest || !json.Valid(body) || len(body) > 2048 {
					t.Fatalf("status %d, body %s", err.Status, body)
				}
				continue
			}
			name, sessionID := tenant.SplitKey(operation.Key)
			_, parametersErr := engine.DecodeParameters(operation.Parameters)
			if name != "acme" || strings.ContainsAny(sessionID, "/\r\n") || !utf8.Valid(operation.Input) || parametersErr != nil {
				t.Fatalf("accepted %+v", operation)
			}
		}
	})
}
