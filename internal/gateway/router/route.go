package router

import (
	"iter"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// route is the Router's knowledge of one session that has calls.
type route struct {
	key string
	// record is absent or live, never failed.
	record wire.Record
	// adoptedAt is when the route learned of the session of record.
	adoptedAt clock.Monotonic
	calls     []*Call

	directoryBusy bool
	lookupAt      clock.Running
	// absentReplicas lists the members of record that hold nothing of the session.
	absentReplicas []wire.MemberID
}

func (rt *route) setRecord(record wire.Record) {
	rt.record = record
	rt.absentReplicas = nil
}

// isOutdated reports whether the owner in the route's record has answered that it lacks the session.
func (rt *route) isOutdated() bool { return slices.Contains(rt.absentReplicas, rt.record.Owner) }

// hasReader reports whether a call reads, or has asked for, the events from after+1 on or later ones.
func (rt *route) hasReader(after uint64) bool {
	return slices.ContainsFunc(rt.calls, func(call *Call) bool {
		if call.isPoll {
			return false
		}
		if call.isAccepted() {
			return call.cursor >= after
		}
		return call.request.Operation == wire.OperationRead && call.request.After >= after
	})
}

// routeTable owns the routes, and the records of the sessions that recently had one.
type routeTable struct {
	links *linkTable

	byKey map[string]*route
	list  []*route // in a deterministic order
	cache recordCache
}

func (t *routeTable) getRoute(key string) *route {
	rt := t.byKey[key]
	if rt == nil {
		rt = &route{key: key, record: t.cache.takeRecord(key), adoptedAt: t.links.GetTime()}
		t.byKey[key] = rt
		t.list = append(t.list, rt)
	}
	return rt
}

func (t *routeTable) removeUnusedRoutes() {
	t.cache.expireRecords(t.links.GetRunTime())
	t.list = slices.DeleteFunc(t.list, func(rt *route) bool {
		if len(rt.calls) > 0 || rt.directoryBusy {
			return false
		}
		delete(t.byKey, rt.key)
		if rt.record.Exists() {
			t.cache.putRecord(t.links.GetRunTime(), rt.key, rt.record)
		}
		return true
	})
}

// listCallsTo iterates over the calls whose request target has.
func (t *routeTable) listCallsTo(target *node) iter.Seq[*Call] {
	return func(yield func(*Call) bool) {
		for _, rt := range t.list {
			for _, call := range rt.calls {
				if call.target == target && !yield(call) {
					return
				}
			}
		}
	}
}
