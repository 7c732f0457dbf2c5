package overview

import (
	"maps"
	"net/http"
	"slices"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/node"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/operations/admin"
)

// The admin endpoints that a Collector queries.
const (
	ReportPath   = "/v1/status"         // a member's Report
	EventsPath   = "/v1/status/events"  // a member's events of the session ?key=
	SearchPath   = "/v1/status/search"  // a member's SearchResult for each ?id=
	ReplicaPath  = "/v1/status/replica" // a node's session.Summary of the session ?key=, or null
	SessionsPath = "/v1/sessions"       // a node's SessionList, of all tenants or of ?tenant=
)

// SessionList describes the sessions of which a node is owner or buddy.
type SessionList struct {
	Sessions []session.Summary `json:"sessions"`
}

// SearchResult is what one member knows of some IDs.
type SearchResult struct {
	// Tenants names those that may have a session with such an ID.
	Tenants []string `json:"tenants"`
	// Keys are those of the sessions with such an ID for which the member has events.
	Keys     []string           `json:"keys"`
	Requests []*history.Request `json:"requests"`
}

// mountMember serves the result of getReport and the events of recorder. listTenants returns
// the names of the tenants that the member knows.
func mountMember(server *admin.Server, recorder *history.Recorder, getReport func() Report, listTenants func() []string) {
	server.HandleJSON("GET "+ReportPath, func() any {
		report := getReport()
		report.Summaries = recorder.GetSummaries()
		return report
	})
	server.HandleQuery("GET "+EventsPath, func(request *http.Request) any {
		requestedKey := request.FormValue("key")
		return recorder.ListEvents(func(key string) bool { return key == requestedKey })
	})
	server.HandleQuery("GET "+SearchPath, func(request *http.Request) any {
		result := searchHistory(recorder, request.URL.Query()["id"])
		result.Tenants = listTenants()
		return result
	})
}

func searchHistory(recorder *history.Recorder, ids []string) (result SearchResult) {
	for _, id := range ids {
		result.Requests = append(result.Requests, recorder.Requests.FindRequests(id)...)
	}
	hasID := func(key string) bool {
		_, id := tenant.SplitKey(key)
		return slices.Contains(ids, id)
	}
	for _, event := range recorder.ListEvents(hasID) {
		result.Keys = append(result.Keys, event.Key)
	}
	result.Keys = sortDistinct(result.Keys)
	return result
}

// MountNode serves all that a Collector queries of a node.
func MountNode(server *admin.Server, service *node.Node) {
	listTenants := func() []string { return slices.Collect(maps.Keys(service.GetTenantUsage())) }
	mountMember(server, service.GetHistory(), func() Report { return newNodeReport(service) }, listTenants)
	server.HandleQuery("GET "+ReplicaPath, func(request *http.Request) any {
		if summary, exists := service.GetSession(request.FormValue("key")); exists {
			return summary
		}
		return nil
	})
	server.HandleQuery("GET "+SessionsPath, func(request *http.Request) any {
		var keyPrefix string
		if query := request.URL.Query(); query.Has("tenant") {
			keyPrefix = tenant.Tenant{Name: query.Get("tenant")}.MakeKey("")
		}
		return SessionList{service.ListSessions(request.Context(), keyPrefix)}
	})
}

func newNodeReport(service *node.Node) Report {
	config, stats := service.GetConfig(), service.GetStats()
	report := Report{
		ID:    config.Self.ID,
		State: getState(stats.IsReady, stats.Draining),
		Load: Load{
			Streams: stats.Generating, MaxStreams: config.MaxStreams, BuddyCount: config.BuddyCount,
			Headroom: stats.Headroom, HeadroomResource: stats.HeadroomResource, AwaitingMemory: stats.AwaitingMemory,
			Owned: stats.Owned, Cached: stats.Cached, Backed: stats.BuddyCount, Standing: stats.StandbyCount, SameRack: stats.SameRack,
			Repairing: stats.Repairing, Deferred: stats.Deferred, Ownerless: stats.Ownerless, RepairBacklogBytes: stats.RepairBacklogBytes,
			HeldBytes: stats.HeldBytes, LogBytes: stats.LogBytes, ReservedBytes: stats.ReservedBytes, MemoryBytes: config.MemoryBytes,
		},
	}
	report.Load.MaxReservedBytes, report.Load.MaxLogBytes = service.GetNewSessionLimits()
	if stats.EngineStuck {
		report.State = StateEngineStuck
	}
	for _, err := range []error{service.CheckDrainProgress(), service.CheckStore()} {
		if err != nil {
			report.Problems = append(report.Problems, err.Error())
		}
	}
	return report
}
