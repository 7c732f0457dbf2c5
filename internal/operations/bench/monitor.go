package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/operations/bench/report"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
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
	httpClient      *http.Client
	members         []*member
	failoversByPeer map[string]int64
	protectionDelay report.Buckets
	// victims holds the names of the members that the current fault has hit.
	victims map[string]bool

	// lastFailoverAt and lastMoveAt are the latest scrapes that showed a new failover or move.
	lastFailoverAt time.Time
	lastMoveAt     time.Time
	// firstFailoverAt is the first such scrape since the latest fault's last signal.
	firstFailoverAt    time.Time
	repairing          backlog
	repairingTurns     backlog
	incompleteStandbys backlog
	// hasStandbys is set if the nodes report their standbys' state.
	hasStandbys bool
	peaks       peaks
}

// backlog follows a gauge of sessions that wait for a copy.
type backlog struct {
	count int
	// clearedAt is the latest scrape at which count returned to 0.
	clearedAt time.Time
}

// updateCount returns what a scrape at now contributes to the timeline.
func (b *backlog) updateCount(count float64, now time.Time) report.Backlog {
	observed := report.Backlog{PeakCount: int(count)}
	if b.count > 0 && count == 0 {
		b.clearedAt = now
		observed.ClearedAt = now.UnixMilli()
	}
	b.count = int(count)
	return observed
}

// peaks holds the largest values since the latest fault.
type peaks struct {
	linkShare   float64
	repairBound time.Duration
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

// startMonitor scrapes every member once. It leaves out the members of a local cluster
// that do not answer.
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
	var running []*member
	for _, member := range m.members {
		if member.err != nil && config.Cluster == nil {
			return nil, fmt.Errorf("read the metrics of %s: %w", member.Name, member.err)
		}
		if member.err != nil {
			fmt.Fprintf(config.Progress, "%s does not answer and is left out: %v\n", member.Name, member.err)
			continue
		}
		member.role = member.latest.detectRole()
		member.totals.IdleResidentBytes = member.latest.values[metricResidentBytes]
		_, hasStandbys := member.latest.values[metricIncompleteStandbys]
		m.hasStandbys = m.hasStandbys || hasStandbys
		running = append(running, member)
	}
	m.members = running
	return m, nil
}

// limitInterval lengthens a scrape interval for a large cluster.
func (m *monitor) limitInterval(interval time.Duration) time.Duration {
	return max(interval, time.Duration(len(m.members))*minScrapeSpacing)
}

// selectMember returns the running member of role with the highest score, and among
// equals the one with the most streams.
func (m *monitor) selectMember(role string, getScore func(*member) float64) (*member, error) {
	candidates := m.listUp(role)
	if len(candidates) == 0 {
		return nil, fmt.Errorf("no %s is running", role)
	}
	return slices.MaxFunc(candidates, func(a, b *member) int {
		return cmp.Or(cmp.Compare(getScore(a), getScore(b)), cmp.Compare(a.countStreams(), b.countStreams()))
	}), nil
}

// listDue returns the members whose latest sample is older than their scrape interval.
func (m *monitor) listDue() []*member {
	return slices.DeleteFunc(slices.Clone(m.members), func(member *member) bool {
		return time.Since(member.latest.time) < scrapeIntervals[member.role]
	})
}

// scrapeMembers returns what the scrape contributes to the timeline.
func (m *monitor) scrapeMembers(ctx context.Context, members []*member) (observed report.Second) {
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
			observed.Merge(m.addSample(member, samples[index]))
		} else if !m.victims[member.Name] && ctx.Err() == nil {
			member.totals.FailedScrapes++
		}
	}
	m.updateRecovery(&observed, time.Now())
	return observed
}

// updateRecovery adds the cluster's gauges to observed, and follows them over time.
func (m *monitor) updateRecovery(observed *report.Second, now time.Time) {
	observed.Repairs = m.repairing.updateCount(m.sumGauge(metricRepairing), now)
	observed.TurnRepairs = m.repairingTurns.updateCount(m.sumGauge(metricRepairing)-m.sumGauge(metricRepairingIdle)-m.sumGauge(metricWithoutStandby), now)
	observed.IncompleteStandbys = m.incompleteStandbys.updateCount(m.sumGauge(metricIncompleteStandbys), now)
	if len(observed.Failovers) > 0 {
		m.lastFailoverAt = now
		m.firstFailoverAt = cmp.Or(m.firstFailoverAt, now)
		observed.FirstFailoverAt = now.UnixMilli()
		observed.Repairs.ClearedAt = now.UnixMilli()
	}
	observed.OverheadBytes = int64(m.sumGauge(metricResidentBytes) - m.sumGauge(metricHeldBytes))
	m.peaks.linkShare = max(m.peaks.linkShare, observed.PeakLinkShare)
	m.peaks.repairBound = max(m.peaks.repairBound, m.computeRepairBound())
}

func (m *monitor) hasFullProtection() bool {
	return m.repairing.count == 0 && m.sumGauge(metricSealed) == 0
}

func (m *member) isUp() bool { return !m.isStopped && m.err == nil }

// countStreams returns the streams that a node generates or a gateway serves.
func (m *member) countStreams() float64 {
	return m.latest.values[metricGenerating] + m.latest.values[metricGatewayStreams]
}

func (m *monitor) addSample(member *member, current sample) report.Second {
	observed := report.Second{Failovers: map[string]int64{}, CrashFailovers: map[string]int64{}}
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
	member.totals.GeneratedTokens += getIncrease(metricGeneratedTokens)
	member.totals.PrefilledTokens += getIncrease(metricPrefilledTokens)
	member.totals.SentBlockTokens += getIncrease(metricSentBlocks) * fake.TokensPerBlock
	if previous.values != nil { // The revision survives a restart.
		member.totals.EtcdWrites += getIncrease(metricEtcdRevision)
	}
	if observed.MoveCount = int64(getIncrease(metricMoves)); observed.MoveCount > 0 {
		m.lastMoveAt = time.Now()
	}
	for bound, count := range current.protectionDelay {
		m.protectionDelay[bound] += count - previous.protectionDelay[bound]
	}
	for peer, count := range current.failoversByPeer {
		if increase := count - previous.failoversByPeer[peer]; increase > 0 {
			m.failoversByPeer[peer] += increase
			observed.Failovers[peer] = increase
			observed.CrashFailovers[peer] = current.crashFailoversByPeer[peer] - previous.crashFailoversByPeer[peer]
		}
	}
	if current.values[metricLinkCapacity] > 0 && current.latency <= maxLinkSampleLatency {
		observed.PeakLinkShare = member.updateLinkShare(current)
		member.totals.PeakLinkShare = max(member.totals.PeakLinkShare, observed.PeakLinkShare)
	}
	return observed
}

// updateLinkShare returns the busier direction's share of the link over linkWindow.
func (m *member) updateLinkShare(current sample) (share float64) {
	m.linkSamples = append(m.linkSamples, current)
	for len(m.linkSamples) > 1 && current.time.Sub(m.linkSamples[1].time) >= linkWindow {
		m.linkSamples = m.linkSamples[1:]
	}
	oldest := m.linkSamples[0]
	if period := current.time.Sub(oldest.time); period >= linkWindow {
		for _, name := range []string{metricSentBytes, metricReceivedBytes} {
			share = max(share, (current.values[name]-oldest.values[name])/period.Seconds()/current.values[metricLinkCapacity])
		}
	}
	return math.Round(share*1e5) / 1e5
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
		if rate := values[metricLinkCapacity]/10*transfer.EthernetPayloadShare - streamRate; rate > 0 {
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
	for _, member := range m.members {
		member.totals = report.Member{IdleResidentBytes: member.totals.IdleResidentBytes, IdleCores: member.totals.IdleCores, InitialSessions: member.latest.countSessions()}
		member.linkSamples = member.linkSamples[max(len(member.linkSamples)-1, 0):]
	}
}

func (m *monitor) copyTotals(result *report.Report) {
	result.Failovers = maps.Clone(m.failoversByPeer)
	result.ProtectionDelay = maps.Clone(m.protectionDelay)
	for _, member := range m.members {
		totals := member.totals
		totals.Name, totals.Role = member.Name, member.role
		if values := member.latest.values; member.isUp() {
			totals.ResidentBytes, totals.HeldBlockBytes = values[metricResidentBytes], values[metricHeldBytes]
			totals.OpenFiles, totals.Streams = values[metricOpenFiles], member.countStreams()
			totals.Sessions = member.latest.countSessions()
			totals.Peers = values[metricPeers]
		}
		result.Members = append(result.Members, totals)
	}
}
