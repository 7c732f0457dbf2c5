package overview

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var (
	// ErrNotFound reports that the requested member or session does not exist.
	ErrNotFound = errors.New("not found")
	// ErrNoQuorum reports that a cell's etcd does not serve linearizable reads.
	ErrNoQuorum = errors.New("etcd is unavailable: a majority of the coordinators is down or unreachable")
)

// Collector queries a cluster. While any coordinator of each cell answers, a result does not
// depend on earlier calls, so all Collectors agree. It is safe for concurrent use.
type Collector struct {
	listCells   CellSource
	client      AdminClient
	concurrency int
	rosters     rosterCache
}

// NewCollector returns a Collector whose calls query about concurrency members at once.
func NewCollector(listCells CellSource, client AdminClient, concurrency int) *Collector {
	return &Collector{listCells: listCells, client: client, concurrency: concurrency, rosters: rosterCache{rosters: map[wire.CellID]directory.Roster{}}}
}

func (c *Collector) readTopology(ctx context.Context) *topology {
	table, directories := c.listCells()
	return c.rosters.readTopology(ctx, table, directories)
}

// CollectCluster queries every member. All failures are part of the result.
func (c *Collector) CollectCluster(ctx context.Context) *Snapshot {
	table, directories := c.listCells()
	coordinators := make([][]Member, len(directories))
	var probes sync.WaitGroup
	for index, source := range directories {
		probes.Go(func() {
			for _, probe := range source.ProbeCoordinators(ctx) {
				coordinators[index] = append(coordinators[index], describeCoordinator(probe, table.Entries[index].ID.String()))
			}
		})
	}
	cluster := c.rosters.readTopology(ctx, table, directories)
	members := cluster.describeMembers()
	reports := c.collectReports(ctx, members)
	summaries := readStoredSummaries(ctx, cluster.cells, reports)
	for _, report := range reports {
		summaries.AddRecent(report.Summaries)
	}
	probes.Wait()
	return newSnapshot(cluster.cells, append(members, slices.Concat(coordinators...)...), reports, summaries)
}

// collectReports completes the registered members, and returns the reports of those that responded.
func (c *Collector) collectReports(ctx context.Context, members []Member) map[wire.MemberID]*Report {
	results := make([]*Report, len(members))
	runQueries(len(members), c.concurrency, func(index int) { results[index] = c.queryReport(ctx, &members[index]) })
	reports := map[wire.MemberID]*Report{}
	for _, report := range results {
		if report != nil {
			reports[report.ID] = report
		}
	}
	return reports
}

// readStoredSummaries returns the events of the members that have no report, because they
// have exited or do not respond.
func readStoredSummaries(ctx context.Context, cells []*cellRoster, reports map[wire.MemberID]*Report) (total history.Summaries) {
	values := make([]map[wire.MemberID][]byte, len(cells))
	runQueries(len(cells), len(cells), func(index int) {
		if cells[index].isReachable { // The verdict already names a directory that fails.
			values[index], _ = cells[index].directory.ReadHistories(ctx, func(id wire.MemberID) bool { return reports[id] == nil })
		}
	})
	latest := map[wire.MemberID]history.Summaries{} // A gateway has a copy in each cell.
	for _, cellValues := range values {
		for id, value := range cellValues {
			var stored history.Summaries
			if json.Unmarshal(value, &stored) != nil || len(stored.Events) == 0 {
				continue
			}
			if known := latest[id].Events; known == nil || stored.Events[0].Time.After(known[0].Time) {
				latest[id] = stored
			}
		}
	}
	for _, stored := range latest {
		total.AddRecent(stored)
	}
	return total
}

// MemberDetail is a member with the events that it reported, newest first.
type MemberDetail struct {
	Member
	Events   []history.Summary `json:"events"`
	Warnings []string          `json:"warnings"`
}

// CollectMember queries the node with the given name, or else the gateway.
func (c *Collector) CollectMember(ctx context.Context, name string) (*MemberDetail, error) {
	cluster := c.readTopology(ctx)
	members := cluster.describeMembers()
	index := slices.IndexFunc(members, func(member Member) bool { return member.Name == name && member.id != 0 })
	if index < 0 {
		index = slices.IndexFunc(members, func(member Member) bool { return member.Name == name })
	}
	if index < 0 {
		return nil, errors.Join(fmt.Errorf("node or gateway %.200q: %w", name, ErrNotFound), checkQuorums(cluster.cells...))
	}
	detail := &MemberDetail{Member: members[index], Events: []history.Summary{}, Warnings: listFingerprintWarnings(members)}
	if report := c.queryReport(ctx, &detail.Member); report != nil {
		detail.Events = append(detail.Events, report.Events...)
		detail.Warnings = append(detail.Warnings, report.Problems...)
	}
	return detail, nil
}

// checkQuorums returns an ErrNoQuorum that names the first of cells without one.
func checkQuorums(cells ...*cellRoster) error {
	for _, current := range cells {
		if !current.hasQuorum {
			return fmt.Errorf("%s: %w", current.ID, ErrNoQuorum)
		}
	}
	return nil
}

// queryReport completes member. It returns nil unless that is registered and responds.
func (c *Collector) queryReport(ctx context.Context, member *Member) *Report {
	if member.id == 0 {
		return nil
	}
	var report Report
	err := queryMember(ctx, c.client, member.AdminURL, ReportPath, &report)
	if err == nil && report.ID != member.id {
		// The member was restarted, or its address is loopback on another machine.
		err = fmt.Errorf("another process listens on %s", member.AdminURL)
	}
	if err != nil {
		member.State = StateUnreachable
		member.Error = err.Error()
		return nil
	}
	member.State = report.State
	member.Load = &report.Load
	member.Problems = report.Problems
	member.Exhausted = sumEvents(report.Events, history.Shortage, currentWindow).causes
	return &report
}
