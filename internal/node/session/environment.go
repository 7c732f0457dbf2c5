package session

import (
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/generation"
	"github.com/caldera-inference/tandem/internal/protocol/arbiter"
	"github.com/caldera-inference/tandem/internal/protocol/link"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Environment performs a Host's effects. No method blocks or calls back into
// the Host; results arrive through later calls of the Host's Handle methods.
type Environment interface {
	link.Network
	// CallDirectory starts a request; Host.HandleDirectoryResult completes it.
	arbiter.Directory
	// SendBlock sends header and block on the block connection to peer, holding
	// its own reference to block meanwhile. A zero block sends only the header.
	SendBlock(peer wire.MemberID, header wire.BlockHeader, block blockstore.Handle)
	// StartDiskJob is called only with Config.DiskBytes; Host.HandleDiskJob completes it.
	diskcache.Device
	// Render sets job.Tokens or job.Err; Host.HandleRendered completes it.
	Render(job *RenderJob)
	// SendCommands passes commands to the engine, whose events go to Host.HandleOutputs.
	// Before it returns, it takes its own reference to each of their blocks.
	SendCommands(commands []generation.Command)
	// Report publishes an event for logs and metrics.
	Report(event Event)
}

// RenderJob converts the input of a request to tokens.
type RenderJob struct {
	Model   string
	Request *wire.Request

	Tokens []uint32
	Err    error

	call *call
}
