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
	// ResourceRequests is the tenant's share of the memory for calls that are not rendered yet.
	ResourceRequests Resource = "requests"
)
