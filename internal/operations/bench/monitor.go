package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/pacer"
)

const (
	maxConcurrentScrapes = 16
	// minScrapeSpacing, for each member, bounds the load that frequent scrapes cause.
	minScrapeSpacing = 3 * time.Millisecond
	// linkWindow is the shortest period over which the link share is computed.
	linkWindow = time.Second
	// maxLinkSampleLatency excludes samples whose time is too uncertain for a rate.
	maxLinkSampleLatency = linkWindow / 50
)

// scrapeIntervals spares the roles whose metrics no recovery depends on. A scrape
// counts toward the member's CPU time, and etcd's takes several milliseconds.
var scrapeIntervals = map[string]time.Duration{report.RoleGateway: time.Second, report.RoleCoordinator: time.Minute}

// monitor accumulates the members' metrics. It is not safe for concurrent use.
type monitor struct {
	httpClient       *http.Client
	members          []*member
	failoversByPeer  map[string]int64
	healthyFailovers int64
	protectionDelay  report.Buckets
	// victims holds the names of the members that the current fault has hit.
	victims map[string]bool
}

// member is one monitored process.
type member struct {
	*cluster.Member
	role string
	// isStopped suspends scraping while a fault has killed or paused the process.
	isStopped bool
	// latest is the last successful scrape, and err the result of the last attempt.
	latest sample
	err    error
	// linkSamples starts with the newest sample that is at least linkWindow old.
	linkSamples []sample
	totals      report.Member
}

// startMonitor scrapes every member once, and copies the nodes' block size and token
// rate to config.
func startMonitor(ctx context.Context, config *Config) (*monitor, error) {
	m := &monitor{
		httpClient:      &http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{TLSClientConfig: config.AdminTLS, DisableCompression: true}},
		failoversByPeer: map[string]int64{},
		protectionDelay: report.Buckets{},
		victims:         map[string]bool{},
	}
	if config.Cluster != nil {
		for _, local := range config.Cluster.ListMembers() {
			m.members = append(m.members, &member{Member: local})
		}
	}
	for _, url := range config.AdminURLs {
		m.members = append(m.members, &member{Member: &cluster.Member{Name: url, AdminURL: url}})
	}
	m.scrapeMembers(ctx, m.members)
	for _, member := range m.members {
		if member.err != nil {
			return nil, fmt.Errorf("read the metrics of %s: %w", member.Name, member.err)
		}
		member.role = member.latest.detectRole()
		member.totals.IdleResidentBytes = member.latest.values[metricResidentBytes]
		if member.role == report.RoleNode {
			config.BlockSize, config.TokenRate = int(member.latest.values[metricBlockSize]), member.latest.values[metricTokenRate]
		}
	}
	return m, config.Validate()
}

// listDue returns the members whose latest sample is older than their scrape interval.
func (m *monitor) listDue() []*member {
	return slices.DeleteFunc(slices.Clone(m.members), func(member *member) bool {
		return time.Since(member.latest.time) < scrapeIntervals[member.role]
	})
}

func (m *monitor) scrapeMembers(ctx context.Context, members []*member) {
	samples := make([]sample, len(members))
	var group errgroup.Group
	group.SetLimit(maxConcurrentScrapes)
	for index, member := range members {
		if !member.isStopped {
			group.Go(func() error {
				samples[index], member.err = fetchSample(ctx, m.httpClient, member.AdminURL)
				return nil
			})
		}
	}
	_ = group.Wait() // Each member holds its own error.
	for index, member := range members {
		if member.isUp() {
			m.addSample(member, samples[index])
		} else if !m.victims[member.Name] && ctx.Err() == nil {
			member.totals.FailedScrapes++
		}
	}
}

func (m *member) isUp() bool { return !m.isStopped && m.err == nil }

func (m *monitor) addSample(member *member, current sample) {
	previous := member.latest
	// The start time of a running process moves by a second when the clock is adjusted.
	if hasRestarted := math.Abs(current.values[metricStartTime]-previous.values[metricStartTime]) > 1.5; hasRestarted {
		previous, member.linkSamples = sample{}, nil
	}
	member.latest = current
	getIncrease := func(name string) float64 { return current.values[name] - previous.values[name] }
	member.totals.CPUSeconds += getIncrease(metricCPUSeconds)
	member.totals.SentBytes += getIncrease(metricSentBytes)
	member.totals.SentBlockBytes += getIncrease(metricSentBlocks) * current.values[metricBlockSize]
	member.totals.RebuiltBlocks += getIncrease(metricRebuiltBlocks)
	for bound, count := range current.protectionDelay {
		m.protectionDelay[bound] += count - previous.protectionDelay[bound]
	}
	for peer, count := range current.failoversByPeer {
		if increase := count - previous.failoversByPeer[peer]; increase > 0 {
			m.failoversByPeer[peer] += increase
			if !m.victims[peer] {
				m.healthyFailovers += increase
			}
		}
	}
	if current.values[metricLinkCapacity] > 0 && current.latency <= maxLinkSampleLatency {
		member.updateLinkShare(current)
	}
}

func (m *member) updateLinkShare(current sample) {
	m.linkSamples = append(m.linkSamples, current)
	for len(m.linkSamples) > 1 && current.time.Sub(m.linkSamples[1].time) >= linkWindow {
		m.linkSamples = m.linkSamples[1:]
	}
	oldest := m.linkSamples[0]
	if period := current.time.Sub(oldest.time); period >= linkWindow {
		for _, name := range []string{metricSentBytes, metricReceivedBytes} {
			share := (current.values[name] - oldest.values[name]) / period.Seconds() / current.values[metricLinkCapacity]
			m.totals.PeakLinkShare = max(m.totals.PeakLinkShare, share)
		}
	}
}

// sumGauge adds up a gauge over the members that answered the last scrape.
func (m *monitor) sumGauge(name string) (total float64) {
	for _, member := range m.members {
		if member.isUp() {
			total += member.latest.values[name]
		}
	}
	return total
}

// computeRepairBound returns the longest time that a node needs to send its repair
// backlog in what packet headers and its streams' blocks leave of the budget.
func (m *monitor) computeRepairBound() (bound time.Duration) {
	for _, member := range m.listUp(report.RoleNode) {
		values := member.latest.values
		streamRate := values[metricGenerating] * values[metricTokenRate] * values[metricBlockSize] / fake.TokensPerBlock
		if rate := values[metricLinkCapacity]/10*pacer.PayloadShare - streamRate; rate > 0 {
			bound = max(bound, time.Duration(values[metricRepairBacklog]/rate*float64(time.Second)))
		}
	}
	return bound
}

// listUp returns the members of role that answered the last scrape.
func (m *monitor) listUp(role string) (members []*member) {
	for _, member := range m.members {
		if member.role == role && member.isUp() {
			members = append(members, member)
		}
	}
	return members
}

// resetTotals makes the totals count from the last scrape.
func (m *monitor) resetTotals() {
	clear(m.failoversByPeer)
	clear(m.protectionDelay)
	m.healthyFailovers = 0
	for _, member := range m.members {
		member.totals = report.Member{IdleResidentBytes: member.totals.IdleResidentBytes}
		member.linkSamples = member.linkSamples[max(len(member.linkSamples)-1, 0):]
	}
}

func (m *monitor) copyTotals(result *report.Report) {
	result.Failovers, result.HealthyFailovers = m.failoversByPeer, m.healthyFailovers
	result.ProtectionDelay = m.protectionDelay
	for _, member := range m.members {
		totals := member.totals
		totals.Name, totals.Role = member.Name, member.role
		if values := member.latest.values; member.isUp() {
			totals.ResidentBytes, totals.HeldBlockBytes = values[metricResidentBytes], values[metricHeldBytes]
			totals.OpenFiles, totals.Streams = values[metricOpenFiles], member.latest.countStreams()
		}
		result.Members = append(result.Members, totals)
	}
}
