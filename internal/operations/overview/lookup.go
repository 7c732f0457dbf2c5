package overview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// maxIDSize exceeds the ID of every session, response and request.
	maxIDSize = 256
	// readConcurrency limits the record reads of one lookup, which has one for each tenant.
	readConcurrency = 256
)

// ErrAmbiguous reports that an ID belongs to several sessions.
var ErrAmbiguous = errors.New("matches several sessions")

// objectIDPattern matches the IDs of the model APIs, which contain a session ID.
var objectIDPattern = regexp.MustCompile(`^(?:resp|msg|chatcmpl|cmpl|fc|rs)[_-](.+?)(?:_\d+(?:-\d+)?)*$`)

// location is what the directory knows of a key.
type location struct {
	key    string
	record wire.Record
	// cell is nil unless record exists.
	cell *cellRoster
	// err reports that the record may exist in a cell without a quorum.
	err error
}

// locateRecord reads the home cells of key, and follows a pointer.
func (t *topology) locateRecord(key string) location {
	found := location{key: key}
	for ids := t.table.ListHomes(key); len(ids) > 0; ids = ids[1:] {
		current := t.findCell(ids[0])
		if current == nil {
			continue
		}
		record, err := current.readRecord(key)
		if record.Pointer != nil && t.findCell(record.Pointer.Cell) != nil {
			current = t.findCell(record.Pointer.Cell)
			record, err = current.readRecord(key)
		}
		if record.Exists() && record.Pointer == nil {
			return location{key: key, record: record, cell: current}
		}
		found.err = cmp.Or(found.err, err)
	}
	return found
}

// readRecord returns a possibly outdated record with its error. Without a quorum, which is when
// streams stay paused, that has to do.
func (r *cellRoster) readRecord(key string) (wire.Record, error) {
	request, err := wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key}, checkQuorums(r)
	if !r.isReachable {
		return wire.Record{}, err
	}
	if err != nil {
		request.Action = wire.DirectoryReadStale
	}
	results := make(chan wire.DirectoryResult, 1)
	r.directory.Call(request, func(result wire.DirectoryResult) { results <- result })
	result := <-results
	if result.Err != nil {
		err = fmt.Errorf("%s: %w", r.ID, ErrNoQuorum)
	}
	return result.Record, err
}

// lookup resolves an ID, as a customer quotes it, to the key of a session.
type lookup struct {
	// tenantName, if set, selects among the tenants. Its letter case matters only for a tie.
	tenantName string
	// ids holds the readings of the ID. The literal one is first, because a client may choose a
	// session ID such as msg_1.
	ids []string
	// known is the sum of the members' answers.
	known SearchResult
}

func newLookup(tenantName, quotedID string) (*lookup, error) {
	id := strings.TrimFunc(quotedID, func(character rune) bool {
		return character != '_' && character != '-' && !unicode.In(character, unicode.Letter, unicode.Digit)
	})
	l := &lookup{tenantName: strings.TrimSpace(tenantName), ids: slices.Compact([]string{strings.TrimSpace(quotedID), id})}
	if size := max(len(l.ids[0]), len(l.tenantName)); size >= maxIDSize {
		return nil, fmt.Errorf("%w: an ID or tenant has fewer than %d bytes, but this one has %d", ErrNotFound, maxIDSize, size)
	}
	if match := objectIDPattern.FindStringSubmatch(id); match != nil {
		l.ids = append(l.ids, match[1])
	}
	l.known.Tenants = []string{l.tenantName}
	return l, nil
}

// searchMembers adds the answers of members to l.known.
func (c *Collector) searchMembers(ctx context.Context, l *lookup, members []*wire.Member) {
	path, results := SearchPath+"?"+url.Values{"id": l.ids}.Encode(), make([]SearchResult, len(members))
	runQueries(len(members), c.concurrency, func(index int) {
		_ = queryMember(ctx, c.client, members[index].AdminURL, path, &results[index]) // Another member may know as much.
	})
	for _, result := range results {
		l.known.Tenants = append(l.known.Tenants, result.Tenants...)
		l.known.Keys = append(l.known.Keys, result.Keys...)
		l.known.Requests = append(l.known.Requests, result.Requests...)
	}
	l.known.Tenants = sortDistinct(l.known.Tenants)
}

func (l *lookup) matchesTenant(key string) bool {
	name, _ := tenant.SplitKey(key)
	return l.tenantName == "" || strings.EqualFold(name, l.tenantName)
}

// findSessions returns the sessions of the first reading that has any. Without one, the error
// reports a cell that could not be read.
func (l *lookup) findSessions(cluster *topology) (found []location, err error) {
	for _, id := range l.ids {
		locations := make([]location, len(l.known.Tenants))
		runQueries(len(locations), readConcurrency, func(index int) {
			if key := (tenant.Tenant{Name: l.known.Tenants[index]}).MakeKey(id); l.matchesTenant(key) {
				locations[index] = cluster.locateRecord(key)
			}
		})
		for _, candidate := range locations {
			err = cmp.Or(err, candidate.err)
			if candidate.record.Exists() || slices.Contains(l.known.Keys, candidate.key) {
				found = append(found, candidate)
			}
		}
		if len(found) > 0 {
			return found, nil
		}
	}
	requests := l.listLatestRequests()
	for _, name := range slices.Sorted(maps.Keys(requests)) {
		found = append(found, cluster.locateRecord(requests[name].Key))
	}
	return found, err
}

// listLatestRequests returns each tenant's latest request with the ID, which a retry may repeat.
func (l *lookup) listLatestRequests() map[string]*history.Request {
	latest := map[string]*history.Request{}
	for _, request := range l.known.Requests {
		name, _ := tenant.SplitKey(request.Key)
		if l.matchesTenant(request.Key) && (latest[name] == nil || request.Time.After(latest[name].Time)) {
			latest[name] = request
		}
	}
	return latest
}

// resolveLookup asks the gateways, which know every tenant and request. Only if that finds
// nothing does it ask all nodes.
func (c *Collector) resolveLookup(ctx context.Context, l *lookup, cluster *topology) (location, error) {
	gateways, _ := cluster.listGateways()
	c.searchMembers(ctx, l, gateways)
	found, err := l.findSessions(cluster)
	if len(found) == 0 {
		c.searchMembers(ctx, l, cluster.listNodes())
		found, err = l.findSessions(cluster)
	}
	if len(found) == 0 {
		return location{}, cmp.Or(err, fmt.Errorf("session or request %q: %w; it never existed, or has ended and no member remembers it", l.ids[0], ErrNotFound))
	}
	var tenantNames []string
	for _, candidate := range found {
		name, _ := tenant.SplitKey(candidate.key)
		if name == l.tenantName || len(found) == 1 {
			return candidate, nil
		}
		tenantNames = append(tenantNames, name)
	}
	return location{}, fmt.Errorf("%q %w; select one of the tenants %s", l.ids[0], ErrAmbiguous, formatNames(tenantNames))
}
