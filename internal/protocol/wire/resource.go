package wire

// Resource names what a refusal for lack of capacity has exhausted. Errors, status and metrics show it unchanged.
type Resource string

// The resources.
const (
	ResourceSlots Resource = "slots"
	// ResourceMemory is that for a running turn's blocks, and ResourceLogMemory that for logs.
	ResourceMemory    Resource = "memory"
	ResourceLogMemory Resource = "log_memory"
	ResourceLink      Resource = "link"
	// ResourceEngineCache is the engine's own cache, and ResourceRestore what it can import in one takeover.
	ResourceEngineCache Resource = "engine_cache"
	ResourceRestore     Resource = "restore"
	// ResourceBuddy means that no other node is available, or that one has refused without naming a resource.
	ResourceBuddy    Resource = "buddy"
	ResourceUsageLog Resource = "usage_log"
	ResourceDraining Resource = "draining"
	ResourceEngine   Resource = "engine"
	// ResourceRequests is the tenant's share of a member's memory for the requests that have not started their turns.
	ResourceRequests Resource = "requests"
	// ResourceNodes means that no node of the model is available.
	ResourceNodes Resource = "nodes"
	// ResourceCPU is that of the gateway, or of most of its nodes.
	ResourceCPU Resource = "cpu"
	// ResourceQueue is a gateway's memory for waiting requests, and ResourceConnections the tenant's share of its file descriptors.
	ResourceQueue       Resource = "queue"
	ResourceConnections Resource = "connections"
)

// DependsOnSize reports whether a smaller request may be admitted although r is exhausted.
func (r Resource) DependsOnSize() bool {
	switch r {
	case ResourceMemory, ResourceLogMemory, ResourceLink, ResourceEngineCache, ResourceRestore, ResourceRequests:
		return true
	default:
		return false
	}
}
