// Command requests times a short streamed turn through each API of a local cluster, at several
// sizes of history, on kept-alive connections. Each turn adds 200 tokens and generates one. It
// also reports the members' CPU time, which it reads from Linux's /proc.
//
//	tandem cluster --block-size 256 --instant-prompts --max-context-tokens 2000000 &
//	go run ./benchmarks/requests
package main

import (
	"flag"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// messageTokens is the approximate length of a message for the fake model.
const messageTokens = 200

type workload struct {
	historyTokens, toolCount int
	// startsSessions makes each turn the first of a new conversation.
	startsSessions bool
}

var workloads = map[string]workload{
	"new":   {startsSessions: true},
	"1k":    {historyTokens: 1000},
	"tools": {historyTokens: 1000, toolCount: 128},
	"100k":  {historyTokens: 100_000},
	"1m":    {historyTokens: 1_000_000},
}

func main() {
	directory := flag.String("dir", ".tandem", "`directory` of the cluster; for HTTPS, set SSL_CERT_FILE")
	apiNames := flag.String("api", "session,chat,messages,responses-history,responses-stored,responses", "comma-separated `names` of the APIs")
	workloadNames := flag.String("workload", "new,1k,tools,100k,1m", "comma-separated `names` of the workloads")
	turnCount := flag.Int("turns", 30, "timed turns of each client")
	clientCount := flag.Int("clients", 1, "concurrent clients")
	flag.Parse()
	target, err := cluster.Load(*directory)
	if err != nil {
		log.Fatal(err)
	}
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = *clientCount
	fmt.Printf("%-27s %-17s %s\n", "", "latency, ms", "CPU for each turn, ms")
	fmt.Printf("%-18s %-8s %8s %8s %8s %8s %8s %8s %s\n", "API", "workload", "median", "max", "total", "gateway", "nodes", "etcd", "validating JSON")
	for apiName := range strings.SplitSeq(*apiNames, ",") {
		for workloadName := range strings.SplitSeq(*workloadNames, ",") {
			w, isKnown := workloads[workloadName]
			if requestBuilders[apiName] == nil || !isKnown || min(*turnCount, *clientCount) < 1 {
				log.Fatalf("API %q or workload %q is unknown, or -turns or -clients is not positive", apiName, workloadName)
			}
			var clients []*client
			for range *clientCount {
				clients = append(clients, &client{url: target.Gateways[0].URL, buildRequest: requestBuilders[apiName], workload: w})
			}
			fmt.Printf("%-18s %-8s", apiName, workloadName)
			columns, err := measureTurns(&target.Manifest, clients, *turnCount)
			if err != nil {
				log.Fatal(err)
			}
			for _, duration := range columns {
				fmt.Printf(" %8.2f", duration.Seconds()*1000)
			}
			fmt.Println()
		}
	}
}

// measureTurns returns the columns of one row. It omits the first turn of each client.
func measureTurns(manifest *cluster.Manifest, clients []*client, turnCount int) ([]time.Duration, error) {
	if err := runClients(clients, 1); err != nil {
		return nil, err
	}
	memberGroups := [][]*cluster.Member{manifest.ListMembers(), manifest.Gateways, manifest.Nodes, manifest.Coordinators}
	startTimes := readCPUTimes(manifest)
	if err := runClients(clients, turnCount); err != nil {
		return nil, err
	}
	endTimes := readCPUTimes(manifest)
	var latencies []time.Duration
	for _, c := range clients {
		latencies = append(latencies, c.latencies[1:]...)
	}
	slices.Sort(latencies)
	columns := []time.Duration{latencies[len(latencies)/2], slices.Max(latencies)}
	for _, members := range memberGroups {
		var cpuTime time.Duration
		for _, member := range members {
			cpuTime += endTimes[member] - startTimes[member]
		}
		columns = append(columns, cpuTime/time.Duration(len(latencies)))
	}
	return append(columns, clients[0].timeValidation()), nil
}

func runClients(clients []*client, turnCount int) error {
	var group errgroup.Group
	for _, c := range clients {
		group.Go(func() error { return c.runTurns(turnCount) })
	}
	return group.Wait()
}

// readCPUTimes sums over threads, because a process's own counter has a resolution of 10 ms.
func readCPUTimes(manifest *cluster.Manifest) map[*cluster.Member]time.Duration {
	cpuTimes := map[*cluster.Member]time.Duration{}
	for _, member := range manifest.ListMembers() {
		threads, err := procfs.AllThreads(member.PID)
		if err != nil {
			log.Fatalf("list the threads of %s: %v", member.Name, err)
		}
		for _, thread := range threads {
			stats, err := thread.Schedstat()
			if err != nil {
				log.Fatalf("read the CPU time of %s: %v", member.Name, err)
			}
			cpuTimes[member] += time.Duration(stats.RunningNanoseconds)
		}
	}
	return cpuTimes
}
