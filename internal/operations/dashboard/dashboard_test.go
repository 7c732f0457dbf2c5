package dashboard

import (
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/operations/overview/overviewtest"
)

var usesBrowser = flag.Bool("browser", false, "run the tests in browser/, which need what .ci/checks/dashboard installs")

func newHandler(cluster *overviewtest.Cluster) http.Handler {
	mux := http.NewServeMux()
	Mount(mux, cluster.ListCells, cluster)
	return mux
}

func getOverview(handler http.Handler, header http.Header) *httptest.ResponseRecorder {
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/overview", nil)
	request.Header = header
	handler.ServeHTTP(recorder, request)
	return recorder
}

func TestCollectsOnlyOnDemandAndOnceForAllViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := overviewtest.NewCluster(2000, 50)
		handler := newHandler(cluster)
		for index, step := range []struct {
			delay                           time.Duration
			viewerCount, expectedQueryCount int
		}{{time.Hour, 0, 0}, {0, 20, 2000}, {4 * time.Second, 20, 2000}, {time.Second, 20, 4000}, {time.Hour, 0, 4000}} {
			time.Sleep(step.delay)
			var group sync.WaitGroup
			for range step.viewerCount {
				group.Go(func() { getOverview(handler, nil) })
			}
			group.Wait()
			if cluster.QueryCount != step.expectedQueryCount {
				t.Fatalf("%d queries after step %d, expected %d", cluster.QueryCount, index, step.expectedQueryCount)
			}
		}
	})
}

func TestCompressionAndRevalidation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newHandler(overviewtest.NewCluster(3, 3))
		plain := getOverview(handler, nil)
		reader, err := gzip.NewReader(getOverview(handler, http.Header{"Accept-Encoding": {"gzip, br"}}).Body)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(reader); err != nil || string(body) != plain.Body.String() {
			t.Errorf("decompressed body is %s with error %v, expected %s", body, err, plain.Body)
		}
		for _, expected := range []int{http.StatusNotModified, http.StatusOK} {
			if actual := getOverview(handler, http.Header{"If-None-Match": plain.Header().Values("ETag")}).Code; actual != expected {
				t.Errorf("status is %d, expected %d", actual, expected)
			}
			time.Sleep(minCacheTime)
		}
	})
}

func TestReportsUnavailableDirectory(t *testing.T) {
	cluster := overviewtest.NewCluster(0, 0)
	cluster.DirectoryError = errors.New("rpc error")
	response := getOverview(newHandler(cluster), nil)
	if !strings.Contains(response.Body.String(), `"health":"critical"`) || !strings.Contains(response.Body.String(), "no quorum") {
		t.Errorf("response is %d %q, expected a critical verdict with the cause", response.Code, response.Body)
	}
}

func TestSlowCollectionDoesNotDelayResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := overviewtest.NewCluster(3, 3)
		cluster.SilenceMember(0)
		handler := newHandler(cluster)
		for _, expected := range []int{http.StatusAccepted, http.StatusOK} {
			startTime := time.Now()
			actual := getOverview(handler, nil).Code
			if actual != expected || time.Since(startTime) > maxResponseDelay {
				t.Errorf("status is %d after %v, expected %d", actual, time.Since(startTime), expected)
			}
			time.Sleep(time.Second)
		}
	})
}

// newFaultyFleet returns 2,000 nodes in 50 racks, shortly after the loss of rack-17.
func newFaultyFleet() *overviewtest.Cluster {
	cluster, now := overviewtest.NewCluster(2000, 50), time.Now().Truncate(time.Second)
	const markup = `<img/src=x>"&amp;`
	cluster.Members[17].Name, cluster.Members[17].Fingerprint = markup, markup
	for index := range cluster.Members {
		report := cluster.GetReport(index)
		report.Events = []history.Summary{
			{Time: now.Add(-9 * time.Second), Kind: history.Failover, Cause: "owner_silent", Peer: cluster.Members[index/50*50+17].Name, Count: 3, MaxSeconds: 0.24},
			{Time: now.Add(-9 * time.Second), Kind: history.Pause, Count: 6, MaxSeconds: 0.31},
			{Time: now.Add(-time.Duration(index%40*7) * time.Second), Kind: history.Move, Cause: "drain", Count: 3, MaxSeconds: 0.01},
			{Time: now.Add(-time.Duration(index%40*7) * time.Second), Kind: history.Pause, Count: 3, MaxSeconds: 0.03 + float64(index%5)/200},
		}
		switch {
		case index%50 == 17:
			cluster.SilenceMember(index)
		case index%400 == 33:
			report.State = overview.StateDraining
		case index%23 == 0:
			report.Load.Repairing, report.Load.RepairBacklogBytes = 6, 2<<30
		}
	}
	cluster.AddGateway()
	return cluster
}

// newFleetOfCells returns 2,000 nodes in 16 cells, and 300 tenants. cell-3 has lost its part of
// rack-25, cell-5 is frozen, and cell-7 has lost a coordinator.
func newFleetOfCells() *overviewtest.Cluster {
	cluster := overviewtest.NewCluster(2000, 50)
	cluster.AddGateway()
	report := cluster.GetReport(2000)
	report.Tenants = map[string]tenant.Usage{}
	for index := range int64(300) {
		report.Tenants[fmt.Sprint("tenant-", index)] = tenant.Usage{Streams: 40000 / (index + 1), ContextBytes: 16e12 / (index + 1)}
	}
	report.Events = []history.Summary{{Time: time.Now(), Kind: history.Throttle, Cause: "quota_exceeded", Count: 40}}
	report.TenantEvents = []history.Summary{{Time: time.Now(), Kind: history.Throttle, Tenant: "tenant-250", Count: 40}}
	for index := range 14 {
		report.TenantEvents = append(report.TenantEvents, history.Summary{Time: time.Now(), Kind: history.Interruption, Tenant: fmt.Sprint("tenant-", 200+index), Count: 11})
	}
	report.Events = append(report.Events, history.Summary{Time: time.Now().Add(-time.Minute), Kind: history.Stall, Count: 1})
	cells := cluster.DivideIntoCells(16)
	cells[5].DirectoryError = errors.New("no quorum")
	cells[7].Coordinators[0].Err = errors.New("connection refused")
	for index := 375; index < 500; index += 50 {
		cluster.SilenceMember(index)
	}
	return cluster
}

func TestInBrowser(t *testing.T) {
	if !*usesBrowser {
		t.Skip("requires -browser")
	}
	server := httptest.NewServer(newHandler(newFaultyFleet()))
	defer server.Close()
	cellsServer := httptest.NewServer(newHandler(newFleetOfCells()))
	defer cellsServer.Close()
	command := exec.CommandContext(t.Context(), "node", "--test", "--test-concurrency=1", "browser/fleet.test.js", "browser/cluster.test.js")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "FLEET_URL="+server.URL, "CELLS_URL="+cellsServer.URL), t.Output(), t.Output()
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
}

// BenchmarkSnapshot excludes the network, but includes the members' JSON encoding.
func BenchmarkSnapshot(b *testing.B) {
	cluster := newFleetOfCells()
	cache := snapshotCache{collector: overview.NewCollector(cluster.ListCells, cluster, concurrency)}
	for b.Loop() {
		cache.latest = encodedSnapshot{}
		cache.getSnapshot(b.Context())
	}
	b.ReportMetric(float64(len(cache.latest.plain)), "plain-bytes")
	b.ReportMetric(float64(len(cache.latest.compressed)), "compressed-bytes")
}
