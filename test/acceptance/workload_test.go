package acceptance

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// worker is one simulated client. Its context ends when the load should stop.
type worker struct {
	ctx     context.Context
	cluster *cluster
	random  *rand.Rand
	apiKey  string
}

// workload runs one session, or one burst of them, and deletes it.
type workload func(*worker)

var mixedWorkloads = []workload{
	runLongStream, runShortTurns, runDuplicateRequests, runCancels, runDeleteAndReuse,
	runSlowAndFastReader, runBurst, runLongPrompt, runChatCompletion, runResponseChain,
}

// startLoad runs clientCount workers until the returned function is called.
// With --api-keys, one tenant has all workers but every seventh.
func (c *cluster) startLoad(clientCount int, workloads []workload) (stopLoad func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for index := range clientCount {
		w := &worker{ctx: ctx, cluster: c, random: rand.New(rand.NewPCG(*randomSeed, uint64(index)))}
		if slices.Contains(c.flags, "--api-keys") {
			if w.apiKey = dominantKey; index%7 == 0 {
				w.apiKey = minorKey
			}
		}
		group.Go(func() {
			time.Sleep(time.Duration(index) * time.Millisecond)
			for ctx.Err() == nil {
				workloads[index%len(workloads)](w)
				w.sleepUpTo(100 * time.Millisecond)
			}
		})
	}
	return func() { cancel(); group.Wait() }
}

func (w *worker) newSession() *session {
	s := w.cluster.newSession()
	s.apiKey = w.apiKey
	return s
}

func (w *worker) sleepUpTo(limit time.Duration) {
	select {
	case <-time.After(time.Duration(w.random.Int64N(int64(limit)))):
	case <-w.ctx.Done():
	}
}

// generateInput returns up to about tokenLimit tokens; one in eight is empty.
func (w *worker) generateInput(tokenLimit int) string {
	if w.random.IntN(8) == 0 {
		return ""
	}
	fragments := []string{"a", "word ", "é", "漢", "🙂", "\r\n", "\x00", `"\`, "\n\ndata: x\n\n", "\u2028"}
	var input strings.Builder
	for size := w.random.IntN(4 * tokenLimit); input.Len() < size; {
		input.WriteString(fragments[w.random.IntN(len(fragments))])
	}
	return input.String()
}

// generatePrompt returns tokenCount random tokens, so that no two prompts share blocks.
func generatePrompt(tokenCount int) string {
	prompt := make([]byte, 0, 4*tokenCount)
	for range tokenCount {
		prompt = binary.LittleEndian.AppendUint32(prompt, rand.Uint32()&0x0f0f0f0f+0x61616161) // Four of a to p.
	}
	return string(prompt)
}

func (w *worker) streamUntilStopped(prompt string, maxTokens int) {
	s := w.newSession()
	defer s.deleteSession()
	u := s.startTurn(prompt, maxTokens)
	select {
	case <-u.done:
		u.expectOutcome("length")
	case <-w.ctx.Done():
		w.cluster.expectResponse(s.sendRequest("POST", "/cancel"), 200, "")
		u.expectOutcome("length", "cancelled")
	}
}

func runLongStream(w *worker) { w.streamUntilStopped(w.generateInput(500), 500+w.random.IntN(1000)) }

// runShortLogStream ends after 1,500 to 3,000 tokens.
func runShortLogStream(w *worker) {
	w.streamUntilStopped(w.generateInput(2000), 1500+w.random.IntN(1500))
}

func runLongPrompt(w *worker) { w.streamUntilStopped(w.generateInput(10000), 200) }

func newEmptyPromptWorkload(maxTokens int) workload {
	return func(w *worker) { w.streamUntilStopped("", maxTokens) }
}

func runShortTurns(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	for index := 0; index < 50 && w.ctx.Err() == nil; index++ {
		if s.runTurn(w.generateInput(60), 1+w.random.IntN(8)).outcome != "length" {
			return
		}
		if w.random.IntN(3) > 0 {
			continue
		}
		if status := s.getStatus(); status.State != "idle" || status.LastEventID != s.lastEventID.Load() || status.ContextTokens != s.verifier.tokenCount || len(status.Buddies) == 0 {
			w.cluster.t.Errorf("status is %+v, expected idle with a buddy, event %d and %d tokens", status, s.lastEventID.Load(), s.verifier.tokenCount)
		}
		w.cluster.expectResponse(s.sendRequest("GET", fmt.Sprint("/events?after=", s.lastEventID.Load())), 204, "")
		w.sleepUpTo(100 * time.Millisecond)
	}
}

// runDuplicateRequests sends each POST twice at once, and again after later turns.
func runDuplicateRequests(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	var turns []*turn
	for len(turns) < 4 && w.ctx.Err() == nil {
		u := s.newTurn(w.generateInput(100), 1+w.random.IntN(20))
		go u.streamEvents()
		u.expectSameBytes(w.cluster.retryRequest(u.request))
		if !u.expectOutcome("length") {
			return
		}
		turns = append(turns, u)
		earlier := turns[w.random.IntN(len(turns))]
		earlier.expectSameBytes(w.cluster.retryRequest(earlier.request))
	}
}

// runCancels cancels a turn, and repeats that request during the next turn.
func runCancels(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	u := s.startTurn(w.generateInput(100), 2000)
	w.sleepUpTo(500 * time.Millisecond)
	r := s.sendRequest("POST", "/cancel?after=0")
	w.cluster.expectResponse(r, 200, "")
	outcomes := []string{"cancelled"}
	if w.cluster.getNumericFlag("--token-rate", 40) == 0 {
		outcomes = append(outcomes, "length")
	}
	if u.expectOutcome(outcomes...) {
		u = s.startTurn(w.generateInput(20), 15)
		w.cluster.expectResponse(s.sendRequest("POST", "/cancel?after=0"), 200, "")
		u.expectOutcome("length")
	}
}

// runDeleteAndReuse deletes a generating session and creates another with its ID.
func runDeleteAndReuse(w *worker) {
	s := w.newSession()
	u := s.startTurn(w.generateInput(100), 1000)
	w.sleepUpTo(500 * time.Millisecond)
	start, outcomes := time.Now(), []string{"session_deleted", "not_found", "length"}
	s.deleteSession()
	// A delete first cancels the turn. If a change of epoch then delays the deletion, the reader gets that done event.
	if w.cluster.hasOutageSince(start.Add(-pauseLimit)) {
		outcomes = append(outcomes, "cancelled")
	}
	u.expectOutcome(outcomes...)
	successor := w.newSession()
	successor.id = s.id
	successor.runTurn(w.generateInput(100), 10)
	successor.deleteSession()
}

func runSlowAndFastReader(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	u := s.newTurn(w.generateInput(100), 40)
	u.readDelay = 60 * time.Millisecond
	u.startStream()
	u.expectSameBytes(s.sendRequest("GET", "/events"))
	u.expectOutcome("length")
}

func runBurst(w *worker) {
	var group sync.WaitGroup
	for range 12 {
		s, prompt := w.newSession(), w.generateInput(100)
		group.Go(func() {
			s.runTurn(prompt, 17)
			s.deleteSession()
		})
	}
	group.Wait()
	// All workers start their next burst at the same full second.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
}

// runAgentSession sends about four input tokens for each output token.
func runAgentSession(w *worker) {
	s := w.newSession()
	defer s.deleteSession()
	for index := 0; index < 10 && w.ctx.Err() == nil; index++ {
		if s.runTurn(w.generateInput(1800), 100+w.random.IntN(200)).outcome != "length" {
			return
		}
		w.sleepUpTo(2 * time.Second)
	}
}
