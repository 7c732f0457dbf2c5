package acceptance

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// disconnect is a request whose client left before the end of its turn.
type disconnect struct {
	RequestID                string
	TokenCount               int
	Start, LastReadTime, End time.Time
	IsAccepted               bool // The client received the status 200.
}

// sendAndDisconnect reads up to 30 tokens, sometimes stops reading, and closes the connection.
func sendAndDisconnect(w *worker) disconnect {
	v := w.cluster.newConversation("", systemPrompts[0][:1000])
	if w.random.IntN(2) == 0 {
		v.sendMessage(generatePrompt(50), 4)
	}
	v.appendMessage("user", generatePrompt(1+w.random.IntN(1000)))
	q := v.buildRequest("fake", 4000)
	eventLimit := 1 + w.random.IntN(30)
	d := disconnect{RequestID: q.header["X-Request-Id"], IsAccepted: true}
	q.handleEvent = func(event string) bool {
		if outputPattern.MatchString(event) {
			d.TokenCount++
		}
		d.LastReadTime = time.Now()
		eventLimit--
		if eventLimit == 0 && w.random.IntN(3) == 0 {
			w.sleepUpTo(2 * time.Second)
		}
		return eventLimit > 0
	}
	r := w.cluster.retryRequest(q)
	w.cluster.expectResponse(r, 200, "")
	d.Start, d.End = r.Start, r.End
	return d
}

// sendAndTimeOut closes the connection during the lookup, the create, the prefill or the
// first tokens of a request that may not be streamed.
func sendAndTimeOut(w *worker) disconnect {
	c := w.cluster
	v := c.newConversation("", systemPrompts[0][:1000])
	if w.random.IntN(2) == 0 {
		v.sendMessage(generatePrompt(50), 2)
	}
	v.appendMessage("user", generatePrompt(1+w.random.IntN(500)))
	q := v.buildRequest("fake", 4000)
	if w.random.IntN(2) == 0 {
		q.body = strings.NewReplacer(`"stream":true`, `"stream":false`, `{"include_usage":true}`, "null").Replace(q.body)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond<<w.random.IntN(10))
	defer cancel()
	httpRequest, _ := http.NewRequestWithContext(ctx, q.method, c.Gateways[0].URL+q.path, strings.NewReader(q.body)) // The URL is valid.
	d := disconnect{RequestID: q.header["X-Request-Id"], Start: time.Now(), LastReadTime: time.Now()}
	httpRequest.Header.Set("X-Request-Id", d.RequestID)
	httpResponse, err := c.client.Do(httpRequest)
	<-ctx.Done()
	if err == nil {
		d.IsAccepted = true
		expectEqual(c.t, "status of "+d.RequestID, httpResponse.StatusCode, 200)
		httpResponse.Body.Close()
	}
	d.End = time.Now()
	return d
}

// checkDisconnects expects one record of a cancelled turn for each accepted request, and at most
// one for any other. It may bill the tokens of another 0.5 s, and near a fault those of pauseLimit.
func (c *cluster) checkDisconnects(disconnects []disconnect) {
	records := c.readUsageRecords()
	var violations []string
	for _, d := range disconnects {
		actual := records[d.RequestID]
		if len(actual) == 0 && !d.IsAccepted {
			continue
		}
		unreadDuration := d.End.Sub(d.LastReadTime) + 500*time.Millisecond
		if c.hasOutageStartBetween(d.End.Add(-pauseLimit), d.End.Add(500*time.Millisecond)) {
			unreadDuration += pauseLimit
		}
		tokenRate := c.getNumericFlag("--token-rate", 40)
		generatedCount := d.TokenCount
		if hostStalls.findLongest(d.Start, d.End) > 0 { // A client that reads late has received fewer tokens than were generated.
			generatedCount = max(generatedCount, int(d.LastReadTime.Sub(d.Start).Seconds()*tokenRate))
		}
		// One token is for rounding. Another is for a move, whose new owner generates at once.
		tokenLimit := generatedCount + 2 + int(unreadDuration.Seconds()*tokenRate)
		if len(actual) != 1 || actual[0].Outcome != "cancelled" || actual[0].OutputTokens < d.TokenCount || actual[0].OutputTokens > tokenLimit {
			violations = append(violations, encodeJSON(object{"records": actual, "token_limit": tokenLimit, "disconnect": d}))
		}
	}
	c.t.Logf("disconnects: %d, %d violations", len(disconnects), len(violations))
	if len(violations) > 0 {
		c.t.Errorf("expected one cancelled record with TokenCount to token_limit tokens:\n%s", strings.Join(violations[:min(5, len(violations))], "\n"))
	}
}

func TestDisconnects(t *testing.T) {
	requireLongRun(t)
	for name, flags := range map[string]string{"default_rate": "", "slow_tokens": "--token-rate 5"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCheckedCluster(t, "--gateways 2 --block-size 256 --cache-timeout 1s "+flags, "no_capacity")
			var mutex sync.Mutex
			var disconnects []disconnect
			newWorkload := func(sendRequest func(*worker) disconnect) workload {
				return func(w *worker) {
					d := sendRequest(w)
					mutex.Lock()
					defer mutex.Unlock()
					disconnects = append(disconnects, d)
				}
			}
			c.client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 40}} // Reuses connections, as the SDKs do.
			stopLoad := c.startLoad(40, []workload{newWorkload(sendAndDisconnect), newWorkload(sendAndDisconnect), newWorkload(sendAndTimeOut), runShortTurns, runLongStream})
			defer stopLoad()
			time.Sleep(5 * time.Second)
			c.injectFaults(rackFaults)
			stopLoad()
			defer c.checkDisconnects(disconnects)
			c.waitForZeroMetrics(pauseLimit, "sessions_generating")
			c.waitForEmptyNodes()
		})
	}
}
