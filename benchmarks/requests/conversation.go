package main

import (
	"crypto/rand"
	"fmt"
	"regexp"
	"strings"
)

type object = map[string]any

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

type conversation struct {
	sessionID string
	toolCount int
	turnIndex int
	// Earlier turns have sent the first sentCount of messages.
	messages     []message
	sentCount    int
	lastResponse []byte
}

// addMessage adds a user's message, after a short answer to the previous one.
func (c *conversation) addMessage() {
	if len(c.messages) > 0 {
		c.messages = append(c.messages, message{Role: "assistant", Content: "Done."})
	}
	line := fmt.Sprintf("%s = format(%q)\n", rand.Text()[:25], rand.Text()) // 16 tokens, with JSON escapes
	c.messages = append(c.messages, message{Role: "user", Content: strings.Repeat(line, messageTokens/16)})
}

// listTools returns tools of about 1 KB each, as formatTool presents them.
func (c *conversation) listTools(formatTool func(name string, schema object) object) []object {
	properties := object{}
	for index := range 10 {
		properties[fmt.Sprint("argument_", index)] = object{"type": "string", "description": strings.Repeat("description ", 5)}
	}
	var tools []object
	for index := range c.toolCount {
		tools = append(tools, formatTool(fmt.Sprint("tool_", index), object{"type": "object", "properties": properties}))
	}
	return tools
}

type requestBuilder func(*conversation) (path string, fields object)

var requestBuilders = map[string]requestBuilder{
	"session":           buildSessionRequest,
	"chat":              buildChatRequest,
	"messages":          buildMessagesRequest,
	"responses-history": buildUnstoredRequest,
	"responses-stored":  buildStoredRequest,
	"responses":         buildChainedRequest,
}

func buildSessionRequest(c *conversation) (string, object) {
	var input strings.Builder
	for _, m := range c.messages[c.sentCount:] {
		input.WriteString(m.Content)
	}
	if c.turnIndex == 0 {
		return "/v1/sessions", object{"id": c.sessionID, "model": "fake", "prompt": input.String(), "max_tokens": 1}
	}
	const eventsPerTurn = 2
	return "/v1/sessions/" + c.sessionID + "/turns", object{"after": c.turnIndex * eventsPerTurn, "input": input.String(), "max_tokens": 1}
}

func buildChatRequest(c *conversation) (string, object) {
	tools := c.listTools(func(name string, schema object) object {
		return object{"type": "function", "function": object{"name": name, "parameters": schema}}
	})
	return "/v1/chat/completions", object{"model": "fake", "messages": c.messages, "max_tokens": 1, "tools": tools, "stream": true}
}

func buildMessagesRequest(c *conversation) (string, object) {
	tools := c.listTools(func(name string, schema object) object { return object{"name": name, "input_schema": schema} })
	return "/v1/messages", object{"model": "fake", "messages": c.messages, "max_tokens": 1, "tools": tools, "stream": true}
}

func buildStoredRequest(c *conversation) (string, object) {
	tools := c.listTools(func(name string, schema object) object {
		return object{"type": "function", "name": name, "parameters": schema, "strict": false}
	})
	return "/v1/responses", object{"model": "fake", "input": c.messages, "max_output_tokens": 1, "tools": tools, "stream": true}
}

func buildUnstoredRequest(c *conversation) (string, object) {
	path, fields := buildStoredRequest(c)
	fields["store"] = false
	return path, fields
}

var responseIDPattern = regexp.MustCompile(`"id":"(resp_[^"]+)"`)

func buildChainedRequest(c *conversation) (string, object) {
	path, fields := buildStoredRequest(c)
	if c.turnIndex > 0 {
		fields["input"] = c.messages[len(c.messages)-1:]
		fields["previous_response_id"] = string(responseIDPattern.FindSubmatch(c.lastResponse)[1])
	}
	return path, fields
}
