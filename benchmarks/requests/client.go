package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// client sends one turn after another.
type client struct {
	url          string
	buildRequest requestBuilder
	workload     workload

	conversation *conversation
	lastBody     []byte
	latencies    []time.Duration
}

func (c *client) runTurns(turnCount int) (err error) {
	for range turnCount {
		if c.conversation == nil || c.workload.startsSessions {
			c.conversation = &conversation{sessionID: rand.Text(), toolCount: c.workload.toolCount}
			for range c.workload.historyTokens / messageTokens {
				c.conversation.addMessage()
			}
		}
		c.conversation.addMessage()
		path, fields := c.buildRequest(c.conversation)
		c.lastBody, err = json.Marshal(fields)
		if err != nil {
			return err
		}
		start := time.Now()
		c.conversation.lastResponse, err = postRequest(c.url+path, c.lastBody)
		if err != nil {
			return err
		}
		c.latencies = append(c.latencies, time.Since(start))
		c.conversation.sentCount = len(c.conversation.messages)
		c.conversation.turnIndex++
	}
	return nil
}

// timeValidation returns the time that the gateway's JSON library takes to validate the last body.
func (c *client) timeValidation() time.Duration {
	const repetitionCount = 10
	start := time.Now()
	for range repetitionCount {
		jsontext.Value(c.lastBody).IsValid()
	}
	return time.Since(start) / repetitionCount
}

func postRequest(url string, body []byte) ([]byte, error) {
	response, err := http.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK || bytes.Contains(content, []byte(`"error":{`)) {
		return nil, fmt.Errorf("POST %s: status %d: %.300s", url, response.StatusCode, content)
	}
	return content, err
}
