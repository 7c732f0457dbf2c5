// Package demo shows a stream that survives the death of its node.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	nodeCount  = 3
	tokenCount = 160
	// killEventID is the event after which the owner is killed.
	killEventID = 60
	runTimeout  = 2 * time.Minute
)

var request = client.CreateRequest{
	Model:     "fake",
	Prompt:    strings.Repeat("An agent's long context, which takes time to compute again. ", 256),
	MaxTokens: tokenCount,
	Seed:      1,
}

// Run starts a cluster, whose members run this program, in a temporary
// directory, kills the owner of a stream and describes the outcome on output. It
// returns nil only if the response is byte-identical to an uninterrupted one.
// nodeArguments are passed to each node.
func Run(ctx context.Context, output io.Writer, nodeArguments []string) error {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "tandem-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)

	fmt.Fprintf(output, "Starting %d nodes, a gateway and a coordinator, each its own process.\n", nodeCount)
	local, err := cluster.Start(ctx, cluster.Options{Directory: directory, NodeCount: nodeCount, NodeArguments: nodeArguments})
	if err != nil {
		return err
	}
	defer local.Stop()

	actual, err := streamThroughKill(ctx, local, output)
	if err != nil {
		fmt.Fprintln(output)
		return fmt.Errorf("run with the kill: %w", err)
	}
	fmt.Fprintln(output, "\nRepeating the request in a new session, without a failure.")
	expected, err := streamUninterrupted(ctx, local)
	if err != nil {
		return fmt.Errorf("uninterrupted run: %w", err)
	}
	return compareBodies(output, actual, expected)
}

// streamThroughKill returns the response body of a stream whose owner it kills.
func streamThroughKill(ctx context.Context, local *cluster.Cluster, output io.Writer) ([]byte, error) {
	api, recorder, err := newRecordingClient(local.Gateways[0].URL)
	if err != nil {
		return nil, err
	}
	stream, err := api.CreateSession(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	before, err := api.GetStatus(ctx, stream.SessionID())
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(output, "Streaming %d tokens of the model %q from %s.\n\n", tokenCount, request.Model, describeMembers(before))

	text := textWriter{output: output}
	var pause time.Duration
	var lastEventTime time.Time
	for event, err := range stream.Events() {
		if err != nil {
			return nil, err
		}
		if event.ID > killEventID {
			pause = max(pause, time.Since(lastEventTime))
		}
		lastEventTime = time.Now()
		text.writeToken(event.Text)
		if event.ID == killEventID {
			if before, err = killOwner(ctx, local, api, stream.SessionID(), &text); err != nil {
				return nil, err
			}
		}
	}

	after, err := api.GetStatus(ctx, stream.SessionID())
	if err != nil {
		return nil, err
	}
	if after.Owner == before.Owner {
		return nil, fmt.Errorf("the killed %s is still the owner", before.Owner)
	}
	fmt.Fprintf(output, "\n\nThe stream continued on the same connection from %s.\n", describeMembers(after))
	fmt.Fprintf(output, "Pause: %d ms (the longest gap between two tokens; normally 25 ms).\n", pause.Milliseconds())
	return recorder.body.Bytes(), nil
}

// killOwner returns the status that the session had before the kill.
func killOwner(ctx context.Context, local *cluster.Cluster, api *client.Client, sessionID string, text *textWriter) (client.Status, error) {
	status, err := api.GetStatus(ctx, sessionID)
	if err != nil {
		return status, err
	}
	owner, err := local.FindMember(status.Owner)
	if err != nil {
		return status, err
	}
	text.writeNotice(fmt.Sprintf("SIGKILL sent to the owner, %s (pid %d)", owner.Name, owner.PID))
	return status, local.Signal(owner, syscall.SIGKILL)
}

func streamUninterrupted(ctx context.Context, local *cluster.Cluster) ([]byte, error) {
	api, recorder, err := newRecordingClient(local.Gateways[0].URL)
	if err != nil {
		return nil, err
	}
	stream, err := api.CreateSession(ctx, request)
	if err != nil {
		return nil, err
	}
	for _, err := range stream.Events() {
		if err != nil {
			return nil, err
		}
	}
	return recorder.body.Bytes(), nil
}

func describeMembers(status client.Status) string {
	return fmt.Sprintf("%s (buddy %s, epoch %d)", status.Owner, strings.Join(status.Buddies, ", "), status.Epoch)
}
