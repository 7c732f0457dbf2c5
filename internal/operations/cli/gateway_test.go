package cli

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// postRequest fails unless it receives a whole 200 response.
func postRequest(url, body string) error {
	response, err := http.Post(url, "application/json", strings.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %s: %s", response.Status, content)
	}
	return err
}

func TestGatewayRestart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, local := launchCluster(t, directory, "--nodes=4", "--block-size=16")
	gateway := local.Gateways[0]
	createSession := func() error {
		return postRequest(gateway.URL+"/v1/sessions", `{"model":"fake","prompt":"a","max_tokens":1}`)
	}
	startSuccessor := func(predecessorPID int) *cluster.Process {
		successor, err := cluster.StartProcess(gateway.Command, gateway.LogPath)
		requireNoError(t, err)
		t.Cleanup(successor.Kill)
		name := fmt.Sprint("gateway-0-draining-", predecessorPID)
		waitUntil(t, name+" is listed", func() bool { return strings.Contains(runTandem(t, 0, "status", "--dir", directory), name) })
		return successor
	}
	// startLongStream returns a function that kills the stream's owner, cancels the turn
	// and expects the done event on the original connection.
	startLongStream := func() func() {
		stream, owner := startStream(t, local, http.DefaultClient, 100_000)
		return func() {
			requireNoError(t, local.Signal(owner, syscall.SIGKILL))
			requireNoError(t, postRequest(gateway.URL+"/v1/sessions/"+stream.SessionID()+"/cancel", ""))
			for _, err := range stream.Events() {
				requireNoError(t, err)
			}
		}
	}

	for flag, expected := range map[string]string{"--name=unrelated": "the same --name", "--etcd-endpoints=" + gateway.Address: "other --etcd-endpoints"} {
		requireContains(t, runTandem(t, 1, slices.Concat(gateway.Command[1:], []string{flag})...), "address already in use", expected)
	}

	// The successor starts first, and no request fails.
	finishStream := startLongStream()
	load, stopLoad := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for range 2 {
		clients.Go(func() {
			for load.Err() == nil && !t.Failed() {
				if err := createSession(); err != nil {
					t.Errorf("a request during the restart failed: %v", err)
				}
			}
		})
	}
	successor := startSuccessor(gateway.PID)
	stopLoad()
	clients.Wait()
	finishStream()
	waitUntil(t, "the first gateway has exited", func() bool { return !local.IsRunning(gateway) })

	// SIGTERM comes first.
	finishStream = startLongStream()
	requireNoError(t, successor.Signal(syscall.SIGTERM))
	startSuccessor(successor.GetPID())
	requireNoError(t, createSession())
	finishStream()
	waitUntil(t, "the second gateway has exited", func() bool { return successor.GetExitState() != nil })
	if state := successor.GetExitState(); !state.Success() {
		t.Errorf("the second gateway ended with %v", state)
	}
}

func TestKeygen(t *testing.T) {
	line := runTandem(t, 0, "keygen", "acme", "streams=2")
	keys, err := tenant.ParseKeys([]byte(line))
	requireNoError(t, err)
	if owner, _ := keys.FindTenant(strings.Fields(line)[0]); owner.Name != "acme" || owner.Quota.Streams != 2 {
		t.Errorf("the generated key belongs to %+v", owner)
	}
	requireContains(t, runTandem(t, 1, "keygen", "acme/eu"), "tenant name")
}
