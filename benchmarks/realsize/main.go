// Command realsize measures the nodes' part of a first token and of a failover, with a context of 128 KiB
// a token. It starts a local cluster of three nodes whose engines play a GPU. It needs Linux, and memory for
// six times the context. Further arguments are passed to the nodes.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/node/host"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

const (
	nodeCount = 3
	// resumedTokenCount tokens follow the kill.
	resumedTokenCount = 100
	timeout           = 5 * time.Minute
)

var (
	executable  = flag.String("binary", "bin/tandem", "the tandem program")
	tokenCount  = flag.Int("tokens", 100_000, "tokens in the prompt")
	prefillRate = flag.Float64("prefill-rate", 20_000, "tokens a second that an engine prefills")
	usesTLS     = flag.Bool("tls", true, "use mutual TLS between members")
	pinsMemory  = flag.Bool("pin", true, "make all block memory resident in huge pages; otherwise only the copies take memory")
	isEngine    = flag.Bool("engine", false, "run as a node's engine process")
)

func main() {
	flag.Parse()
	run := runBenchmark
	if *isEngine {
		run = func() error { return runEngine(*prefillRate, *pinsMemory) }
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	self, selfError := os.Executable()
	program, programError := filepath.Abs(*executable)
	directory, directoryError := os.MkdirTemp("", "tandem-realsize-")
	defer os.RemoveAll(directory)
	if err := errors.Join(selfError, programError, directoryError); err != nil {
		return err
	}
	contextBytes := int64(*tokenCount) * blockSize / tokensPerBlock
	local, err := cluster.Start(ctx, cluster.Options{
		Executable: program, Directory: directory, NodeCount: nodeCount, TLS: *usesTLS, NodeMemoryBytes: contextBytes*7/4 + 1<<30,
		NodeArguments: append([]string{fmt.Sprintf("--engine-command=%q -engine -prefill-rate=%v -pin=%t", self, *prefillRate, *pinsMemory), "--link-gbps=400"}, flag.Args()...),
	})
	if err != nil {
		return err
	}
	defer local.Stop()
	return measureTurn(ctx, local, float64(contextBytes)/1e9)
}

func measureTurn(ctx context.Context, local *cluster.Cluster, gigabytes float64) error {
	api, err := client.New(client.Config{Gateways: []string{local.Gateways[0].URL}})
	if err != nil {
		return err
	}
	start, startCPU := time.Now(), sumCPUSeconds(local.Nodes)
	stream, err := api.CreateSession(ctx, client.CreateRequest{Model: model, Prompt: strings.Repeat("word", *tokenCount), MaxTokens: 4000})
	if err != nil {
		return err
	}
	defer stream.Close()
	if _, err := stream.Next(); err != nil {
		return err
	}
	firstToken := time.Since(start)
	blockCount, err := countReceivedBlocks(ctx, local)
	if err != nil {
		return err
	}
	copiedGigabytes, cpuSeconds := float64(blockCount)*blockSize/1e9, sumCPUSeconds(local.Nodes)-startCPU
	fmt.Printf("first token %.2f s, prefill %.2f s; %.1f GB exported, %.1f GB copied, %.2f CPU s a GB copied\n",
		firstToken.Seconds(), float64(*tokenCount) / *prefillRate, gigabytes, copiedGigabytes, cpuSeconds/copiedGigabytes)

	normalGap, err := measureLongestGap(stream, 400)
	if err != nil {
		return err
	}
	status, err := api.GetStatus(ctx, stream.SessionID())
	if err != nil {
		return err
	}
	owner, err := local.FindMember(status.Owner)
	if err == nil {
		err = local.Signal(owner, syscall.SIGKILL)
	}
	if err != nil {
		return err
	}
	pause, err := measureLongestGap(stream, resumedTokenCount)
	fmt.Printf("longest gap %d ms before SIGKILL, and %d ms after\n", normalGap.Milliseconds(), pause.Milliseconds())
	return err
}

func measureLongestGap(stream *client.Stream, count int) (longest time.Duration, err error) {
	for ; count > 0 && err == nil; count-- {
		start := time.Now()
		var event client.Event
		if event, err = stream.Next(); event.Done != nil {
			err = fmt.Errorf("the turn ended early: %+v", *event.Done)
		}
		longest = max(longest, time.Since(start))
	}
	return longest, err
}

// sumCPUSeconds omits the engine processes.
func sumCPUSeconds(nodes []*cluster.Member) (seconds float64) {
	for _, node := range nodes {
		process, _ := procfs.NewProc(node.PID) // Stat fails too.
		if stat, err := process.Stat(); err == nil {
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

func countReceivedBlocks(ctx context.Context, local *cluster.Cluster) (count int, err error) {
	identity, err := certs.LoadIdentity(local.TLSDirectory, slog.Default())
	if err != nil {
		return 0, err
	}
	for _, node := range local.Nodes {
		var description struct{ Stats host.Stats }
		err = errors.Join(err, admin.NewClient(identity).GetJSON(ctx, node.AdminURL+"/v1/node", &description))
		count += int(description.Stats.BlocksReceived)
	}
	return count, err
}
