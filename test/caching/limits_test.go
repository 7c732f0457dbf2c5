package caching_test

import (
	"sync"
	"syscall"
	"testing"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// Each turn ends with 21 MB on its owner and its buddy, so together they need 252 MB of 192 MiB.
// The client repeats a refused create until another turn has ended.
func TestTurnsThatOutgrowTheMemoryAllFinish(t *testing.T) {
	if testing.Short() {
		t.Skip("generates 240,000 tokens")
	}
	const turnCount, tokenCount, largeBlockSize = 6, 40_000, 8192
	c := startClusterWith(t, cluster.Options{
		Directory: t.TempDir(), NodeCount: 3, NodeMemoryBytes: 64 << 20, NodeArguments: []string{"--block-size=8192", "--token-rate=0"},
	})
	sessions, err := client.New(client.Config{Gateways: []string{c.Gateways[0].URL}})
	c.checkError(err)
	var group sync.WaitGroup
	defer group.Wait()
	for index := range turnCount {
		prompt, verifier := generateText(index, 100), fake.NewVerifier(fake.RandomModel, 0, largeBlockSize)
		verifier.AppendInput(prompt)
		stream, err := sessions.CreateSession(t.Context(), client.CreateRequest{Model: fake.RandomModel, Prompt: prompt, MaxTokens: tokenCount})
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
	group.Wait()
	if rebuiltCount := c.sumNodeMetric("blocks_rebuilt_total"); rebuiltCount != 0 {
		t.Errorf("%v blocks were recomputed, expected no admitted turn to lose any", rebuiltCount)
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
