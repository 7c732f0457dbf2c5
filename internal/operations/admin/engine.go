package admin

// EnginePath is the path of a node's EngineStatus.
const EnginePath = "/v1/engine"

// EngineStatus describes a node's engine.
type EngineStatus struct {
	NodePID int `json:"pid"`
	// EnginePID is 0 unless an engine process is ready.
	EnginePID int      `json:"engine_pid,omitempty"`
	Models    []string `json:"models"`
	IsExact   bool     `json:"is_exact"`
}
