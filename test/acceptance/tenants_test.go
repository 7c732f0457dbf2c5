package acceptance

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	dominantKey    = "secret-7f3a9c1e5b82d406"
	minorKey       = "secret-c41e08b7a95d2f63"
	twoStreamsKey  = "secret-2b9d60f4e7a1c358"
	smallMemoryKey = "secret-e8057c3fa6d1942b"
)

var tenantNames = map[string]string{dominantKey: "dominant", minorKey: "minor", twoStreamsKey: "two", smallMemoryKey: "small"}

func writeKeyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "keys.txt")
	content := "\ufeff# keys\r\n" + dominantKey + " dominant streams=150\r\n\r\n" + minorKey + " minor\n" +
		twoStreamsKey + " two streams=2\n" + smallMemoryKey + " small context-bytes=1m\n"
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestTenants(t *testing.T) {
	requireLongRun(t)
	keyPath := writeKeyFile(t)
	c := startCluster(t, "--log-level debug --api-keys "+keyPath)
	newSession := func(apiKey string) *session { return (&worker{cluster: c, apiKey: apiKey}).newSession() }
	expectCreate := func(apiKey string, maxTokens, status int, code string) {
		t.Helper()
		c.expectResponse(c.sendRequest(newSession(apiKey).newTurn("", maxTokens).request), status, code)
	}
	expectCreate("", 1, 401, "unauthorized")
	expectCreate("secret-unknown", 1, 401, "unauthorized")

	first, second := newSession(twoStreamsKey), newSession(twoStreamsKey)
	firstTurn, secondTurn := first.startTurn("secret-prompt", 600), second.startTurn("", 40)
	expectCreate(twoStreamsKey, 1, 429, "quota_exceeded")
	secondTurn.expectSameBytes(c.sendRequest(secondTurn.request))
	// The end of a turn frees its quota before the client learns of it.
	for range 50 {
		u := second.newTurn("", 1)
		u.request.handleEvent = u.verifyEvent
		c.expectResponse(c.sendRequest(u.request), 200, "")
	}

	other := newSession(minorKey)
	other.id = first.id
	for _, q := range []request{other.buildRequest("GET", ""), other.buildRequest("GET", "/events"), other.buildRequest("POST", "/cancel"), other.buildRequest("DELETE", "")} {
		c.expectResponse(c.sendRequest(q), 404, "not_found")
	}
	other.runTurn("", 1)

	expectCreate(smallMemoryKey, 300, 429, "quota_exceeded")
	small := newSession(smallMemoryKey)
	small.runTurn(generatePrompt(200), 40)
	expectCreate(smallMemoryKey, 40, 429, "quota_exceeded")
	small.deleteSession()
	expectCreate(smallMemoryKey, 40, 200, "")

	owners := c.findNodes(first.getStatus().Owner)
	requireNoError(t, os.WriteFile(keyPath, []byte(minorKey+" minor\n"), 0o600))
	time.Sleep(2 * time.Second)
	expectCreate(twoStreamsKey, 1, 401, "unauthorized")
	c.sendSignal(syscall.SIGKILL, owners...)
	firstTurn.expectOutcome("length")

	requireNoError(t, filepath.WalkDir(c.directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		text := string(content)
		if strings.HasPrefix(path, filepath.Join(c.directory, "store", "sessions", "two")+"/") {
			text = strings.ReplaceAll(text, "secret-prompt", "")
		}
		expectEqual(t, "presence of a key or prompt in "+path, strings.Contains(text, "secret-"), false)
		return err
	}))
}
