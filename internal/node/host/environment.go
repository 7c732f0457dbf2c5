package host

import (
	"github.com/caldera-inference/tandem/internal/node/copier"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/intake"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/node/session/runner"
	"github.com/caldera-inference/tandem/internal/node/storage"
	"github.com/caldera-inference/tandem/internal/node/telemetry"
	"github.com/caldera-inference/tandem/internal/protocol/directoryclient"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Environment performs a Host's effects. No method blocks or calls back into
// the Host; results arrive through later calls of the Host's Handle methods.
type Environment interface {
	link.Network
	copier.Network
	// Host.HandleDirectoryResult completes each request.
	directoryclient.Directory
	// Host.HandleDiskJob completes each job. There are none without nodeconfig.Config.DiskBytes.
	diskcache.Device
	// Host.HandleStoreJob completes each job. There are none without a wire.Member.Store.
	storage.Device
	// Host.HandleRendered completes each job.
	intake.Renderer
	// The engine's events go to Host.HandleOutputs.
	runner.Engine
	// RestartEngine stops the engine, if it can. Host.HandleEngineFailure then follows, with cause.
	RestartEngine(cause error)
	// Report publishes an event for logs and metrics.
	Report(event telemetry.Event)
}

// meteredNetwork charges the frames to other nodes to the link budget.
type meteredNetwork struct {
	link.Network
	services *session.Services
}

func (m meteredNetwork) SendFrame(id wire.MemberID, frame []byte) {
	if m.services.Peers.IsNode(id) {
		m.services.Copier.ChargeSent(len(frame))
	}
	m.Network.SendFrame(id, frame)
}
