package sim

import (
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// emptyStores passes stores from one run to the next, because mapping memory
// costs more than a run's events.
var emptyStores = make(chan *blockstore.Store, 1024)

func takeStore() *blockstore.Store {
	select {
	case store := <-emptyStores:
		return store
	default:
		store, err := blockstore.New(storedBlockSize, storeBlocks*storedBlockSize)
		requireNoError(err)
		return store
	}
}

func (n *node) recycleStore() {
	n.engine.executor.ReleaseSequences()
	for _, handle := range n.listHeldBlocks() {
		for range n.heldBlocks[handle].referenceCount {
			n.store.Release(handle)
		}
	}
	destination := emptyStores
	if n.store.CountReferenced() > 0 {
		destination = nil
	}
	select {
	case destination <- n.store:
	default:
		requireNoError(n.store.Close())
	}
}

// blockOrigin travels with a block.
type blockOrigin struct {
	// checksum is what a receiver computes. Changing it models corruption that the engine's
	// probes happen to miss.
	checksum uint64
	// tenantIndex is that of the session for which an engine computed the block.
	tenantIndex  uint8
	isOfSnapshot bool
}

// heldBlock describes a block to which the Host has a reference.
type heldBlock struct {
	blockOrigin
	// number counts the node's blocks from 1. Handles differ between two runs of one seed,
	// and so must not order anything.
	number int
	// referenceCount exceeds 1 only for a window that several snapshots share.
	referenceCount int
}

func (n *node) listHeldBlocks() (handles []blockstore.Handle) {
	for handle, block := range n.heldBlocks {
		if block.referenceCount > 0 {
			handles = append(handles, blockstore.Handle(handle))
		}
	}
	return handles
}

// trackBlock notes that the Host receives a reference to handle, and returns the block's first origin.
func (n *node) trackBlock(handle blockstore.Handle, origin blockOrigin) blockOrigin {
	n.blockCount++
	n.heldCount++
	n.heldBlocks = append(n.heldBlocks, make([]heldBlock, max(int(handle)+1-len(n.heldBlocks), 0))...)
	held := &n.heldBlocks[handle]
	if held.referenceCount == 0 {
		*held = heldBlock{blockOrigin: origin, number: n.blockCount}
	}
	held.referenceCount++
	return held.blockOrigin
}

func (n *node) getHeldBlock(handle blockstore.Handle) *heldBlock {
	if int(handle) >= len(n.heldBlocks) || n.heldBlocks[handle].referenceCount == 0 {
		n.world.failCheck("block reference", "%s uses block %d without a reference", n.member.Name, handle)
	}
	return &n.heldBlocks[handle]
}

// ReleaseBlock implements host.Environment.
func (n *node) ReleaseBlock(handle blockstore.Handle) {
	n.getHeldBlock(handle).referenceCount--
	n.heldCount--
	n.store.Release(handle)
}

// sentBlock is a header in transit, with its block if hasData.
type sentBlock struct {
	blockOrigin
	header  wire.BlockHeader
	data    [storedBlockSize]byte
	hasData bool
}

// SendBlock implements host.Environment.
func (n *node) SendBlock(id wire.MemberID, header wire.BlockHeader, handle blockstore.Handle) {
	w := n.world
	n.unsentBlocks = append(n.unsentBlocks, sentBlock{header: header, hasData: handle != 0})
	n.unsentBytes += wire.BlockHeaderSize + packetOverhead
	sent := &n.unsentBlocks[len(n.unsentBlocks)-1]
	if sent.hasData {
		sent.blockOrigin = n.getHeldBlock(handle).blockOrigin
		copy(sent.data[:], n.store.GetBytes(handle))
		n.unsentBytes += w.config.Engine.BlockSize
	}
	if w.trace != nil {
		w.writeTrace("%s>%s %v", n.member.Name, w.processes[id].member.Name, header)
	}
	if w.isTampered() {
		w.network.alterHeader(&sent.header)
	}
	if header.IsLast || !w.batchesBlocks {
		n.flushBlocks(id)
	}
}

func (n *node) flushBlocks(id wire.MemberID) {
	w, blocks, size := n.world, n.unsentBlocks, n.unsentBytes-packetOverhead
	n.unsentBlocks = nil
	n.unsentBytes = 0
	if !w.isTampered() {
		w.fireTriggers(triggerBlock, n.process, w.processes[id])
	}
	if w.observer != nil {
		w.observer.recordBlocks(n.member.ID, id, blocks)
	}
	n.sendPacket(id, blockChannel, size, func(now clock.Monotonic, peer *process, isCorrupt bool) {
		if peer.node == nil {
			return // a gateway accepts no block connection
		}
		for _, sent := range blocks {
			if sent.isOfSnapshot && w.dropsSnapshots {
				sent.hasData = false
			}
			if sent.hasData && peer.node.disk.hasBlock(sent.checksum) {
				w.counts["disk blocks fetched again"]++
			}
			peer.node.host.HandleBlock(now, n.member.ID, sent.header, peer.node.receiveBlock(sent, isCorrupt))
		}
	})
}

func (n *node) receiveBlock(sent sentBlock, isCorrupt bool) blockstore.Block {
	if !sent.hasData {
		return blockstore.Block{}
	}
	handle, err := n.store.Allocate()
	requireNoError(err)
	if isCorrupt {
		sent.data[0]++
		sent.checksum = n.world.random.Uint64()
	}
	copy(n.store.GetBytes(handle), sent.data[:])
	n.trackBlock(handle, sent.blockOrigin)
	return blockstore.Block{Handle: handle, Checksum: sent.checksum}
}
