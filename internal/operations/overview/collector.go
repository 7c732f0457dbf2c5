package overview

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// memberTimeout is the silence after which a member counts as unreachable.
const memberTimeout = time.Second

var (
	// ErrNotFound reports that the requested member or session does not exist.
	ErrNotFound = errors.New("not found")
	// ErrNoQuorum reports that etcd does not serve linearizable reads.
	ErrNoQuorum = errors.New("etcd is unavailable: a majority of the coordinators is down or unreachable")
)

// Directory is the part of directory.Client that a Collector uses.
type Directory interface {
	CheckQuorum(ctx context.Context) error
	ProbeCoordinators(ctx context.Context) []directory.CoordinatorStatus
	ReadRoster(ctx context.Context) (directory.Roster, error)
	Call(request wire.DirectoryRequest, done func(wire.DirectoryResult))
}

// AdminClient is the part of admin.Client that a Collector uses.
type AdminClient interface {
	GetJSON(ctx context.Context, url string, target any) error
}

// Collector queries a cluster. While any coordinator answers, a result does not depend
// on earlier calls, so all Collectors agree. It is safe for concurrent use.
type Collector struct {
	directory   Directory
	client      AdminClient
	concurrency int
	lastRoster  atomic.Pointer[directory.Roster]
}

// NewCollector returns a Collector whose calls query at most concurrency members at once.
func NewCollector(source Directory, client AdminClient, concurrency int) *Collector {
	c := &Collector{directory: source, client: client, concurrency: concurrency}
	c.lastRoster.Store(&directory.Roster{})
	return c
}

// readRoster returns the best known roster, which is usable even with an error.
func (c *Collector) readRoster(ctx context.Context) (*directory.Roster, error) {
	quorumError := c.directory.CheckQuorum(ctx)
	roster, err := c.directory.ReadRoster(ctx)
	if err == nil {
		c.lastRoster.Store(&roster)
	}
	if quorumError != nil || err != nil {
		return c.lastRoster.Load(), ErrNoQuorum
	}
	return &roster, nil
}

// CollectCluster queries every member. All failures are part of the result.
func (c *Collector) CollectCluster(ctx context.Context) *Snapshot {
	var coordinators []directory.CoordinatorStatus
	var probe sync.WaitGroup
	probe.Go(func() { coordinators = c.directory.ProbeCoordinators(ctx) })
	roster, err := c.readRoster(ctx)
	members := make([]Member, len(roster.Members))
	events := make([][]history.Summary, len(roster.Members))
	c.visitMembers(roster.Members, func(index int, member *wire.Member) {
		members[index], events[index] = c.queryReport(ctx, member)
	})
	for _, entry := range roster.Departed {
		members = append(members, describeDeparted(entry))
	}
	probe.Wait()
	for _, status := range coordinators {
		members = append(members, describeCoordinator(status))
	}
	return newSnapshot(members, roster.Incompatible, slices.Concat(events...), err == nil)
}

// MemberDetail is a member with the events that it reported, newest first.
type MemberDetail struct {
	Member
	Events   []history.Summary `json:"events"`
	Warnings []string          `json:"warnings"`
}

// CollectMember queries the node with the given name, or else the gateway.
func (c *Collector) CollectMember(ctx context.Context, name string) (*MemberDetail, error) {
	roster, err := c.readRoster(ctx)
	if err != nil {
		return nil, err
	}
	var members []Member
	for _, member := range roster.Members {
		members = append(members, describeRegistered(member))
	}
	warnings := listFingerprintWarnings(members)
	for _, registered := range slices.Backward(roster.Members) { // Nodes are listed last.
		if registered.Name == name {
			member, events := c.queryReport(ctx, registered)
			return &MemberDetail{member, history.MergeSummaries(events, history.Resolution), warnings}, nil
		}
	}
	for _, entry := range slices.Backward(roster.Departed) {
		if entry.Name == name {
			return &MemberDetail{describeDeparted(entry), []history.Summary{}, warnings}, nil
		}
	}
	return nil, fmt.Errorf("node or gateway %q: %w", name, ErrNotFound)
}

// visitMembers calls visit concurrently for all members and waits for the calls.
func (c *Collector) visitMembers(members []*wire.Member, visit func(index int, member *wire.Member)) {
	var group errgroup.Group
	group.SetLimit(c.concurrency)
	for index, member := range members {
		group.Go(func() error {
			visit(index, member)
			return nil
		})
	}
	_ = group.Wait() // No call fails.
}

func (c *Collector) queryReport(ctx context.Context, registered *wire.Member) (Member, []history.Summary) {
	member := describeRegistered(registered)
	var report Report
	err := c.queryMember(ctx, registered, ReportPath, &report)
	if err == nil && report.ID != registered.ID {
		// The member was restarted, or its address is loopback on another machine.
		err = fmt.Errorf("another process listens on %s", registered.AdminURL)
	}
	if err != nil {
		member.State = StateUnreachable
		member.Error = err.Error()
		return member, nil
	}
	member.State = report.State
	member.Load = &report.Load
	member.Exhausted = sumEvents(report.Events, history.Shortage, currentWindow).causes
	return member, report.Events
}

func (c *Collector) queryMember(ctx context.Context, member *wire.Member, path string, target any) error {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	err := c.client.GetJSON(ctx, member.AdminURL+path, target)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no response from %s within %v", member.AdminURL, memberTimeout)
	}
	return err
}
