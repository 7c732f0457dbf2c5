package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

const (
	testBlockSize = 1024
	testAPIKey    = "test-key-0123456789abcdef0123456789"
)

var discardLogger = slog.New(slog.DiscardHandler)

// stallingEngine emits no event once isStalled is set.
type stallingEngine struct {
	engine.Engine
	isStalled atomic.Bool
}

func (e *stallingEngine) Run(ctx context.Context, emit func([]engine.Event)) error {
	return e.Engine.Run(ctx, func(events []engine.Event) {
		if e.isStalled.Load() {
			<-ctx.Done()
			return
		}
		emit(events)
	})
}

type testNode struct {
	*Node
	engine   *stallingEngine
	registry *prometheus.Registry
	cancel   func()
	exited   <-chan struct{}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var waitUntil = polling.NewWaiter(time.Minute)

// startRunner calls run on a goroutine that the end of the test waits for.
func startRunner(t *testing.T, run func(context.Context) error) (cancel func(), exited <-chan struct{}) {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { <-done })
	return cancel, done
}

func openListener(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

func startNode(t *testing.T, directoryClient *directory.Client, name string, options ...func(*Node)) *testNode {
	t.Helper()
	backend, err := fake.New(fake.Config{BlockSize: testBlockSize})
	requireNoError(t, err)
	n, listener := &testNode{engine: &stallingEngine{Engine: backend}, registry: prometheus.NewPedanticRegistry()}, openListener(t)
	config := nodeconfig.NewDefaultConfig()
	config.Self, config.MemoryBytes = wire.Member{Name: name, Rack: name, Address: listener.Addr().String()}, 64<<20
	n.Node, err = New(Config{
		Session: config, Engine: n.engine, Directory: directoryClient, Listener: listener,
		DrainTimeout: time.Minute, Logger: discardLogger, Registerer: n.registry,
	})
	requireNoError(t, err)
	for _, configure := range options {
		configure(n.Node)
	}
	n.cancel, n.exited = startRunner(t, n.Run)
	return n
}

func startGateway(t *testing.T, cells *directory.CellSet, options ...func(*client.Config)) *client.Client {
	t.Helper()
	listener, httpListener, keysPath := openListener(t), openListener(t), filepath.Join(t.TempDir(), "keys")
	requireNoError(t, os.WriteFile(keysPath, []byte(testAPIKey+" acme\n"), 0o600))
	g, err := gateway.New(gateway.Config{
		Self:  wire.Member{ID: 1, Name: "gateway", Address: listener.Addr().String()},
		Cells: cells, Listener: listener, HTTPListener: httpListener, APIKeysPath: keysPath, Logger: discardLogger,
	})
	requireNoError(t, err)
	startRunner(t, g.Run)
	waitUntil(t, "the gateway is ready", g.IsReady)
	config := client.Config{Gateways: []string{"http://" + httpListener.Addr().String()}, APIKey: testAPIKey}
	for _, configure := range options {
		configure(&config)
	}
	sessionClient, err := client.New(config)
	requireNoError(t, err)
	return sessionClient
}

// waitForIdleUsage returns the context bytes that node id publishes for a tenant without streams.
func waitForIdleUsage(t *testing.T, directoryClient *directory.Client, id wire.MemberID) int64 {
	t.Helper()
	var published atomic.Int64
	var watcher sync.WaitGroup
	t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		directoryClient.WatchUsage(t.Context(), func(usage map[wire.MemberID][]byte) {
			var contextBytes int64
			_, err := fmt.Sscanf(string(usage[id]), `{"acme":{"streams":0,"context_bytes":%d,"next_expiry":%d}}`, &contextBytes, new(int64))
			if err == nil {
				published.Store(contextBytes)
			}
		})
	})
	waitUntil(t, "the usage is published", func() bool { return published.Load() > 0 })
	return published.Load()
}

func TestStreamSurvivesLossOfOwner(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, removeOwner := range map[string]func(*testNode){
		"stop":         func(n *testNode) { n.cancel(); <-n.exited },
		"drain":        func(n *testNode) { n.Drain(); <-n.exited },
		"stuck engine": func(n *testNode) { n.engine.isStalled.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			cells, err := directory.OpenCellSet(directory.Config{Endpoints: coordinatortest.Start(t)})
			requireNoError(t, err)
			t.Cleanup(cells.Close)
			directoryClient := cells.GetFirstClient()
			nodes := map[string]*testNode{}
			for _, name := range []string{"node-0", "node-1", "node-2"} {
				nodes[name] = startNode(t, directoryClient, name)
			}
			for name, n := range nodes {
				waitUntil(t, name+" is ready", n.IsReady)
			}
			sessionClient := startGateway(t, cells)
			getOwner := func() *testNode {
				status, err := sessionClient.GetStatus(t.Context(), "session")
				requireNoError(t, err)
				return nodes[status.Owner]
			}

			request := client.CreateRequest{ID: "session", Model: fake.RandomModel, Prompt: strings.Repeat("four", 1536), MaxTokens: 64}
			verifier := fake.NewVerifier(request.Model, 0, testBlockSize)
			verifier.AppendInput(request.Prompt)
			stream, err := sessionClient.CreateSession(t.Context(), request)
			requireNoError(t, err)
			for event, err := range stream.Events() {
				requireNoError(t, err)
				if event.Done == nil {
					requireNoError(t, verifier.CheckToken(event.Token, event.Text))
				}
				if event.ID == 3 {
					removeOwner(getOwner())
				}
			}

			successor := getOwner()
			// Each of 1,600 tokens counts 24 bytes of log, and the session 1,536. The rest of the
			// request's entry has random fields of variable size.
			signature, err := cbor.Marshal(prefix.ComputeSignature(&wire.Request{Input: []byte(request.Prompt)}))
			if err != nil {
				t.Fatal(err)
			}
			minBytes := int64(1600*(testBlockSize/fake.TokensPerBlock+24) + 1536 + len(request.Prompt) + len(signature))
			if contextBytes := waitForIdleUsage(t, directoryClient, successor.GetConfig().Self.ID); contextBytes < minBytes || contextBytes > minBytes+128 {
				t.Errorf("context_bytes is %d, expected from %d to %d", contextBytes, minBytes, minBytes+128)
			}
			if stats := successor.GetStats(); stats.TokensGenerated == 0 || stats.BlocksRebuilt != 0 {
				t.Errorf("successor generated %d tokens and rebuilt %d blocks", stats.TokensGenerated, stats.BlocksRebuilt)
			}
			if problems, err := testutil.GatherAndLint(successor.registry); err != nil || len(problems) > 0 {
				t.Errorf("metrics have problems %v and error %v", problems, err)
			}
			requireNoError(t, sessionClient.DeleteSession(t.Context(), "session"))
			waitUntil(t, "the successor has released its blocks", func() bool { return successor.store.CountReferenced() == 0 })
		})
	}
}

func TestEventsAreCountedWhileLogIsBlocked(t *testing.T) {
	const eventCount = logQueueLength + 10
	recorder := newEventRecorder(slog.New(slog.NewTextHandler(t.Output(), nil)), prometheus.NewRegistry())
	var expectedEpochs, epochs []uint64
	for epoch := range uint64(eventCount) {
		recorder.recordEvent(telemetry.Event{Kind: telemetry.EventReconfigured, Cause: telemetry.CauseOwnerCrashed, Epoch: epoch})
		expectedEpochs = append(expectedEpochs, epoch)
	}
	failovers := testutil.ToFloat64(recorder.metrics.failovers.WithLabelValues("owner_crashed"))
	if dropped := testutil.ToFloat64(recorder.metrics.droppedLogLines); failovers != eventCount || dropped != 10 {
		t.Errorf("counted %v failovers and %v dropped lines, expected %d and 10", failovers, dropped, eventCount)
	}
	for _, event := range recorder.listRecent() {
		epochs = append(epochs, event.Epoch)
	}
	if !slices.Equal(epochs, expectedEpochs[eventCount-recentEventCount:]) {
		t.Errorf("recent events have epochs %v, expected the last %d in order", epochs, recentEventCount)
	}
}

func TestEventLogNamesSessionAndLimitsRefusals(t *testing.T) {
	var output strings.Builder
	recorder := newEventRecorder(slog.New(slog.NewTextHandler(&output, nil)), prometheus.NewRegistry())
	recorder.recordEvent(telemetry.Event{Kind: telemetry.EventFailed, Cause: "restore_failed", Key: "acme/run-7", Epoch: 2})
	for range 1000 {
		recorder.recordEvent(telemetry.Event{Kind: telemetry.EventRefused, Cause: "memory"})
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	recorder.writeLogs(ctx)
	const expected = `level=ERROR msg="session failed" session=run-7 tenant=acme epoch=2 cause=restore_failed` + "\n"
	if log := output.String(); !strings.Contains(log, expected) || strings.Count(log, "\n") > 20 {
		t.Errorf("log has over 20 lines or lacks %q:\n%s", expected, log)
	}
}
