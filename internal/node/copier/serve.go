package copier

import (
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/peers"
	"github.com/caldera-inference/tandem/internal/protocol/transfer"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// HandleFetch queues the request of a peer.
func (c *Copier) HandleFetch(from *peers.Peer, fetch *wire.Fetch) {
	c.server.HandleFetch(c.services.Now.Monotonic, from.GetEcho(), from.ID, from.Load.MissingBlocks, *fetch)
}

// HandleCorruptBlock drops a block that a peer has received damaged twice.
func (c *Copier) HandleCorruptBlock(message *wire.CorruptBlock) {
	if source := c.services.FindCopy(message.UID); source != nil {
		source.session.QueueReconcile()
		if message.SnapshotKey != (wire.BlockKey{}) {
			source.blocks.DropSnapshotBlock(int(message.Index), message.SnapshotKey)
		} else {
			c.services.Index.DropBlock(source.blocks.GetList(), int(message.Index))
		}
	}
}

func (c *Copier) answerFetch(request *transfer.Request) {
	source, target := c.services.FindCopy(request.UID), c.services.Peers.GetPeer(request.From)
	// A key identifies a block in any epoch, and a prefix copy may start from an outdated record.
	if source == nil || (request.Object == wire.ObjectLog && source.session.GetEpoch() != request.Epoch) { // rule 20
		request.Count = 0
	}
	if request.Object == wire.ObjectLog {
		c.sendChunk(source, target, request)
	} else {
		c.sendBlocks(source, target, request)
	}
}

func (c *Copier) sendChunk(source *Copy, target *peers.Peer, request *transfer.Request) {
	chunk := wire.Chunk{UID: request.UID, Epoch: request.Epoch, Ticket: request.Ticket, Offset: request.First}
	if end := request.First + request.Count; request.Count > 0 {
		// The tokens since the request follow too, or a follower might never catch up.
		if source.log.GetLength()-end <= c.services.Settings.Budget.PushBytes {
			end = source.log.GetLength()
		}
		chunk.Data = source.log.ReadRange(request.First, end)
	}
	target.Send(&chunk)
}

func (c *Copier) sendBlocks(source *Copy, target *peers.Peer, request *transfer.Request) {
	blocks := c.services.Index
	end := request.First
	for end < request.First+request.Count && blocks.GetBlock(source.getList(request.Snapshot), end).Handle != 0 {
		end++
	}
	if end == request.First {
		if request.Count > 0 {
			source.session.QueueReconcile() // another session may have dropped a shared block
		}
		c.sendBlock(target.ID, wire.BlockHeader{Ticket: request.Ticket, IsLast: true}, 0)
		target.ScheduleFrame() // its echo shows that the next request is recent
	}
	for index := request.First; index < end; index++ {
		block := blocks.GetBlock(source.getList(request.Snapshot), index)
		c.sendBlock(target.ID, wire.BlockHeader{
			UID: request.UID, Key: blocks.GetHeaderKey(source.getList(request.Snapshot), index), Checksum: block.Checksum,
			Ticket: request.Ticket, Index: uint32(index), IsLast: index == end-1,
		}, block.Handle)
	}
}

func (c *Copier) sendBlock(to wire.MemberID, header wire.BlockHeader, block blockstore.Handle) {
	size := wire.BlockHeaderSize
	if block != 0 {
		size += c.services.Settings.GetBlockSize()
		c.services.Counters.BlocksSent++
	}
	c.ChargeSent(size)
	c.services.Network.SendBlock(to, header, block)
}
