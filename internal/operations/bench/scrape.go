package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/caldera-inference/tandem/internal/operations/bench/report"
)

// The metrics that the report is computed from.
const (
	metricStartTime          = "process_start_time_seconds"
	metricCPUSeconds         = "process_cpu_seconds_total"
	metricResidentBytes      = "process_resident_memory_bytes"
	metricOpenFiles          = "process_open_fds"
	metricGatewayStreams     = "tandem_gateway_streams"
	metricGenerating         = "tandem_node_sessions_generating"
	metricRepairing          = "tandem_node_sessions_repairing"
	metricRepairingIdle      = "tandem_node_sessions_repairing_idle"
	metricWithoutStandby     = "tandem_node_turns_without_standby"
	metricOwned              = "tandem_node_sessions_owned"
	metricCached             = "tandem_node_sessions_cached"
	metricBuddySessions      = "tandem_node_sessions_backed"
	metricStandbySessions    = "tandem_node_sessions_standing"
	metricIncompleteStandbys = "tandem_node_sessions_standby_incomplete"
	metricGeneratedTokens    = "tandem_node_tokens_generated_total"
	metricPrefilledTokens    = "tandem_node_tokens_prefilled_total"
	metricPeers              = "tandem_node_peers"
	metricEtcdRevision       = "etcd_debugging_mvcc_current_revision"
	metricRepairBacklog      = "tandem_node_repair_backlog_bytes"
	metricSealed             = "tandem_node_sessions_sealed"
	metricMoves              = "tandem_node_moves_total"
	metricPeerFailovers      = "tandem_node_peer_failovers_total"
	metricHeldBytes          = "tandem_node_held_bytes"
	metricSentBytes          = "tandem_node_replication_sent_bytes_total"
	metricReceivedBytes      = "tandem_node_replication_received_bytes_total"
	metricSentBlocks         = "tandem_node_blocks_sent_total"
	metricRebuiltBlocks      = "tandem_node_blocks_rebuilt_total"
	metricBlockSize          = "tandem_node_block_size_bytes"
	metricTokenRate          = "tandem_node_token_rate"
	metricTokensPerStep      = "tandem_node_tokens_per_step"
	metricSnapshotSize       = "tandem_node_snapshot_size_bytes"
	metricProtectionDelay    = "tandem_node_protection_delay_seconds"
	metricLinkCapacity       = "tandem_node_link_capacity_bytes_per_second"
)

const (
	scrapeTimeout  = 2 * time.Second
	maxMetricsSize = 16 << 20
)

// sample is one scrape of a member.
type sample struct {
	// time is the middle of the request, which took latency.
	time    time.Time
	latency time.Duration
	// values holds each counter and gauge, summed over its labels.
	values          map[string]float64
	failoversByPeer map[string]int64
	// crashFailoversByPeer is the part of failoversByPeer in which the peer's process had ended.
	crashFailoversByPeer map[string]int64
	protectionDelay      report.Buckets
}

// fetchAdminPath returns a response with the status 200, whose body the caller must close.
func fetchAdminPath(ctx context.Context, httpClient *http.Client, adminURL, path string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(adminURL, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err == nil && response.StatusCode != http.StatusOK {
		response.Body.Close()
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return response, err
}

// countTurnsByBuddy counts the running turns that the node at adminURL owns, by the name of their first buddy.
func countTurnsByBuddy(ctx context.Context, httpClient *http.Client, adminURL string) (map[string]float64, error) {
	response, err := fetchAdminPath(ctx, httpClient, adminURL, "/v1/sessions")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	// Importing overview.SessionList would make the module baselines depend on the node and etcd.
	var list struct {
		Sessions []struct {
			IsOwner, Generating bool
			Buddies             []string
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&list); err != nil {
		return nil, fmt.Errorf("GET %s: %w", response.Request.URL, err)
	}
	turnCounts := map[string]float64{}
	for _, summary := range list.Sessions {
		if summary.IsOwner && summary.Generating && len(summary.Buddies) > 0 {
			turnCounts[summary.Buddies[0]]++
		}
	}
	return turnCounts, nil
}

func fetchSample(ctx context.Context, httpClient *http.Client, adminURL string) (sample, error) {
	start := time.Now()
	response, err := fetchAdminPath(ctx, httpClient, adminURL, "/metrics")
	if err != nil {
		return sample{}, err
	}
	defer response.Body.Close()
	latency := time.Since(start)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(http.MaxBytesReader(nil, response.Body, maxMetricsSize))
	if err != nil {
		return sample{}, fmt.Errorf("GET %s: %w", response.Request.URL, err)
	}
	s := sample{time: start.Add(latency / 2), latency: latency, values: map[string]float64{}, failoversByPeer: map[string]int64{}, crashFailoversByPeer: map[string]int64{}}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			s.values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	for _, metric := range families[metricPeerFailovers].GetMetric() {
		labels := map[string]string{}
		for _, label := range metric.GetLabel() {
			labels[label.GetName()] = label.GetValue()
		}
		count := int64(metric.GetCounter().GetValue())
		s.failoversByPeer[labels["peer"]] += count
		if strings.HasSuffix(labels["cause"], "_crashed") {
			s.crashFailoversByPeer[labels["peer"]] += count
		}
	}
	s.protectionDelay = report.Buckets{}
	for _, metric := range families[metricProtectionDelay].GetMetric() {
		for _, bucket := range metric.GetHistogram().GetBucket() {
			bound := min(math.Round(bucket.GetUpperBound()*1e6), report.Unbounded)
			s.protectionDelay[int64(bound)] = int64(bucket.GetCumulativeCount())
		}
	}
	return s, nil
}

func (s *sample) countSessions() report.SessionCounts {
	return report.SessionCounts{
		Owner:   s.values[metricOwned] + s.values[metricCached],
		Buddy:   s.values[metricBuddySessions],
		Standby: s.values[metricStandbySessions],
	}
}

func (s *sample) detectRole() string {
	if _, isNode := s.values[metricBlockSize]; isNode {
		return report.RoleNode
	}
	if _, isGateway := s.values[metricGatewayStreams]; isGateway {
		return report.RoleGateway
	}
	return report.RoleCoordinator
}
