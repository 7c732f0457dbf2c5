package link

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/detector"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// MaxReusedFrameSize is the size of the largest frame whose memory a Table uses again.
const MaxReusedFrameSize = frameSplitSize

// Network carries frames between members. It may lose, duplicate or reorder
// them, but not alter them. No method blocks or calls back into its caller.
type Network interface {
	// SendFrame sends frame on the control connection to peer, connecting first
	// if necessary. It may retain only a frame longer than MaxReusedFrameSize.
	SendFrame(peer wire.MemberID, frame []byte)
	// IsSending reports whether bytes from peer have reached this machine within
	// period, read or not, on a connection that works in both directions.
	IsSending(peer wire.MemberID, period time.Duration) bool
	// SamplePath describes the connections to peer since the previous call.
	SamplePath(peer wire.MemberID) detector.PathSample
	// Disconnect closes the connections to a peer that is no longer in use.
	Disconnect(peer wire.MemberID)
}
