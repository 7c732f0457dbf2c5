// Package mockserver imitates the HTTP API of llama-server, for tests that need only Go.
package mockserver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

const (
	// Model is the name of the server's model, whose tokens are those of llamatest.NewVocabulary.
	Model = "mock"
	// ContextTokens is the default size of a slot.
	ContextTokens = 16384
	// ReleasePollCount requests for /slots pass until a slot is free.
	ReleasePollCount = 3

	answerStart      = "<|im_start|>assistant\n"
	skippedReasoning = "<think>\n\n</think>\n\n"
	chatTemplate     = "{# </think> #}{% for message in messages %}{{ '<|im_start|>' + message.role + '\n' + message.content + '<|im_end|>\n' }}{% endfor %}{{ '" + answerStart + "' }}"
)

type object = map[string]any

// Config has the behavior of a Server.
type Config struct {
	// GetAnswer returns the whole answer to the rendered conversation prompt. The server sends the part that
	// its request lacks, and fails if the request has anything else. A plain text is continued with letters.
	GetAnswer     func(prompt string) string
	TokenInterval time.Duration
	// Key, unless empty, is the API key.
	Key    string
	HasTLS bool
}

// Request is a request for /completion.
type Request struct {
	Prompt    []uint32 `json:"prompt"`
	MaxTokens int      `json:"n_predict"`
	Grammar   string   `json:"grammar"`
	// Biases has pairs of a token and its bias. They apply only to a plain text.
	Biases          [][2]float64 `json:"logit_bias"`
	TopLogprobCount int          `json:"n_probs"`
	IsStreamed      bool         `json:"stream"`
	Samplers        []string     `json:"samplers"`
	Mirostat        *int         `json:"mirostat"`
	Seed            uint32       `json:"seed"`
	UsesCache       *bool        `json:"cache_prompt"`
	// PollCount requests for /slots have followed it.
	PollCount int `json:"-"`
}

// Server is safe for concurrent use.
type Server struct {
	*httptest.Server
	config     Config
	vocabulary *vocabulary.Vocabulary

	mutex             sync.Mutex
	isKilled          bool
	isFrozen          bool
	contextTokens     int
	requests          []Request
	openRequestCount  int
	unavailableRoutes []string
	// refusals has the statuses of the next requests for /completion.
	refusals []int
}

// Start returns a server that ends with the test.
func Start(t testing.TB, config Config) *Server {
	s := &Server{config: config, vocabulary: llamatest.NewVocabulary(), contextTokens: ContextTokens}
	s.Server = httptest.NewUnstartedServer(http.HandlerFunc(s.serveRequest))
	if config.HasTLS {
		s.StartTLS()
	} else {
		s.Start()
	}
	t.Cleanup(func() {
		s.Kill()
		s.Close()
	})
	return s
}

func (s *Server) withLock(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

// Kill breaks all connections until Restore.
func (s *Server) Kill() {
	s.withLock(func() { s.isKilled = true })
	s.CloseClientConnections()
}

// Freeze stops all output until Restore.
func (s *Server) Freeze() { s.withLock(func() { s.isFrozen = true }) }

// Restore ends Kill and Freeze.
func (s *Server) Restore() { s.withLock(func() { s.isKilled, s.isFrozen = false, false }) }

// SetContextTokens changes the size of a slot.
func (s *Server) SetContextTokens(count int) { s.withLock(func() { s.contextTokens = count }) }

// RemoveRoute makes path return status 404.
func (s *Server) RemoveRoute(path string) {
	s.withLock(func() { s.unavailableRoutes = append(s.unavailableRoutes, path) })
}

// RefuseCompletions answers one request for /completion with each of statuses. 500 reports an overflow of the context.
func (s *Server) RefuseCompletions(statuses ...int) { s.withLock(func() { s.refusals = statuses }) }

// ListRequests returns all requests for /completion, and the number that are still running.
func (s *Server) ListRequests() (requests []Request, openCount int) {
	s.withLock(func() { requests, openCount = slices.Clone(s.requests), s.openRequestCount })
	return requests, openCount
}

// waitUntilRunning aborts request if the server is killed or its client has left.
func (s *Server) waitUntilRunning(request *http.Request) {
	for isFrozen := true; isFrozen; {
		var isKilled bool
		s.withLock(func() { isKilled, isFrozen = s.isKilled, s.isFrozen })
		if isKilled || request.Context().Err() != nil {
			panic(http.ErrAbortHandler)
		}
		if isFrozen {
			time.Sleep(time.Millisecond)
		}
	}
}

func writeJSON(writer http.ResponseWriter, status int, body any) {
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // The client may have left.
}

func writeError(writer http.ResponseWriter, status int, message string) {
	writeJSON(writer, status, object{"error": object{"code": status, "message": message}})
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	s.waitUntilRunning(request)
	path, contextTokens, refusal := request.URL.Path, 0, 0
	s.withLock(func() {
		if contextTokens = s.contextTokens; slices.Contains(s.unavailableRoutes, path) {
			path = ""
		}
		if path == "/completion" && len(s.refusals) > 0 {
			refusal, s.refusals = s.refusals[0], s.refusals[1:]
		}
	})
	switch {
	case refusal == http.StatusInternalServerError:
		writeError(writer, refusal, "Context size has been exceeded.")
	case refusal != 0:
		writeError(writer, refusal, "The server is busy")
	case path == "/health":
		writeJSON(writer, http.StatusOK, object{"status": "ok"})
	case path == "/v1/models":
		writeJSON(writer, http.StatusOK, object{"data": []object{{"id": Model, "owned_by": "llamacpp", "meta": object{"n_vocab": len(s.vocabulary.Tokens)}}}})
	case s.config.Key != "" && request.Header.Get("Authorization") != "Bearer "+s.config.Key:
		writeError(writer, http.StatusUnauthorized, "Invalid API Key")
	case path == "/props":
		writeJSON(writer, http.StatusOK, object{
			"default_generation_settings": object{"n_ctx": contextTokens}, "total_slots": 64, "chat_template": chatTemplate, "eos_token": "<|im_end|>",
		})
	case path == "/slots":
		s.serveSlots(writer)
	case path == "/tokenize":
		s.serveTokenize(writer, request)
	case path == "/completion":
		s.serveCompletion(writer, request)
	default:
		writeError(writer, http.StatusNotFound, "File Not Found")
	}
}

// serveSlots describes the slot of the last request, which is free from the poll number ReleasePollCount on.
func (s *Server) serveSlots(writer http.ResponseWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := &s.requests[len(s.requests)-1]
	last.PollCount++
	writeJSON(writer, http.StatusOK, []object{{"is_processing": last.PollCount < ReleasePollCount, "params": object{"seed": last.Seed, "n_predict": last.MaxTokens}}})
}

func (s *Server) tokenizeText(text string, parsesSpecial bool) []uint32 {
	for id, token := range s.vocabulary.Tokens {
		if token.IsControl && parsesSpecial {
			if before, after, isFound := strings.Cut(text, token.Text); isFound {
				return slices.Concat(s.tokenizeText(before, true), []uint32{uint32(id)}, s.tokenizeText(after, true))
			}
		}
	}
	return s.vocabulary.Tokenize(text)
}

func (s *Server) serveTokenize(writer http.ResponseWriter, request *http.Request) {
	var body struct {
		Content       any  `json:"content"`
		ParsesSpecial bool `json:"parse_special"`
		HasPieces     bool `json:"with_pieces"`
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		writeError(writer, http.StatusBadRequest, err.Error())
		return
	}
	parts, _ := body.Content.([]any)
	tokens := []any{}
	for _, part := range parts {
		if text, isText := part.(string); isText {
			for _, token := range s.tokenizeText(text, body.ParsesSpecial) {
				tokens = append(tokens, token)
			}
		} else if !body.HasPieces {
			tokens = append(tokens, part)
		} else if text := s.vocabulary.GetText(int(part.(float64))); utf8.ValidString(text) {
			tokens = append(tokens, object{"id": part, "piece": text})
		} else {
			tokens = append(tokens, object{"id": part, "piece": []int{int(text[0])}})
		}
	}
	writeJSON(writer, http.StatusOK, object{"tokens": tokens})
}

// applyBiases returns the token with the highest sum of biases among preferred, its successor and the biased ones.
func (r *Request) applyBiases(preferred uint32) uint32 {
	candidates, sums := []uint32{preferred, preferred + 1}, map[uint32]float64{}
	for _, pair := range r.Biases {
		candidates = append(candidates, uint32(pair[0]))
		sums[uint32(pair[0])] += pair[1]
	}
	return slices.MaxFunc(candidates, func(a, b uint32) int { return cmp.Compare(sums[a], sums[b]) })
}

// describeProbabilities returns a completion_probabilities in which id is the likeliest of count tokens.
func (s *Server) describeProbabilities(id uint32, count int) []object {
	var top []object
	for rank := range count {
		top = append(top, object{"id": (int(id) + rank) % len(s.vocabulary.Tokens), "logprob": -1 - rank})
	}
	return []object{{"id": id, "logprob": -1, "top_logprobs": top}}
}

// continuePrompt returns the tokens that follow the prompt of body, or nil if it has forked from the answer.
func (s *Server) continuePrompt(body *Request) (tokens []uint32) {
	prompt, maxCount := body.Prompt, body.MaxTokens
	s.withLock(func() { maxCount = min(maxCount, s.contextTokens-1-len(prompt)) })
	text := s.vocabulary.Decode(prompt)
	index := strings.LastIndex(text, answerStart)
	if index < 0 || s.config.GetAnswer == nil {
		for position := range maxCount {
			tokens = append(tokens, body.applyBiases('a'+uint32(len(prompt)+position)%26))
		}
		return tokens
	}
	index = len(text) - len(strings.TrimPrefix(text[index+len(answerStart):], skippedReasoning))
	if rest, isPrefix := strings.CutPrefix(s.config.GetAnswer(text[:index]), text[index:]); isPrefix {
		tokens = append(s.tokenizeText(rest, true), uint32(s.vocabulary.EndID))
	}
	return tokens[:min(len(tokens), maxCount)]
}

func (s *Server) serveCompletion(writer http.ResponseWriter, request *http.Request) {
	var body Request
	err := json.NewDecoder(request.Body).Decode(&body)
	tokens := s.continuePrompt(&body)
	if len(tokens) == 0 {
		writeError(writer, http.StatusBadRequest, cmp.Or(err, fmt.Errorf("the prompt %q has forked from the answer", s.vocabulary.Decode(body.Prompt))).Error())
		return
	}
	s.withLock(func() { s.requests, s.openRequestCount = append(s.requests, body), s.openRequestCount+1 })
	defer s.withLock(func() { s.openRequestCount-- })
	if !body.IsStreamed {
		writeJSON(writer, http.StatusOK, object{"tokens": tokens, "completion_probabilities": s.describeProbabilities(tokens[0], body.TopLogprobCount)})
		return
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	sendEvent := func(event object) {
		s.waitUntilRunning(request)
		data, _ := json.Marshal(event)
		fmt.Fprintf(writer, "data: %s\n\n", data)
		writer.(http.Flusher).Flush()
	}
	sendEvent(object{"prompt_progress": object{"total": len(body.Prompt), "cache": len(body.Prompt) - 1}})
	content, stopType := "", "limit"
	for index, id := range tokens {
		time.Sleep(s.config.TokenInterval)
		token := s.vocabulary.Tokens[id]
		if !token.IsControl {
			content += token.Text
		}
		// Like llama-server, it omits the ID of a token that ends inside a character.
		if !endsInsideCharacter(content) {
			event := object{"content": content, "tokens": []uint32{id}, "tokens_predicted": index + 1}
			if body.TopLogprobCount > 0 {
				event["completion_probabilities"] = s.describeProbabilities(id, body.TopLogprobCount)
			}
			sendEvent(event)
			content = ""
		}
		if token.IsEnd {
			stopType = "eos"
		}
	}
	sendEvent(object{"stop_type": stopType, "tokens_predicted": len(tokens)})
}

func endsInsideCharacter(text string) bool {
	for start := max(len(text)-utf8.UTFMax+1, 0); start < len(text); start++ {
		if !utf8.FullRuneInString(text[start:]) {
			return true
		}
	}
	return false
}
