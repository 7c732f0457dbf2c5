package nodecmd

import (
	"os"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/engine/remote"
	"github.com/caldera-inference/tandem/internal/operations/admin"
)

func describeEngine(modelEngine engine.Engine) admin.EngineStatus {
	status := admin.EngineStatus{NodePID: os.Getpid(), Models: modelEngine.Info().Models, IsExact: modelEngine.Info().IsExact}
	if process, isRemote := modelEngine.(*remote.Engine); isRemote {
		status.EnginePID = process.GetPID()
	}
	return status
}
