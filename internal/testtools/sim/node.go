package sim

import (
	"bytes"
	"fmt"
	"time"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/session"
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
	for handle := range n.heldBlocks {
		n.store.Release(handle)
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

// node implements session.Environment.
type node struct {
	*process
	engine *simulatedEngine
	index  int
	host   *session.Host
	store  *blockstore.Store
	// checksums holds what a receiver computes for each stored block. Changing one
	// models corruption that the engine's probes happen to miss.
	checksums map[blockstore.Handle]uint64
	// heldBlocks numbers the blocks to which the Host has a reference, from 1.
	heldBlocks map[blockstore.Handle]int
	blockCount int

	sentBytes, receivedBytes trafficLog
	isDraining               bool
}

func (w *world) startNode(index int) {
	if previous := w.nodes[index]; previous != nil {
		previous.isPoweredOff = false
	}
	config := w.config
	p := w.newProcess(wire.Member{
		Kind: wire.KindNode, Name: fmt.Sprint("node-", index), Rack: fmt.Sprint("rack-", index%w.rackCount), Models: config.Engine.Models,
		Fingerprint: wire.FormatFingerprint(config.Engine),
	})
	config.Self, config.Seed = p.member, w.random.Uint64()
	requireNoError(config.Validate())
	store := takeStore()
	n := &node{
		process: p, index: index, store: store, checksums: map[blockstore.Handle]uint64{}, heldBlocks: map[blockstore.Handle]int{},
	}
	n.engine = startEngine(n)
	n.host = session.NewHost(config, n)
	p.machine, p.node, w.nodes[index] = n.host, n, n
}

// restartAfter starts a new incarnation after delay, unless one has started.
func (n *node) restartAfter(delay time.Duration) {
	n.world.scheduleEvent(delay, func() {
		if n.world.nodes[n.index] == n {
			n.world.startNode(n.index)
		}
	})
}

// startDrain does what the node runtime does on SIGTERM, then calls onExit.
func (n *node) startDrain(timeout time.Duration, onExit func()) {
	if n.isDraining {
		return
	}
	w, deadline := n.world, n.world.now+timeout+3*time.Second
	n.isDraining = true
	n.scheduleInput(0, localSource, func(now clock.Monotonic) { n.host.Drain(now, timeout) })
	var pollDrain func()
	pollDrain = func() {
		isDrained, forcedCount := n.host.GetDrainStatus()
		isDrained = isDrained && n.isRunning()
		switch {
		case !isDrained && !n.isDead && w.now < deadline:
			w.scheduleEvent(20*time.Millisecond, pollDrain)
			return
		case (!isDrained || forcedCount > 0) && w.mode == modePlanned && !w.isConstrained:
			w.failCheck("drain timeout", "%s: %+v", n.member.Name, n.host.GetStats())
		}
		n.terminate(false)
		n.endLease()
		onExit()
	}
	pollDrain()
}

// SendBlock implements session.Environment.
func (n *node) SendBlock(id wire.MemberID, header wire.BlockHeader, handle blockstore.Handle) {
	w, size, checksum := n.world, wire.BlockHeaderSize, n.checksums[handle]
	var data []byte
	if handle != 0 {
		n.requireHeldBlock(handle)
		data, size = bytes.Clone(n.store.GetBytes(handle)), size+nominalBlockSize
	}
	if w.trace != nil {
		w.writeTrace("%s>%s block of %dB %+v", n.member.Name, w.processes[id].member.Name, size, header)
	}
	if w.isTampered() {
		w.network.alterHeader(&header)
	} else {
		w.fireTriggers(triggerBlock, n.process, w.processes[id])
	}
	n.sendPacket(id, blockChannel, size, func(now clock.Monotonic, peer *process, isCorrupt bool) {
		if peer.node == nil {
			return // a gateway accepts no block connection
		}
		var block blockstore.Block
		if data != nil {
			block = peer.node.receiveBlock(data, checksum, isCorrupt)
		}
		peer.node.host.HandleBlock(now, n.member.ID, header, block)
	})
}

func (n *node) receiveBlock(data []byte, checksum uint64, isCorrupt bool) blockstore.Block {
	handle, err := n.store.Allocate()
	if err != nil {
		n.world.failCheck("memory limit", "%s: %v", n.member.Name, err)
		return blockstore.Block{}
	}
	if copy(n.store.GetBytes(handle), data); isCorrupt {
		n.store.GetBytes(handle)[0]++
		checksum = n.world.random.Uint64()
	}
	return n.trackBlock(blockstore.Block{Handle: handle, Checksum: checksum})
}

// trackBlock notes that the Host receives a reference to block.
func (n *node) trackBlock(block blockstore.Block) blockstore.Block {
	n.blockCount++
	n.checksums[block.Handle], n.heldBlocks[block.Handle] = block.Checksum, n.blockCount
	return block
}

func (n *node) requireHeldBlock(handle blockstore.Handle) {
	if n.heldBlocks[handle] == 0 {
		n.world.failCheck("block reference", "%s uses block %d without a reference", n.member.Name, handle)
	}
}

// ReleaseBlock implements session.Environment.
func (n *node) ReleaseBlock(handle blockstore.Handle) {
	n.requireHeldBlock(handle)
	delete(n.heldBlocks, handle)
	n.store.Release(handle)
}

// Report implements session.Environment.
func (n *node) Report(event session.Event) {
	w := n.world
	w.writeTrace("%s reports %+v", n.member.Name, event)
	w.counts[fmt.Sprint("event ", event.Kind, " ", event.Cause)]++
	if event.Kind == session.EventRebuilding && w.mode != modeMultiple && w.config.MemoryBytes >= maxMemoryBlocks*nominalBlockSize {
		w.failCheck("unnecessary rebuild", "%s reports %+v", n.member.Name, event)
	}
	if event.Kind == session.EventSuspected && w.mode == modePlanned && !w.isConstrained {
		w.failCheck("suspicion without a fault", "%s reports %+v", n.member.Name, event)
	}
	if event.IsFailover() && w.mode == modePlanned && !w.isConstrained {
		w.failCheck("failover without a fault", "%s reports %+v", n.member.Name, event)
	}
}
