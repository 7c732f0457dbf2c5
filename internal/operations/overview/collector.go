package overview

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// memberTimeout is the silence after which a member counts as unreachable.
	memberTimeout    = time.Second
	directoryTimeout = 3 * time.Second
)

// Directory is the part of directory.Client that a Collector uses.
type Directory interface {
	ListMembers(ctx context.Context) ([]*wire.Member, error)
	Call(request wire.DirectoryRequest, done func(wire.DirectoryResult))
}

// AdminClient is the part of admin.Client that a Collector uses.
type AdminClient interface {
	GetJSON(ctx context.Context, url string, target any) error
}

// Collector queries a cluster. Between calls it does no work, but remembers the
// members that it has seen. It is not safe for concurrent use.
type Collector struct {
	directory    Directory
	client       AdminClient
	concurrency  int
	members      []*wire.Member // the last result of ListMembers
	observations map[wire.MemberID]*observation
}

// observation is what is known about one incarnation of a member.
type observation struct {
	member   *wire.Member
	listedAt time.Time
	report   Report // the last one received, whose events outlive the member
	err      error  // of the last query
}

// NewCollector returns a Collector that queries at most concurrency members at once.
func NewCollector(directory Directory, client AdminClient, concurrency int) *Collector {
	return &Collector{directory: directory, client: client, concurrency: concurrency, observations: map[wire.MemberID]*observation{}}
}

// CollectCluster queries every member. If the directory is unavailable it uses the
// previous membership and adds a warning, or fails if there is none.
func (c *Collector) CollectCluster(ctx context.Context) (*Snapshot, error) {
	directoryError := c.refreshMembers(ctx)
	if directoryError != nil && len(c.members) == 0 {
		return nil, directoryError
	}
	now := time.Now()
	var group errgroup.Group
	group.SetLimit(c.concurrency)
	for _, member := range c.members {
		observed := c.observations[member.ID]
		if observed == nil {
			observed = &observation{member: member}
			c.observations[member.ID] = observed
		}
		observed.listedAt = now
		group.Go(func() error {
			c.queryReport(ctx, observed)
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	maps.DeleteFunc(c.observations, func(_ wire.MemberID, observed *observation) bool {
		return now.Sub(observed.listedAt) > HistoryWindow
	})
	snapshot := c.buildSnapshot()
	if directoryError != nil {
		snapshot.Warnings = slices.Insert(snapshot.Warnings, 0, "the membership may be outdated: "+directoryError.Error())
	}
	return snapshot, nil
}

// ErrNotFound reports that the requested member or session does not exist.
var ErrNotFound = errors.New("not found")

// MemberDetail is a member with the events that it reported, newest first.
type MemberDetail struct {
	Member
	Events   []Event  `json:"events"`
	Warnings []string `json:"warnings"`
}

// CollectMember queries the node with the given name, or else the gateway.
func (c *Collector) CollectMember(ctx context.Context, name string) (*MemberDetail, error) {
	if err := c.refreshMembers(ctx); err != nil {
		return nil, err
	}
	for _, member := range slices.Backward(c.members) { // Nodes are listed last.
		if member.Name == name {
			observed := &observation{member: member}
			c.queryReport(ctx, observed)
			return &MemberDetail{observed.describeMember(), append([]Event{}, observed.report.Events...), listFingerprintWarnings(c.members)}, nil
		}
	}
	return nil, fmt.Errorf("node or gateway %q: %w", name, ErrNotFound)
}

func (c *Collector) refreshMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	members, err := c.directory.ListMembers(ctx)
	if err != nil {
		return fmt.Errorf("list the members in etcd: %w", err)
	}
	c.members = members
	return nil
}

func (c *Collector) queryReport(ctx context.Context, observed *observation) {
	var report Report
	if observed.err = c.queryMember(ctx, observed.member, ReportPath, &report); observed.err != nil {
		return
	}
	if report.ID != observed.member.ID {
		// The member was restarted, or its address is loopback on another machine.
		observed.err = fmt.Errorf("another process listens on %s", observed.member.AdminURL)
		return
	}
	observed.report = report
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
