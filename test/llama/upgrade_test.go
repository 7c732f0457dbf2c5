package llama

import (
	"flag"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

var releasePath = flag.String("release", "", "absolute path of the last release's tandem executable, which has its tandem-llama beside it")

func TestWeightsAreReplacedNodeByNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, repeatModel(t, llamatest.RandomModel, 4), "--llama-threads=1")
	newPath := linkModel(t, llamatest.OtherRandomModel, llamatest.RandomModel)
	checkNodeReplacement(t, c, newPath, func(node *cluster.Member) { node.SetFlag("model", newPath) })
}

func TestRollFromLastReleaseAndBack(t *testing.T) {
	if *releasePath == "" {
		t.Skip("needs -release")
	}
	t.Parallel()
	modelPaths := repeatModel(t, llamatest.RandomModel, 4)
	c := startClusterWithExecutable(t, *releasePath, modelPaths, "--llama-threads=1")
	for _, executable := range []string{installPacedExecutable(t), *releasePath} {
		checkNodeReplacement(t, c, modelPaths[0], func(node *cluster.Member) { node.Command[0] = executable })
	}
}

// checkNodeReplacement restarts each node after changeNode, amid idle sessions and running
// turns. Afterwards all sessions must continue with the weights in newPath.
func checkNodeReplacement(t *testing.T, c *testCluster, newPath string, changeNode func(*cluster.Member)) {
	const sessionCount, tokenCount = 6, 300
	startSessions := func(onEvent func(*answer)) (*errgroup.Group, []*answer) {
		clients := new(errgroup.Group)
		answers := make([]*answer, sessionCount)
		for index := range answers {
			clients.Go(func() (err error) {
				answers[index], err = readAnswer(t.Context(), c.url+"/v1/sessions", newLongRequest(llamatest.RandomModel, index+1, tokenCount), onEvent)
				return err
			})
		}
		return clients, answers
	}
	clients, idle := startSessions(nil)
	mustSucceed(t, clients.Wait())

	var eventCount atomic.Int64
	clients, running := startSessions(func(*answer) { eventCount.Add(1) })
	waitUntil(t, "the streams run", func() bool { return eventCount.Load() > 10*sessionCount })
	for _, node := range c.Nodes {
		changeNode(node)
		c.drainAndRestartNode(node)
		t.Logf("replaced %s after %d events", node.Name, eventCount.Load())
	}
	mustSucceed(t, clients.Wait())

	for index := range sessionCount {
		if !slices.Equal(running[index].record, idle[index].record) {
			t.Errorf("a running turn did not finish on the old engine: %q, expected %q", running[index].text, idle[index].text)
		}
		for _, first := range []*answer{idle[index], running[index]} {
			body := object{"after": first.lastEventID, "input": nextInput, "max_tokens": 10, "temperature": 0}
			second, err := readAnswer(t.Context(), c.url+"/v1/sessions/"+first.sessionID+"/turns", body, nil)
			mustSucceed(t, err)
			checkGreedyTurn(t, newPath, first.tokens, second.tokens)
		}
	}
}

// checkGreedyTurn computes the second turn of a session without a cluster.
func checkGreedyTurn(t *testing.T, modelPath string, firstOutput, secondOutput []uint32) {
	library, err := llamacpp.Load(llamatest.GetInstalledPath(t, "lib"), true)
	mustSucceed(t, err)
	model, err := library.LoadModel(modelPath)
	mustSucceed(t, err)
	defer model.Close()
	context, err := model.NewContext(llamacpp.ContextOptions{SlotCount: 1, SlotTokens: 512, ThreadCount: 1})
	mustSucceed(t, err)
	defer context.Close()
	tokenize := model.ReadVocabulary().Tokenize
	chunk := llamacpp.Chunk{Tokens: slices.Concat(tokenize(longPrompt), firstOutput, tokenize(nextInput)), NeedsLogits: true}
	for index, token := range secondOutput {
		logits, err := context.Decode([]llamacpp.Chunk{chunk})
		mustSucceed(t, err)
		if expected := slices.Index(logits[0], slices.Max(logits[0])); int(token) != expected {
			t.Fatalf("token %d of the next turn is %d, but the new weights give %d", index, token, expected)
		}
		chunk.Position += len(chunk.Tokens)
		chunk.Tokens = []uint32{token}
	}
}
