// Package sdk tests a cluster of real processes from outside, with the official
// OpenAI SDK. It is a separate module so that Tandem does not depend on that SDK.
package sdk

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
)

// apiKey is what every client sends. Most clusters require none.
const apiKey = "test-7f3a9c1e5b82d406"

// binaryDirectory holds the programs tandem and agent.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "tandem-sdk-"); err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	for _, source := range []string{"../../cmd/tandem", "../../examples/agent"} {
		if output, err := exec.Command("go", "build", "-C", source, "-o", binaryDirectory).CombinedOutput(); err != nil {
			log.Panicf("build %s: %v\n%s", source, err, output)
		}
	}
	m.Run()
}

type member struct {
	Name, URL string
	PID       int
	Command   []string
}

// testCluster is the content of cluster.json, and a client of its gateway.
type testCluster struct {
	Gateways, Nodes []member

	t         *testing.T
	directory string
	client    openai.Client
}

func startCluster(t *testing.T, arguments ...string) *testCluster {
	directory := t.TempDir()
	c := &testCluster{t: t, directory: directory}
	startProcess(t, append([]string{
		filepath.Join(binaryDirectory, "tandem"), "cluster", "--dir", directory, "--port=0", "--nodes=4", "--block-size=256", "--memory=64MiB",
	}, arguments...))
	waitUntil(t, "the cluster is ready", func() bool {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		return err == nil && json.Unmarshal(content, c) == nil
	})
	// A retry could hide a failed request.
	c.client = openai.NewClient(option.WithBaseURL(c.Gateways[0].URL+"/v1"), option.WithAPIKey(apiKey), option.WithMaxRetries(0))
	return c
}

// startProcess runs arguments until the test ends.
func startProcess(t *testing.T, arguments []string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stderr, command.WaitDelay = t.Output(), 10*time.Second
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	checkError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

type sessionStatus struct {
	State, Owner string
}

func (c *testCluster) getStatus(sessionID string) (status sessionStatus) {
	c.t.Helper()
	checkError(c.t, c.client.Execute(c.t.Context(), http.MethodGet, "sessions/"+sessionID, nil, &status))
	return status
}

// killOwner sends SIGKILL to the node that is generating the session.
func (c *testCluster) killOwner(sessionID string) {
	c.t.Helper()
	status := c.getStatus(sessionID)
	expectEqual(c.t, "state before the kill", status.State, "generating")
	c.killNodes(status.Owner)
}

// killNodes stops all named nodes before it kills them, so that none takes over.
func (c *testCluster) killNodes(names ...string) {
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, node := range c.Nodes {
			if slices.Contains(names, node.Name) {
				checkError(c.t, syscall.Kill(node.PID, signal))
			}
		}
	}
}

// restartGateway kills the gateway and starts it again. It does not wait for readiness.
func (c *testCluster) restartGateway() {
	gateway := c.Gateways[0]
	waitUntil(c.t, "the gateway has exited", func() bool { return syscall.Kill(gateway.PID, syscall.SIGKILL) != nil })
	startProcess(c.t, gateway.Command)
}

// getSessionID returns the session in the ID of a response or a chat completion.
func getSessionID(id string) string { return strings.Split(strings.Replace(id, "-", "_", 1), "_")[1] }

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %#v, expected %#v", name, actual, expected)
	}
}

func expectErrorCode(t *testing.T, err error, code string) {
	t.Helper()
	description := fmt.Sprint(err)
	if statusError, isStatusError := errors.AsType[*openai.Error](err); isStatusError {
		description = statusError.RawJSON() // its Error method omits the body
	}
	if !strings.Contains(description, code) {
		t.Fatalf("error is %s, expected code %s", description, code)
	}
}
