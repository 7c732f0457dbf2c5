package overview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// listingTimeout replaces memberTimeout for a node's SessionList, which it builds slowly.
const listingTimeout = 10 * time.Second

// ListedSession is one session of a tenant.
type ListedSession struct {
	ID string `json:"id"`
	// State is that of a Session, or "stored" for one that is only in the store.
	State string `json:"state"`
	Cell  string `json:"cell"`
	// The remaining fields are unset without a reply from the owner.
	Owner         string `json:"owner,omitempty"`
	ContextTokens int    `json:"context_tokens"`
	// MemoryBytes is the size of one complete copy.
	MemoryBytes int64 `json:"memory_bytes"`
	// StoredBytes is the size of its objects in the store.
	StoredBytes int64 `json:"stored_bytes,omitempty"`

	// IsKeptInStore is that of the owner's session.Summary.
	IsKeptInStore bool `json:"-"`
}

// ListSessions returns all sessions of a tenant, the largest first. With an error, it lacks
// those of the cells, or of the store, that the error names.
func (c *Collector) ListSessions(ctx context.Context, tenantName string) ([]ListedSession, error) {
	cells := c.readTopology(ctx).cells
	lists, failures := make([][]ListedSession, len(cells)), make([]error, len(cells))
	var group sync.WaitGroup
	for index, current := range cells {
		group.Go(func() { lists[index], failures[index] = c.listCellSessions(ctx, current, tenantName) })
	}
	group.Wait()
	sessions := append([]ListedSession{}, slices.Concat(lists...)...)
	if slices.ContainsFunc(cells, (*cellRoster).hasStore) {
		sizes, err := c.listStoredSizes(ctx, tenantName)
		sessions, failures = addStoredSessions(sessions, sizes), append(failures, err)
	}
	slices.SortFunc(sessions, func(a, b ListedSession) int {
		return cmp.Or(cmp.Compare(b.MemoryBytes, a.MemoryBytes), cmp.Compare(b.StoredBytes, a.StoredBytes), cmp.Compare(a.ID, b.ID))
	})
	return sessions, errors.Join(failures...)
}

// FindKeptInStore returns, for the sessions of the cell id with keys, whether their owners report that the store has all their turns.
func (c *Collector) FindKeptInStore(ctx context.Context, id wire.CellID, keys []string) (map[string]bool, error) {
	tenantNames, isKept := map[string]bool{}, map[string]bool{}
	for _, key := range keys {
		tenantName, _ := tenant.SplitKey(key)
		tenantNames[tenantName] = true
	}
	for _, current := range c.readTopology(ctx).cells {
		if current.ID != id || !current.hasStore() {
			continue
		}
		for tenantName := range tenantNames {
			sessions, err := c.listCellSessions(ctx, current, tenantName)
			if err != nil {
				return nil, err
			}
			for _, listed := range sessions {
				isKept[tenant.Tenant{Name: tenantName}.MakeKey(listed.ID)] = listed.IsKeptInStore
			}
		}
	}
	return isKept, nil
}

func (r *cellRoster) hasStore() bool {
	return slices.ContainsFunc(r.Members, func(member *wire.Member) bool { return member.Store != "" })
}

// listStoredSizes returns the stored bytes of the tenant's sessions by their IDs. It must follow the listing of the
// cells, because a session leaves its cell only once it is in the store.
func (c *Collector) listStoredSizes(ctx context.Context, tenantName string) (map[string]int64, error) {
	gatewayURL, err := c.FindGatewayURL(ctx)
	if err != nil {
		return nil, fmt.Errorf("the store: %w", err)
	}
	const concurrency, shardTimeout = 16, time.Minute
	shards, failures := make([]map[string]int64, sessionstore.ShardCount), make([]error, sessionstore.ShardCount)
	runQueries(len(shards), concurrency, func(shard int) {
		ctx, cancel := context.WithTimeout(ctx, shardTimeout)
		defer cancel()
		location := fmt.Sprintf("%s%s?tenant=%s&shard=%d", gatewayURL, storedSessionsPath, url.QueryEscape(tenantName), shard)
		if err := c.client.GetJSON(ctx, location, &shards[shard]); err != nil {
			failures[shard] = fmt.Errorf("the store: %w", err)
		}
	})
	sizes := map[string]int64{}
	for _, shard := range shards {
		for key, size := range shard {
			_, id := tenant.SplitKey(key)
			sizes[id] = size
		}
	}
	return sizes, cmp.Or(failures...)
}

// addStoredSessions consumes sizes.
func addStoredSessions(sessions []ListedSession, sizes map[string]int64) []ListedSession {
	for index := range sessions {
		sessions[index].StoredBytes = sizes[sessions[index].ID]
		delete(sizes, sessions[index].ID)
	}
	for id, size := range sizes {
		sessions = append(sessions, ListedSession{ID: id, State: "stored", StoredBytes: size})
	}
	return sessions
}

// listCellSessions takes the sessions from the directory, which also has those of dead nodes,
// and their details from the owners.
func (c *Collector) listCellSessions(ctx context.Context, current *cellRoster, tenantName string) (sessions []ListedSession, err error) {
	if err := checkQuorums(current); err != nil {
		return nil, err
	}
	indexesByOwner := map[wire.MemberID]map[string]int{}
	err = current.directory.ScanKeys(ctx, tenant.Tenant{Name: tenantName}.MakeKey(""), func(key string, record wire.Record) {
		if record.Pointer != nil {
			return
		}
		if indexesByOwner[record.Owner] == nil {
			indexesByOwner[record.Owner] = map[string]int{}
		}
		indexesByOwner[record.Owner][key] = len(sessions)
		_, id := tenant.SplitKey(key)
		sessions = append(sessions, ListedSession{ID: id, State: getRecordState(&record), Cell: current.ID.String()})
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", current.ID, err)
	}
	owners := slices.DeleteFunc(current.listMembers(wire.KindNode), func(node *wire.Member) bool { return indexesByOwner[node.ID] == nil })
	runQueries(len(owners), c.concurrency, func(ownerIndex int) {
		ctx, cancel := context.WithTimeout(ctx, listingTimeout)
		defer cancel()
		owner := owners[ownerIndex]
		var list SessionList
		_ = c.client.GetJSON(ctx, owner.AdminURL+SessionsPath+"?tenant="+url.QueryEscape(tenantName), &list) // Its sessions stay unknown.
		for _, summary := range list.Sessions {
			if index, isOwned := indexesByOwner[owner.ID][summary.Key]; isOwned {
				listed := &sessions[index]
				listed.State, listed.Owner = getSummaryState(&summary), summary.Owner
				listed.ContextTokens, listed.MemoryBytes = summary.ContextTokens, summary.ReservedBytes
				listed.IsKeptInStore = summary.IsKeptInStore
			}
		}
	})
	return sessions, nil
}

// FindGatewayURL returns the admin URL of a gateway that responds, if possible a ready one.
func (c *Collector) FindGatewayURL(ctx context.Context) (string, error) {
	gateways := slices.DeleteFunc(c.readTopology(ctx).describeMembers(), func(member Member) bool { return member.Kind != wire.KindGateway })
	c.collectReports(ctx, gateways)
	gateways = slices.DeleteFunc(gateways, func(gateway Member) bool { return gateway.Load == nil })
	if len(gateways) == 0 {
		return "", errors.New("no gateway responds")
	}
	return gateways[max(slices.IndexFunc(gateways, isReady), 0)].AdminURL, nil
}
