// Command stored fills a local cluster with stored responses, and prints the members' memory and etcd's size at each
// count, once the sessions have left their nodes.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

var (
	binaryPath   = flag.String("binary", "bin/tandem", "path of the tandem binary")
	counts       = flag.String("counts", "10000,100000,1000000", "numbers of sessions at which to measure")
	cellCount    = flag.Int("cells", 4, "number of cells, each with three nodes")
	gatewayCount = flag.Int("gateways", 4, "number of gateways")
	clientCount  = flag.Int("clients", 512, "concurrent requests")
	hasStore     = flag.Bool("store", true, "without a store, the sessions stay on their nodes")

	retryCount atomic.Int64
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}, Timeout: time.Minute}
)

// One in sampleDivisor responses is read again after each count.
const sampleDivisor = 1000

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "tandem-stored-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	options := cluster.Options{Directory: directory, CellCount: *cellCount, NodeCount: 3 * *cellCount, RackCount: 3, GatewayCount: *gatewayCount}
	if options.Executable, err = filepath.Abs(*binaryPath); err != nil {
		return err
	}
	if *hasStore {
		options.GatewayArguments = []string{"--store=" + filepath.Join(directory, "store"), "--resident-timeout=1s"}
	}
	options.NodeArguments = append([]string{"--token-rate=0", "--block-size=256", "--instant-prompts", "--max-streams=1024"}, options.GatewayArguments...)
	local, err := cluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer local.Stop()
	fmt.Println("sessions  a second  records  etcd MB  heap MB: node gateway  RSS MB: node gateway coordinator  read ms  503s")
	var samples []string
	for text := range strings.SplitSeq(*counts, ",") {
		count, err := strconv.Atoi(text)
		if err != nil {
			return err
		}
		start, previousCount := time.Now(), len(samples)*sampleDivisor
		samples = append(samples, make([]string, (count-previousCount)/sampleDivisor)...)
		if err := createResponses(local, samples, previousCount); err != nil {
			return err
		}
		rate := float64(count-previousCount) / time.Since(start).Seconds()
		if err := printSizes(ctx, local, samples, rate); err != nil {
			return err
		}
	}
	return nil
}

// sendRequest repeats a request that gets a 503.
func sendRequest(local *cluster.Cluster, method, path, body string) ([]byte, error) {
	for {
		request, _ := http.NewRequest(method, local.Gateways[rand.IntN(len(local.Gateways))].URL+path, strings.NewReader(body))
		response, err := httpClient.Do(request)
		if err != nil {
			return nil, err
		}
		content, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode == http.StatusOK {
			return content, err
		}
		if response.StatusCode != http.StatusServiceUnavailable {
			return nil, fmt.Errorf("%s %s: %s", method, path, content)
		}
		retryCount.Add(1)
		time.Sleep(100 * time.Millisecond)
	}
}

// createResponses starts at the number firstIndex, and completes samples with the responses' IDs.
func createResponses(local *cluster.Cluster, samples []string, firstIndex int) error {
	var nextIndex atomic.Int64
	nextIndex.Store(int64(firstIndex))
	var clients errgroup.Group
	for range *clientCount {
		clients.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < len(samples)*sampleDivisor; index = int(nextIndex.Add(1) - 1) {
				content, err := sendRequest(local, http.MethodPost, "/v1/responses", fmt.Sprintf(`{"model":"fake","input":"%d: Hello","max_output_tokens":16}`, index))
				var response struct{ ID string }
				if err != nil || json.Unmarshal(content, &response) != nil || response.ID == "" {
					return fmt.Errorf("response %d is %q: %w", index, content, err)
				}
				if index%sampleDivisor == 0 {
					samples[index/sampleDivisor] = response.ID
				}
			}
			return nil
		})
	}
	return clients.Wait()
}

func printSizes(ctx context.Context, local *cluster.Cluster, samples []string, rate float64) error {
	var recordCount, etcdBytes int64
	for _, coordinator := range local.Coordinators {
		count, size, err := measureDirectory(ctx, coordinator.Address)
		if err != nil {
			return err
		}
		recordCount, etcdBytes = recordCount+count, etcdBytes+size
	}
	start := time.Now()
	for _, id := range samples {
		if _, err := sendRequest(local, http.MethodGet, "/v1/responses/"+id, ""); err != nil {
			return err
		}
	}
	readTime := time.Since(start) / time.Duration(len(samples))
	var heaps, residents [3]float64
	for index, members := range [][]*cluster.Member{local.Nodes, local.Gateways, local.Coordinators} {
		for _, member := range members {
			heapBytes, residentBytes, err := measureMemory(member)
			if err != nil {
				return err
			}
			heaps[index], residents[index] = max(heaps[index], heapBytes/1e6), max(residents[index], residentBytes/1e6)
		}
	}
	fmt.Printf("%8d  %8.0f  %7d  %7.1f  %13.1f %7.1f  %12.0f %7.0f %11.0f  %7.2f  %4d\n", len(samples)*sampleDivisor, rate, recordCount, float64(etcdBytes)/1e6,
		heaps[0], heaps[1], residents[0], residents[1], residents[2], readTime.Seconds()*1e3, retryCount.Load())
	return nil
}

// measureDirectory waits for the evictions, and discards the history, as the coordinator does every three minutes.
func measureDirectory(ctx context.Context, address string) (recordCount, usedBytes int64, err error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}})
	if err != nil {
		return 0, 0, err
	}
	defer client.Close()
	for {
		records, err := client.Get(ctx, "/tandem/sessions/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err != nil {
			return 0, 0, err
		}
		if records.Count == 0 || !*hasStore {
			if _, err := client.Compact(ctx, records.Header.Revision, clientv3.WithCompactPhysical()); err != nil {
				return 0, 0, err
			}
			if _, err := client.Defragment(ctx, address); err != nil {
				return 0, 0, err
			}
			status, err := client.Status(ctx, address)
			if err != nil {
				return 0, 0, err
			}
			return records.Count, status.DbSizeInUse, nil
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// measureMemory returns the member's sizes after a garbage collection.
func measureMemory(member *cluster.Member) (heapBytes, residentBytes float64, err error) {
	profile, err := httpClient.Get(member.AdminURL + "/debug/pprof/heap?gc=1&debug=1")
	if err != nil {
		return 0, 0, err
	}
	content, err := io.ReadAll(profile.Body)
	profile.Body.Close()
	// A later reading would include the garbage of a running sweep.
	_, statistics, _ := strings.Cut(string(content), "# HeapAlloc = ")
	if _, scanError := fmt.Sscan(statistics, &heapBytes); err != nil || scanError != nil {
		return 0, 0, errors.Join(err, scanError)
	}
	response, err := httpClient.Get(member.AdminURL + "/metrics")
	if err != nil {
		return 0, 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return 0, 0, err
	}
	return heapBytes, families["process_resident_memory_bytes"].GetMetric()[0].GetGauge().GetValue(), nil
}
