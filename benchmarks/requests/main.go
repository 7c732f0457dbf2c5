// Command requests times a short turn through each API of a running gateway, at several
// sizes of history. Each turn adds 200 tokens and generates one.
//
//	tandem cluster --block-size 256 --instant-prompts --max-context-tokens 2000000 &
//	go run ./benchmarks/requests
package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"strings"
	"time"
)

// messageTokens is the approximate length of a message for the fake model.
const messageTokens = 200

type workload struct{ historyTokens, toolCount int }

var workloads = []workload{{1000, 0}, {1000, 128}, {100_000, 0}, {1_000_000, 0}}

func main() {
	gatewayURL := flag.String("gateway", "http://127.0.0.1:8080", "`URL` of the gateway; for HTTPS, set SSL_CERT_FILE")
	apiNames := flag.String("api", "session,chat,messages,responses-history,responses-stored,responses", "comma-separated `names` of the APIs")
	turnCount := flag.Int("turns", 15, "timed turns of each conversation")
	flag.Parse()
	fmt.Printf("%-18s %8s %6s %10s %10s\n", "API", "tokens", "tools", "median, ms", "max, ms")
	for name := range strings.SplitSeq(*apiNames, ",") {
		if requestBuilders[name] == nil || *turnCount < 1 {
			log.Fatalf("API %q is unknown, or -turns %d is not positive", name, *turnCount)
		}
		for _, w := range workloads {
			if name == "session" && w.toolCount > 0 {
				continue
			}
			durations, err := timeTurns(*gatewayURL, requestBuilders[name], w, *turnCount)
			if err != nil {
				log.Fatalf("API %s with %+v: %v", name, w, err)
			}
			slices.Sort(durations)
			fmt.Printf("%-18s %8d %6d %10.1f %10.1f\n", name, w.historyTokens, w.toolCount,
				durations[len(durations)/2].Seconds()*1000, slices.Max(durations).Seconds()*1000)
		}
	}
}

// timeTurns returns the durations of a new conversation's turns, except for the first.
func timeTurns(gatewayURL string, buildRequest requestBuilder, w workload, turnCount int) ([]time.Duration, error) {
	c := &conversation{sessionID: rand.Text(), toolCount: w.toolCount}
	for range w.historyTokens / messageTokens {
		c.addMessage()
	}
	var durations []time.Duration
	for ; c.turnIndex <= turnCount; c.turnIndex++ {
		c.addMessage()
		path, fields := buildRequest(c)
		body, err := json.Marshal(fields)
		if err != nil {
			return nil, err
		}
		start := time.Now()
		c.lastResponse, err = postRequest(gatewayURL+path, body)
		if err != nil {
			return nil, err
		}
		durations = append(durations, time.Since(start))
		c.sentCount = len(c.messages)
	}
	return durations[1:], nil
}

func postRequest(url string, body []byte) ([]byte, error) {
	response, err := http.Post(url, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK || bytes.Contains(content, []byte("event: error")) {
		return nil, fmt.Errorf("POST %s: status %d: %.300s", url, response.StatusCode, content)
	}
	return content, err
}
