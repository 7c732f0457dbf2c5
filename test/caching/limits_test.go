package caching_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// Each turn ends with 21 MB on its owner and its buddy, so together they need 252 MB of 192 MiB.
// They have no max_tokens, so all are admitted. The client resumes those that get session_unavailable.
func TestTurnsThatOutgrowTheMemoryAllFinish(t *testing.T) {
	if testing.Short() {
		t.Skip("generates 240,000 tokens")
	}
	const turnCount, tokenCount, largeBlockSize = 6, 40_000, 8192
	const promptTokens, seed = 100, 1
	c := startClusterWith(t, cluster.Options{
		Directory: t.TempDir(), NodeCount: 3, NodeMemoryBytes: 64 << 20, ConfigureMember: useOptionalLimitEngine,
		NodeArguments: []string{"--block-size=8192", "--token-rate=0", fmt.Sprint("--max-context-tokens=", promptTokens+tokenCount)},
	})
	sessions, err := client.New(client.Config{Gateways: []string{c.Gateways[0].URL}})
	c.checkError(err)
	var group sync.WaitGroup
	defer group.Wait()
	for index := range turnCount {
		prompt, verifier := generateText(index, promptTokens), fake.NewVerifier(fake.RandomModel, seed, largeBlockSize)
		verifier.AppendInput(prompt)
		stream, err := sessions.CreateSession(t.Context(), client.CreateRequest{Model: fake.RandomModel, Prompt: prompt, Seed: seed})
		c.checkError(err)
		group.Go(func() {
			for event, err := range stream.Events() {
				if err == nil && event.Done == nil {
					err = verifier.CheckToken(event.Token, event.Text)
				}
				if err != nil {
					t.Errorf("turn %d: %v", index, err)
					return
				}
			}
			if stream.LastEventID() != tokenCount+1 {
				t.Errorf("turn %d ended with event %d, expected %d", index, stream.LastEventID(), tokenCount+1)
			}
		})
	}
	if runningCount := c.sumNodeMetric("sessions_generating"); runningCount != turnCount {
		t.Errorf("%v turns run together, expected %d", runningCount, turnCount)
	}
}

// Finished conversations fill the memory several times, as they do in any long-running cluster.
func TestLatestContextsSurviveRestartsWithFullMemory(t *testing.T) {
	const finishedCount, activeCount = 40, 4
	c := startClusterWith(t, cluster.Options{
		Directory: t.TempDir(), NodeCount: 4, NodeMemoryBytes: 16 << 20, NodeArguments: []string{"--block-size=8192", "--token-rate=0", "--prefill-rate=200000"},
	})
	var conversations []*conversation
	for index := range finishedCount + activeCount {
		conversations = append(conversations, &conversation{send: sendChat})
		c.addTurn(conversations[index], generateText(index, 3000))
	}
	for _, node := range c.Nodes {
		c.stopMembers(syscall.SIGTERM, node)
		c.restartMembers(node)
	}
	for _, v := range conversations[finishedCount:] {
		c.continueConversation(v, "after a rolling restart")
	}
}
