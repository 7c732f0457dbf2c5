// Package overviewtest provides a synthetic cluster for tests.
package overviewtest

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/operations/overview"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Cluster implements overview.AdminClient without a network.
// Its fields may be changed only between collections.
type Cluster struct {
	// Cell has all members, and is the only cell until DivideIntoCells.
	Cell
	// Responses is indexed by URL. A query of any other URL is never answered.
	Responses map[string]any
	// QueryCount counts all queries, and MaxPendingCount the most unanswered at once.
	QueryCount, MaxPendingCount int

	cells        []*Cell
	mutex        sync.Mutex
	pendingCount int
}

// NewCluster returns a cluster of healthy nodes, which are assigned to racks round-robin.
func NewCluster(nodeCount, rackCount int) *Cluster {
	c := &Cluster{Responses: map[string]any{}}
	c.cells = []*Cell{&c.Cell}
	for index := range nodeCount {
		name, streams := fmt.Sprint("node-", index), 100+index*37%61
		member := &wire.Member{
			ID: wire.MemberID(index + 1), Kind: wire.KindNode, Name: name, Rack: fmt.Sprint("rack-", index%rackCount),
			AdminURL: "http://" + name + ".invalid", Fingerprint: "model-1",
		}
		c.Members = append(c.Members, member)
		c.Responses[member.AdminURL+overview.ReportPath] = &overview.Report{ID: member.ID, State: overview.StateReady, Load: overview.Load{
			Streams: streams, MaxStreams: 192, Headroom: 184 - streams, Owned: streams, Backed: streams,
			HeldBytes: int64(streams) * 820e6, MemoryBytes: 256 << 30,
		}}
	}
	return c
}

// AddGateway appends a ready gateway to Members.
func (c *Cluster) AddGateway() {
	member := &wire.Member{ID: wire.MemberID(len(c.Members) + 1), Kind: wire.KindGateway, Name: "gateway-0", AdminURL: "http://gateway-0.invalid"}
	c.Members = append(c.Members, member)
	c.Responses[member.AdminURL+overview.ReportPath] = &overview.Report{ID: member.ID, State: overview.StateReady}
}

// GetReport returns the modifiable report of Members[index].
func (c *Cluster) GetReport(index int) *overview.Report {
	return c.Responses[c.Members[index].AdminURL+overview.ReportPath].(*overview.Report)
}

// SilenceMember makes Members[index] stop answering.
func (c *Cluster) SilenceMember(index int) {
	delete(c.Responses, c.Members[index].AdminURL+overview.ReportPath)
}

// DivideIntoCells gives each of count cells a range of the nodes, and every gateway.
func (c *Cluster) DivideIntoCells(count int) []*Cell {
	nodeCount := slices.IndexFunc(c.Members, func(member *wire.Member) bool { return member.Kind == wire.KindGateway })
	c.cells = nil
	for nodes := range slices.Chunk(c.Members[:nodeCount], nodeCount/count) {
		added := &Cell{Members: slices.Concat(nodes, c.Members[nodeCount:])}
		for index := range 3 {
			added.Coordinators = append(added.Coordinators, directory.CoordinatorStatus{Name: fmt.Sprint("coordinator-", 3*len(c.cells)+index)})
		}
		c.cells = append(c.cells, added)
	}
	return c.cells
}

// ListCells is an overview.CellSource.
func (c *Cluster) ListCells() (table *cell.Table, directories []overview.Directory) {
	table = &cell.Table{}
	for index, current := range c.cells {
		table.Entries = append(table.Entries, cell.Entry{ID: wire.CellID(index), State: cmp.Or(current.State, cell.Active)})
		directories = append(directories, current)
	}
	return table, directories
}

// GetJSON implements overview.AdminClient.
func (c *Cluster) GetJSON(ctx context.Context, url string, target any) error {
	c.addCounts(1, 1)
	defer c.addCounts(0, -1)
	response, exists := c.Responses[url]
	if !exists {
		<-ctx.Done()
		return ctx.Err()
	}
	encoded, err := json.Marshal(response)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, target)
}

func (c *Cluster) addCounts(queryCount, pendingCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.QueryCount += queryCount
	c.pendingCount += pendingCount
	c.MaxPendingCount = max(c.MaxPendingCount, c.pendingCount)
}
