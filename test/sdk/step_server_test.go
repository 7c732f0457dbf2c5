package sdk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"strings"
	"sync/atomic"
)

const (
	// stepCount results of 2,100 tokens each do not fit into contextTokens.
	stepCount     = 40
	contextTokens = 80_000
)

// stepServer is an MCP server with one tool, which the model fake-agent calls stepCount times.
type stepServer struct {
	callCount atomic.Int64
	// isBrief shortens its results to one sentence.
	isBrief bool
}

type jsonObject = map[string]any

func (s *stepServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message struct {
		ID     json.RawMessage
		Method string
	}
	if json.NewDecoder(request.Body).Decode(&message) != nil {
		writer.WriteHeader(http.StatusMethodNotAllowed)
		return
	}
	if message.ID == nil {
		writer.WriteHeader(http.StatusAccepted)
		return
	}
	reply := jsonObject{"jsonrpc": "2.0", "id": message.ID}
	switch message.Method {
	case "initialize":
		reply["result"] = json.RawMessage(`{"protocolVersion":"2025-06-18","capabilities":{"tools":{}},"serverInfo":{"name":"steps","version":"1"}}`)
	case "tools/list":
		reply["result"] = json.RawMessage(`{"tools":[{"name":"take_step","description":"Call this tool until it returns LOOP_DONE.",
			"inputSchema":{"type":"object","properties":{"note":{"type":"string"}},"required":["note"]},"annotations":{"readOnlyHint":true}}]}`)
	case "tools/call":
		reply["result"] = s.takeStep()
	default:
		reply["error"] = jsonObject{"code": -32601, "message": "method not found"}
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(reply) // The client may have left.
}

// takeStep returns a text and an image.
func (s *stepServer) takeStep() jsonObject {
	stepIndex := s.callCount.Add(1)
	if s.isBrief {
		return jsonObject{"content": []jsonObject{{"type": "text", "text": "The step is taken."}}}
	}
	text := strings.Repeat(fmt.Sprintf("Step %02d: the river is wide. ", stepIndex), 300)
	if stepIndex >= stepCount {
		text = "LOOP_DONE"
	}
	var screenshot bytes.Buffer
	_ = png.Encode(&screenshot, image.NewGray(image.Rect(0, 0, 8, 8))) // A buffer cannot fail.
	return jsonObject{"content": []jsonObject{{"type": "text", "text": text}, {"type": "image", "mimeType": "image/png", "data": screenshot.Bytes()}}}
}
