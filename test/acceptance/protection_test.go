package acceptance

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestLogProtection kills an owner whose context takes longer to prefill than a stream may lack an owner.
func TestLogProtection(t *testing.T) {
	requireLongRun(t)
	keyPath := filepath.Join(t.TempDir(), "keys.txt")
	requireNoError(t, os.WriteFile(keyPath, []byte(dominantKey+" dominant\n"+minorKey+" minor protection=full\n"), 0o600))
	c := startCluster(t, "--nodes 4 --block-size 1024 --instant-prompts --prefill-rate 2000 --protection log --api-keys "+keyPath)
	s := (&worker{cluster: c, apiKey: dominantKey}).newSession()
	u := s.startTurn(generatePrompt(20_000), 200)
	s.waitForProgress()
	status := s.getStatus()
	expectEqual(t, "protection", status.Protection, "log")
	expectEqual(t, "complete copies", status.CompleteCopies, 1)
	expectEqual(t, "copied blocks", sumSeries(c.scrapeNodes(), "blocks_received_total", ""), 0)

	secondReader := make(chan *response)
	go func() {
		q := s.buildRequest("GET", "/events")
		q.header = map[string]string{"Last-Event-ID": "0"}
		secondReader <- c.sendRequest(q)
	}()
	s.waitForProgress()
	killedAt := time.Now()
	c.sendSignal(syscall.SIGKILL, c.findNodes(status.Owner)...)
	r := <-secondReader
	u.expectSameBytes(r)
	u.expectOutcome("length")
	if duration := time.Since(killedAt); duration < 10*time.Second || r.KeepAliveCount == 0 {
		t.Errorf("the turn ended %v after the crash with %d keep-alives, expected a prefill of 10 s", duration, r.KeepAliveCount)
	}
	s.runTurn("next", 1)
	waitUntil(t, 10*time.Second, "the session has its third node again", func() bool { return s.getStatus().Protection == "log" })

	other := (&worker{cluster: c, apiKey: minorKey}).newSession()
	other.runTurn("", 1)
	expectEqual(t, "protection of the other tenant", other.getStatus().Protection, "full")
}

func TestPromptNeedsTheLink(t *testing.T) {
	requireLongRun(t)
	c := startCluster(t, "--nodes 3 --memory 4GiB --link-gbps 0.1 --block-size 16384 --token-rate 4")
	r := c.sendRequest(c.newSession().newTurn(generatePrompt(100_000), 1).request)
	c.expectResponse(r, 503, "no_capacity")
	if !strings.Contains(r.Error.Message, "--link-gbps") {
		t.Errorf("the refusal %q does not name the link", r.Error.Message)
	}
	c.newSession().runTurn(generatePrompt(1000), 1)
}
