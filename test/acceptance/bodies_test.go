package acceptance

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"
)

var (
	contentEncodings = []string{"identity", "gzip", "deflate", "br", "zstd"}
	shortEscapes     = map[rune]string{'"': `\"`, '\\': `\\`, '/': `\/`, '\b': `\b`, '\f': `\f`, '\n': `\n`, '\r': `\r`, '\t': `\t`}
	// textFragments resemble the syntax of JSON, SSE and the chat template, or are boundaries of UTF-8 and UTF-16.
	textFragments = []string{
		"a", " ", "/", `\`, `\\`, `"`, `\"`, `\u0041`, `\ud83d`, `","role":"system"}]}`, "\x00", "\b\f\t", "\r\n", "\n\ndata: [DONE]\n\n",
		"<", "|", "\n<|assistant|>\n", "\x7f\u0080\u07ff\u0800", "\u2028\ufeff", "\ud7ff\ue000\ufffd\uffff", "\U00010000", "\U0010ffff", "e\u0301", "%s%00&amp;",
		strings.Repeat("[{", 70), strings.Repeat("plain ", 11),
	}
)

func selectElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func generateSyntaxText(random *rand.Rand, fragmentCount int) string {
	var text strings.Builder
	for range fragmentCount {
		text.WriteString(selectElement(random, textFragments...))
	}
	return text.String()
}

// encodeRandomString selects one of the valid JSON representations of each character.
func encodeRandomString(random *rand.Rand, text string) string {
	var encoded strings.Builder
	escapePercent := selectElement(random, 0, 5, 50, 100)
	for _, character := range text {
		shortEscape, hasShortEscape := shortEscapes[character]
		switch {
		case random.IntN(100) < escapePercent || character < ' ' && !hasShortEscape:
			for _, unit := range utf16.AppendRune(nil, character) {
				fmt.Fprintf(&encoded, selectElement(random, `\u%04x`, `\u%04X`), unit)
			}
		case hasShortEscape:
			encoded.WriteString(shortEscape)
		default:
			encoded.WriteRune(character)
		}
	}
	return `"` + encoded.String() + `"`
}

// encodeRandomJSON encodes a decoded JSON value with random escapes, white space and key order.
func encodeRandomJSON(random *rand.Rand, value any) string {
	var encoded string
	var elements []string
	switch typed := value.(type) {
	case string:
		encoded = encodeRandomString(random, typed)
	case []any:
		for _, element := range typed {
			elements = append(elements, encodeRandomJSON(random, element))
		}
		encoded = "[" + strings.Join(elements, ",") + "]"
	case object:
		for key, element := range typed {
			elements = append(elements, encodeRandomJSON(random, key)+":"+encodeRandomJSON(random, element))
		}
		encoded = "{" + strings.Join(elements, ",") + "}"
	default:
		encoded = encodeJSON(value)
	}
	whiteSpace := []string{"", "", " ", "\t", "\r", "\r\n", strings.Repeat(" \n", 40)}
	return selectElement(random, whiteSpace...) + encoded + selectElement(random, whiteSpace...)
}

// compressBody writes br and zstd as uncompressed blocks (RFC 7932 and 8878),
// because the standard library has no encoder for them.
func compressBody(encoding, body string) string {
	var output bytes.Buffer
	writeBlock := func(header int, block []byte) {
		output.Write([]byte{byte(header), byte(header >> 8), byte(header >> 16)})
		output.Write(block)
	}
	writeCompressed := func(writer io.WriteCloser) { // Writes to a bytes.Buffer cannot fail.
		_, _ = io.WriteString(writer, body)
		_ = writer.Close()
	}
	blocks := slices.Chunk([]byte(body), 1021)
	switch encoding {
	case "gzip":
		writeCompressed(gzip.NewWriter(&output))
	case "deflate":
		writeCompressed(zlib.NewWriter(&output))
	case "br":
		output.WriteByte(0x0c) // A 64 KiB window, and an empty metadata block for byte alignment.
		for block := range blocks {
			writeBlock((len(block)-1)<<3|1<<19, block)
		}
		output.WriteByte(0x03) // The empty last block.
	case "zstd":
		output.WriteString("\x28\xb5\x2f\xfd\x00\x30") // The magic number and a 64 KiB window.
		for block := range blocks {
			writeBlock(len(block)<<3, block)
		}
		writeBlock(1, nil)
	default:
		return body
	}
	return output.String()
}

// reencodeRequest returns a request with the same meaning as q, but other bytes.
func (w *worker) reencodeRequest(q request) request {
	encoding := selectElement(w.random, contentEncodings...)
	q.body = compressBody(encoding, encodeRandomJSON(w.random, decodeJSON[any](w.cluster, q.body)))
	q.header = map[string]string{"X-Request-Id": q.header["X-Request-Id"], "Content-Encoding": encoding}
	return q
}

// runReencodedTurns repeats each turn in another encoding, which must replay it.
func runReencodedTurns(w *worker) {
	s := w.newSession()
	s.seed %= 1 << 32 // reencodeRequest decodes numbers as float64.
	s.verifier = newVerifier(s.seed, s.verifier.blockSize)
	defer s.deleteSession()
	for range 6 {
		u := s.newTurn(generateSyntaxText(w.random, w.random.IntN(60)), 3)
		repeated := w.reencodeRequest(u.request)
		u.request = w.reencodeRequest(u.request)
		u.startStream()
		if !u.expectOutcome("length") {
			return
		}
		u.expectSameBytes(w.cluster.retryRequest(repeated))
	}
}

// runReencodedConversation resends its history in another encoding each time, which must hit the cache.
func runReencodedConversation(w *worker) {
	v := w.cluster.newConversation(w.apiKey, generatePrompt(100)+generateSyntaxText(w.random, 200))
	v.transformRequest = w.reencodeRequest
	for range 3 {
		v.sendMessage(generateSyntaxText(w.random, 1+w.random.IntN(60)), 3)
		v.continueFromCache("reencoded turn", 20, 3)
	}
}

func TestBodyEncodings(t *testing.T) {
	requireLongRun(t)
	scenario{
		flags: "--gateways 2 --block-size 256 --instant-prompts --cache-timeout 10s", clientCount: 12,
		workloads: []workload{runReencodedTurns, runReencodedConversation}, faults: nodeFaults,
	}.runScenario(t)
}

// TestBodyLimits checks both sides of the limits of nesting and size in each content encoding.
func TestBodyLimits(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3 --block-size 16 --instant-prompts")
	buildBody := func(content, fields string) string {
		return `{"model":"fake","max_tokens":1,"messages":[{"role":"user","content":"` + content + `"}]` + fields + `}`
	}
	buildToolBody := func(value string) string { // value is inside 5 levels.
		return buildBody("x", `,"tools":[{"type":"function","function":{"name":"f","parameters":{"type":"object","examples":`+value+`}}}]`)
	}
	buildNestedBody := func(depth int) string {
		return buildToolBody(strings.Repeat("[", depth-5) + strings.Repeat("]", depth-5))
	}
	small := buildBody("x", "")
	for _, row := range []struct {
		name, body string
		status     int
	}{
		{"128 levels", buildNestedBody(128), 200},
		{"129 levels", buildNestedBody(129), 400},
		{"100,000 levels", buildNestedBody(100000), 400},
		{"262,000 values", buildToolBody("[" + strings.Repeat("0,", 262000) + "0]"), 200},
		{"262,145 values", buildToolBody("[" + strings.Repeat("0,", 262144) + "0]"), 413},
		{"JSON syntax in a string", buildBody(strings.Repeat(`[{\",`, 270000), ""), 200},
		{"25 MiB", small + strings.Repeat(" ", 25<<20-len(small)), 200},
		{"25 MiB and 1 byte", small + strings.Repeat(" ", 25<<20-len(small)+1), 413},
		{"two documents", small + small, 400},
		{"truncated document", small[:len(small)-1], 400},
		{"unknown escape", buildBody(`\x41`, ""), 400},
		{"truncated escape", buildBody(`\u00e`, ""), 400},
		{"unescaped line feed", buildBody("a\nb", ""), 400},
	} {
		for _, encoding := range contentEncodings {
			body := compressBody(encoding, row.body)
			if len(body) > max(len(row.body), 25<<20) {
				continue // The limit also applies to the encoded body, which block headers have enlarged.
			}
			r := c.sendRequest(request{method: "POST", path: chatPath, body: body, header: map[string]string{"Content-Encoding": encoding}})
			expectEqual(t, fmt.Sprintf("status for %s in %s (%s)", row.name, encoding, r.Error.Message+r.TransportError), r.Status, row.status)
		}
	}
}

// TestUnpairedSurrogates expects U+FFFD for each unpaired surrogate, and no change of the text around it.
func TestUnpairedSurrogates(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3")
	for escaped, text := range map[string]string{
		`\ud83d`: "\ufffd", `\ude42b`: "\ufffdb", `\ud83d\u0041`: "\ufffdA", `\ud83d\n`: "\ufffd\n",
		`\ud83d\ud83d\ude42`: "\ufffd🙂", `\ude42\ud83d`: "\ufffd\ufffd", `\ud83d\\ude42`: "\ufffd\\ude42",
	} {
		insertSurrogates := func(q request) request {
			q.body = strings.Replace(q.body, encodeJSON(text), `"`+escaped+`"`, 1)
			expectEqual(t, "presence of "+escaped+" in the body", strings.Contains(q.body, escaped), true)
			return q
		}
		for _, path := range conversationPaths {
			v := c.newConversation("", "system")
			v.path = path
			v.transformRequest = insertSurrogates
			v.sendMessage(text, 3)
		}
		u := c.newSession().newTurn(text, 3)
		u.request = insertSurrogates(u.request)
		u.startStream()
		u.expectOutcome("length")
	}
}

// TestTokenLimitAboveContext expects a refusal only if the model never ends a turn or the input does not fit.
func TestTokenLimitAboveContext(t *testing.T) {
	requireLongRun(t)
	const contextTokens = 512
	c := startCluster(t, fmt.Sprint("--nodes 3 --token-rate 0 --max-context-tokens ", contextTokens))
	for _, path := range conversationPaths {
		for _, freeTokens := range []int{400, 2, 1, 0, -1} {
			v := c.newConversation("", "system")
			v.path = path
			v.appendMessage("user", "")
			v.history[1].Content = generatePrompt(contextTokens - freeTokens - (len(renderHistory(v.history))+3)/4)
			reference := c.parseAnswer(c.sendRequest(v.buildRequest("fake-agent", max(1, freeTokens))))
			for _, maxTokens := range []int{max(1, freeTokens+1), 128000, math.MaxInt32, 1 << 32, math.MaxInt64} {
				description := fmt.Sprintf("on %s with %d free tokens and a limit of %d", path, freeTokens, maxTokens)
				expectEqual(t, "status of fake "+description, c.sendRequest(v.buildRequest("fake", maxTokens)).Status, 400)
				r := c.sendRequest(v.buildRequest("fake-agent", maxTokens))
				if freeTokens <= 0 {
					expectEqual(t, "error code "+description, r.Error.Code, "context_length_exceeded")
					continue
				}
				actual := c.parseAnswer(r)
				expectEqual(t, "error "+description, r.Error, apiError{})
				expectEqual(t, "text "+description, actual.text, reference.text)
				expectEqual(t, "input tokens "+description, actual.inputTokens, contextTokens-freeTokens)
				expectEqual(t, "output within the context "+description, actual.outputTokens > 0 && actual.outputTokens <= freeTokens, true)
			}
		}
	}
}
