package overview

import (
	"net/http"
	"strconv"

	"github.com/caldera-inference/tandem/internal/gateway"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// storedSessionsPath serves Gateway.ListStoredSessions for ?tenant= and ?shard=.
const storedSessionsPath = "/v1/stored-sessions"

// MountGateway serves all that a Collector queries of the gateway id, and deletes of the
// session ?key= at SessionsPath.
func MountGateway(server *admin.Server, id wire.MemberID, service *gateway.Gateway) {
	getReport := func() Report {
		stats := service.GetStats()
		return Report{
			ID: id, State: getState(service.IsReady(), stats.Draining), Load: Load{Streams: stats.Streams, Queue: service.GetQueueStatus()},
			Problems: service.ListProblems(), Tenants: service.GetTenantUsage(), Store: service.GetStoreStatus(),
		}
	}
	mountMember(server, service.GetHistory(), getReport, service.ListTenants)
	server.Handle("GET "+storedSessionsPath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		shard, _ := strconv.Atoi(request.FormValue("shard"))
		sizes, err := service.ListStoredSessions(request.Context(), request.FormValue("tenant"), shard)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		api.WriteJSON(writer, sizes)
	}))
	server.Handle("DELETE "+SessionsPath, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := service.DeleteSession(request.Context(), request.FormValue("key")); err != nil {
			http.Error(writer, err.Message, err.Status)
		}
	}))
}
