package llama

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/client"
	"github.com/caldera-inference/tandem/internal/llama/llamatest"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

var threadCount = flag.Int("threads", 4, "threads of each engine in the benchmarks")

// startServer returns the URL of a new llama-server for the trained model.
func startServer(b *testing.B, arguments ...string) string {
	var ports cluster.PortSet
	b.Cleanup(ports.ReleaseAll)
	address := ports.ReserveAddress()
	host, port, err := net.SplitHostPort(address)
	mustSucceed(b, err)
	process, err := cluster.StartProcess(append([]string{
		// No flag unloads BLAS. Without the rotation of a quantized cache, only prefill uses it.
		"/usr/bin/env", "LLAMA_ATTN_ROT_DISABLE=1",
		llamatest.GetInstalledPath(b, "bin/llama-server"), "--model", llamatest.GetModelPath(b, llamatest.TrainedModel),
		"--host", host, "--port", port, "--threads", fmt.Sprint(*threadCount),
	}, arguments...), filepath.Join(b.ArtifactDir(), "server-"+port+".log"))
	mustSucceed(b, err)
	b.Cleanup(process.Kill)
	waitUntil(b, "llama-server is ready", func() bool {
		response, err := http.Get("http://" + address + "/health")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return "http://" + address
}

func startBenchmarkCluster(b *testing.B, arguments ...string) *testCluster {
	return startCluster(b, repeatModel(b, llamatest.TrainedModel, 3), append(arguments, fmt.Sprint("--llama-threads=", *threadCount))...)
}

func getMedian[T time.Duration | float64](values []T) T {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// BenchmarkCrash kills the owner of a context of 8,000 tokens once in each iteration.
// It compares the pause with a stock llama-server's time to its first token.
func BenchmarkCrash(b *testing.B) {
	const killIndex = 12
	c := startBenchmarkCluster(b)
	request := newLongRequest(llamatest.TrainedModel, 1, 2*killIndex)
	request["prompt"] = generatePrompt(rand.New(rand.NewPCG(1, 1)), 728)
	expected, err := readAnswer(b.Context(), c.url+"/v1/sessions", request, nil)
	mustSucceed(b, err)
	var done client.Done
	mustSucceed(b, json.Unmarshal([]byte(expected.record[len(expected.record)-1]), &done))

	var steps, pauses []time.Duration
	for b.Loop() {
		c.waitForProtection()
		var owner *cluster.Member
		actual, err := readAnswer(b.Context(), c.url+"/v1/sessions", request, func(partial *answer) {
			if len(partial.record) == killIndex {
				owner = c.getOwner(partial.sessionID)
				// The part of a step before the crash is lost, and counts as pause.
				time.AfterFunc(rand.N(getMedian(partial.listGaps())), func() { _ = c.Signal(owner, syscall.SIGKILL) })
			}
		})
		mustSucceed(b, err)
		if !slices.Equal(actual.record, expected.record) || c.IsRunning(owner) {
			b.Fatalf("the text is %q, expected %q and a dead owner", actual.text, expected.text)
		}
		steps = append(steps, getMedian(actual.listGaps()))
		pauses = append(pauses, slices.Max(actual.listGaps()[killIndex-1:]))
		c.restartNode(owner)
	}
	c.Stop()

	serverURL := startServer(b)
	start := time.Now()
	result, err := readAnswer(b.Context(), serverURL+"/completion", object{"prompt": request["prompt"], "n_predict": 1}, nil)
	mustSucceed(b, err)
	resendTime := result.arrivalTimes[0].Sub(start)
	b.Logf("%d input tokens; steps %v; pauses %v", done.InputTokens, steps, pauses)
	b.ReportMetric(1000*getMedian(steps).Seconds(), "step-ms")
	b.ReportMetric(1000*getMedian(pauses).Seconds(), "median-pause-ms")
	b.ReportMetric(1000*slices.Max(pauses).Seconds(), "max-pause-ms")
	b.ReportMetric(1000*resendTime.Seconds(), "resend-ms")
}

// measureRates returns the output tokens a second of concurrent requests: first with
// their prefill, and then with cached prompts, from the first token on.
func measureRates(b *testing.B, baseURL string, streamCount, round int) (totalRate, decodeRate float64) {
	runRequests := func() (tokenCount int, firstTokenTime time.Time) {
		var clients errgroup.Group
		answers := make([]*answer, streamCount)
		for index := range answers {
			// The model continues this list without end.
			prompt := strings.TrimSuffix(generatePrompt(rand.New(rand.NewPCG(uint64(round), uint64(100*streamCount+index))), 23), promptEnding) + "Day"
			body := object{
				"model": llamatest.TrainedModel, "prompt": prompt, "max_tokens": 96, "stream_options": object{"include_usage": true},
				"seed": 1, "temperature": 0.5, "top_k": 40, "top_p": 0.8, "min_p": 0.05,
			}
			clients.Go(func() (err error) {
				answers[index], err = readAnswer(b.Context(), baseURL+"/v1/completions", body, nil)
				return err
			})
		}
		mustSucceed(b, clients.Wait())
		var firstTimes []time.Time
		for _, result := range answers {
			tokenCount += result.usage.CompletionTokens
			firstTimes = append(firstTimes, result.arrivalTimes[0])
		}
		return tokenCount, slices.MinFunc(firstTimes, time.Time.Compare)
	}
	start := time.Now()
	tokenCount, _ := runRequests()
	totalRate = float64(tokenCount) / time.Since(start).Seconds()
	tokenCount, firstTokenTime := runRequests()
	return totalRate, float64(tokenCount-1) / time.Since(firstTokenTime).Seconds()
}

// BenchmarkThroughput alternates between Tandem, llama-server with the same settings,
// and llama-server with its defaults.
func BenchmarkThroughput(b *testing.B) {
	names := []string{"tandem", "same", "default"}
	urls := []string{
		startBenchmarkCluster(b, "--llama-context=1024").url,
		startServer(b, "--parallel", "8", "--ctx-size", "8192", "--flash-attn", "on", "-ctk", "q8_0", "-ctv", "q8_0", "--no-kv-unified", "--no-repack"),
		startServer(b, "--parallel", "8"),
	}
	for _, streamCount := range []int{1, 8} {
		b.Run(fmt.Sprint("streams=", streamCount), func(b *testing.B) {
			rates := map[string][]float64{}
			for round := 0; b.Loop(); round++ {
				for index, name := range names {
					totalRate, decodeRate := measureRates(b, urls[index], streamCount, round)
					rates[name+"-total"] = append(rates[name+"-total"], totalRate)
					rates[name+"-decode"] = append(rates[name+"-decode"], decodeRate)
				}
			}
			for name, values := range rates {
				b.Logf("%s: %.1f", name, values)
				b.ReportMetric(getMedian(values), name+"-tokens/s")
			}
		})
	}
}
