package overviewtest

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Cell implements overview.Directory.
type Cell struct {
	// State is cell.Active by default.
	State          cell.State
	Members        []*wire.Member
	Departed       []directory.RosterEntry
	Coordinators   []directory.CoordinatorStatus
	Records        map[string]wire.Record
	Histories      map[wire.MemberID][]byte
	DirectoryError error
	// Delay precedes the results of CheckQuorum and ReadRoster.
	Delay time.Duration
}

// CheckQuorum implements overview.Directory.
func (c *Cell) CheckQuorum(context.Context) error {
	time.Sleep(c.Delay)
	return c.DirectoryError
}

// ProbeCoordinators implements overview.Directory.
func (c *Cell) ProbeCoordinators(context.Context) []directory.CoordinatorStatus {
	return c.Coordinators
}

// ReadRoster implements overview.Directory.
func (c *Cell) ReadRoster(ctx context.Context) (directory.Roster, error) {
	return directory.Roster{Members: slices.Clone(c.Members), Departed: c.Departed}, c.CheckQuorum(ctx)
}

// ReadHistories implements overview.Directory.
func (c *Cell) ReadHistories(_ context.Context, isNeeded func(wire.MemberID) bool) (map[wire.MemberID][]byte, error) {
	values := map[wire.MemberID][]byte{}
	for id, value := range c.Histories {
		if isNeeded(id) {
			values[id] = value
		}
	}
	return values, c.DirectoryError
}

// ScanKeys implements overview.Directory.
func (c *Cell) ScanKeys(_ context.Context, keyPrefix string, visit func(string, wire.Record)) error {
	for key, record := range c.Records {
		if strings.HasPrefix(key, keyPrefix) {
			visit(key, record)
		}
	}
	return c.DirectoryError
}

// Call implements overview.Directory for reads.
func (c *Cell) Call(request wire.DirectoryRequest, done func(wire.DirectoryResult)) {
	done(wire.DirectoryResult{Record: c.Records[request.Key], Err: c.DirectoryError})
}
