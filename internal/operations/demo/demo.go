// Package demo shows a stream that survives the death of its node.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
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
	maxSeed     = 5
)

var errEarlyEnd = fmt.Errorf("the model ended its answer within %d tokens, before the kill", killEventID)

// Run starts a cluster, whose members run this program, in a temporary
// directory, kills the owner of a stream and describes the outcome on output. It
// fails if an exact engine's response differs from an uninterrupted one.
// nodeArguments are passed to each node.
func Run(ctx context.Context, output io.Writer, nodeArguments []string) error {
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

	status, err := cluster.FetchEngineStatus(ctx, local.Nodes[0])
	if err != nil {
		return err
	}
	request := newRequest(status.Models)
	actual, err := streamThroughKill(ctx, local, request, output)
	for errors.Is(err, errEarlyEnd) && request.Seed < maxSeed {
		fmt.Fprintf(output, "\n\nTrying another seed: %v.\n", err)
		request.Seed++
		actual, err = streamThroughKill(ctx, local, request, output)
	}
	if err != nil {
		fmt.Fprintln(output)
		return fmt.Errorf("run with the kill: %w", err)
	}
	fmt.Fprintln(output, "\nRepeating the request in a new session, without a failure.")
	expected, err := streamUninterrupted(ctx, local, request)
	if err != nil {
		return fmt.Errorf("uninterrupted run: %w", err)
	}
	if !status.IsExact && !bytes.Equal(actual, expected) {
		fmt.Fprintln(output, "The responses differ, because this engine is inexact: a restore changes its rounding.")
		return nil
	}
	return compareBodies(output, actual, expected)
}

// streamThroughKill returns the response body of a stream whose owner it kills.
func streamThroughKill(ctx context.Context, local *cluster.Cluster, request client.CreateRequest, output io.Writer) ([]byte, error) {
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

	text := textWriter{output: output, escapesLineBreaks: request.Model == "fake"}
	// gaps[i] precedes the event with ID i+1.
	var gaps []time.Duration
	lastEventTime := time.Now()
	for event, err := range stream.Events() {
		if err != nil {
			return nil, err
		}
		gaps = append(gaps, time.Since(lastEventTime))
		lastEventTime = time.Now()
		text.writeToken(event.Text)
		if event.ID == killEventID && event.Done == nil {
			if before, err = killOwner(ctx, local, api, stream.SessionID(), &text); err != nil {
				return nil, err
			}
		}
	}

	if len(gaps) <= killEventID {
		return nil, errEarlyEnd
	}
	after, err := api.GetStatus(ctx, stream.SessionID())
	if err != nil {
		return nil, err
	}
	if after.Owner == before.Owner {
		return nil, fmt.Errorf("the killed %s is still the owner", before.Owner)
	}
	fmt.Fprintf(output, "\n\nThe stream continued on the same connection from %s.\n", describeMembers(after))
	pause := slices.Max(gaps[killEventID:])
	medianGap := slices.Sorted(slices.Values(gaps))[len(gaps)/2].Round(time.Millisecond)
	fmt.Fprintf(output, "Pause: %d ms (the longest gap between two tokens; normally %d ms).\n", pause.Milliseconds(), medianGap.Milliseconds())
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

func streamUninterrupted(ctx context.Context, local *cluster.Cluster, request client.CreateRequest) ([]byte, error) {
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
