package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/member/usage"
)

// stalledLog accepts lines once its channel is closed.
type stalledLog <-chan struct{}

func (s stalledLog) Write(line []byte) (int, error) {
	<-s
	return len(line), nil
}

func TestFullUsageQueueRefusesTurnsUntilLogRecovers(t *testing.T) {
	endpoints := coordinatortest.Start(t)
	openCells := func() *directory.CellSet {
		cells, err := directory.OpenCellSet(directory.Config{Endpoints: endpoints})
		requireNoError(t, err)
		t.Cleanup(cells.Close)
		return cells
	}
	stall, endStall := context.WithCancel(t.Context())
	defer endStall()
	recorder := usage.NewRecorder(slog.New(slog.NewJSONHandler(stalledLog(stall.Done()), nil)), nil)
	for range usage.MaxUnwrittenCount {
		recorder.AddRecord(usage.Record{})
	}
	for _, name := range []string{"node-0", "node-1"} {
		startNode(t, openCells().GetFirstClient(), name, func(n *Node) { n.events.usage = recorder })
	}
	sessionClient := startGateway(t, openCells(), func(config *client.Config) { config.RetryTimeout = -1 })
	createSession := func() error {
		stream, err := sessionClient.CreateSession(t.Context(), client.CreateRequest{Model: "fake", Prompt: "a", MaxTokens: 1})
		if err == nil {
			stream.Close()
		}
		return err
	}
	waitUntil(t, "a create is refused for usage_log", func() bool {
		refusal, isRefusal := errors.AsType[*client.Error](createSession())
		return isRefusal && strings.Contains(refusal.Message, "usage_log")
	})
	endStall()
	waitUntil(t, "a create succeeds", func() bool { return createSession() == nil })
}
