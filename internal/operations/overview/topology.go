package overview

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Directory is the part of directory.Client that a Collector uses.
type Directory interface {
	CheckQuorum(ctx context.Context) error
	ProbeCoordinators(ctx context.Context) []directory.CoordinatorStatus
	ReadRoster(ctx context.Context) (directory.Roster, error)
	ReadHistories(ctx context.Context, isNeeded func(wire.MemberID) bool) (map[wire.MemberID][]byte, error)
	ScanKeys(ctx context.Context, keyPrefix string, visit func(key string, record wire.Record)) error
	Call(request wire.DirectoryRequest, done func(wire.DirectoryResult))
}

// CellSource returns a cluster's current cells, and their directories in the same order.
type CellSource func() (*cell.Table, []Directory)

// NewCellSource returns the CellSource that follows set.
func NewCellSource(set *directory.CellSet) CellSource {
	return func() (*cell.Table, []Directory) {
		table, cells := set.GetTable()
		directories := make([]Directory, len(cells))
		for index, current := range cells {
			directories[index] = current.Client
		}
		return table, directories
	}
}

// cellRoster is the best known roster of one cell.
type cellRoster struct {
	cell.Entry
	directory.Roster
	directory Directory
	// isReachable reports that a coordinator answered. Otherwise Roster is from an earlier call.
	isReachable, hasQuorum bool
}

// topology is the membership of all cells.
type topology struct {
	table *cell.Table
	cells []*cellRoster
}

// rosterCache keeps the last roster of each cell, for when none of its coordinators answers.
type rosterCache struct {
	mutex   sync.Mutex
	rosters map[wire.CellID]directory.Roster
}

// readTopology reads all cells at once, so that the timeouts of frozen ones overlap.
func (c *rosterCache) readTopology(ctx context.Context, table *cell.Table, directories []Directory) *topology {
	result := &topology{table: table, cells: make([]*cellRoster, len(directories))}
	var group sync.WaitGroup
	for index, source := range directories {
		group.Go(func() { result.cells[index] = c.readRoster(ctx, table.Entries[index], source) })
	}
	group.Wait()
	return result
}

func (c *rosterCache) readRoster(ctx context.Context, entry cell.Entry, source Directory) *cellRoster {
	// The first read overlaps the timeout of a missing quorum. The second is up to date.
	var roster directory.Roster
	var err error
	var firstRead sync.WaitGroup
	firstContext, cancelFirst := context.WithCancel(ctx)
	defer cancelFirst()
	firstRead.Go(func() { roster, err = source.ReadRoster(firstContext) })
	quorumError := source.CheckQuorum(ctx)
	if quorumError == nil {
		cancelFirst()
	}
	firstRead.Wait()
	if quorumError == nil {
		roster, err = source.ReadRoster(ctx)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.rosters[entry.ID] = roster
	}
	return &cellRoster{Entry: entry, Roster: c.rosters[entry.ID], directory: source, isReachable: err == nil, hasQuorum: quorumError == nil && err == nil}
}

// findCell returns the cell id, or nil.
func (t *topology) findCell(id wire.CellID) *cellRoster {
	for _, current := range t.cells {
		if current.ID == id {
			return current
		}
	}
	return nil
}

func (r *cellRoster) listMembers(kind wire.MemberKind) []*wire.Member {
	return slices.DeleteFunc(slices.Clone(r.Members), func(member *wire.Member) bool { return member.Kind != kind })
}

func (t *topology) listNodes() (nodes []*wire.Member) {
	for _, current := range t.cells {
		nodes = append(nodes, current.listMembers(wire.KindNode)...)
	}
	return nodes
}

// listGateways returns each gateway once, although it registers in every cell. Cells without
// a quorum may list former gateways, so they count only if all cells lack one.
func (t *topology) listGateways() (registered []*wire.Member, departed []directory.RosterEntry) {
	anyHasQuorum := slices.ContainsFunc(t.cells, func(current *cellRoster) bool { return current.hasQuorum })
	members, entries := map[wire.MemberID]*wire.Member{}, map[string]directory.RosterEntry{}
	for _, current := range t.cells {
		if anyHasQuorum && !current.hasQuorum {
			continue
		}
		for _, member := range current.listMembers(wire.KindGateway) {
			members[member.ID] = member
		}
		for _, entry := range current.Departed {
			if entry.Kind == wire.KindGateway && !entries[entry.Name].IsDrained {
				entries[entry.Name] = entry
			}
		}
	}
	for _, member := range members {
		delete(entries, member.Name)
	}
	return slices.Collect(maps.Values(members)), slices.Collect(maps.Values(entries))
}

// describeMembers returns all nodes, followed by the gateways. The registered ones have no State yet.
func (t *topology) describeMembers() (members []Member) {
	for _, current := range t.cells {
		for _, node := range current.listMembers(wire.KindNode) {
			members = append(members, describeRegistered(node, current.ID.String()))
		}
		for _, entry := range current.Departed {
			if entry.Kind == wire.KindNode {
				members = append(members, describeDeparted(entry, current.ID.String()))
			}
		}
	}
	gateways, departed := t.listGateways()
	for _, gateway := range gateways {
		members = append(members, describeRegistered(gateway, ""))
	}
	for _, entry := range departed {
		members = append(members, describeDeparted(entry, ""))
	}
	return members
}
