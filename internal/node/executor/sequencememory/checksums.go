package sequencememory

import "github.com/caldera-inference/tandem/internal/node/blockstore"

// FillSegments copies each of sources to its element of destinations, which Append or AddObject has
// returned. The checksum of a whole block costs little here, because its source is in the processor's cache.
func (m *Memory) FillSegments(destinations, sources [][]byte) {
	if len(destinations) == 0 {
		return
	}
	checksums := make([]uint64, len(destinations))
	blockSize := m.store.GetBlockSize()
	blockstore.RunInParallel(len(destinations), len(destinations[0]), func(index int) {
		if copy(destinations[index], sources[index]) == blockSize {
			checksums[index] = blockstore.ComputeChecksum(sources[index][:blockSize])
		}
	})
	if m.checksums == nil {
		m.checksums = map[*byte]uint64{}
	}
	for index, destination := range destinations {
		if len(destination) == blockSize {
			m.checksums[&destination[0]] = checksums[index]
		}
	}
}

// allocateBlock returns a block whose checksum is unknown.
func (m *Memory) allocateBlock() (blockstore.Handle, error) {
	handle, err := m.store.Allocate()
	if err == nil {
		delete(m.checksums, &m.store.GetBytes(handle)[0])
	}
	return handle, err
}

// sealBlocks returns the Block of each of handles, which the engine has filled.
func (m *Memory) sealBlocks(handles []blockstore.Handle) []blockstore.Block {
	blocks := make([]blockstore.Block, len(handles))
	var unknown []*blockstore.Block
	for index, handle := range handles {
		address := &m.store.GetBytes(handle)[0]
		checksum, isKnown := m.checksums[address]
		delete(m.checksums, address)
		if blocks[index] = (blockstore.Block{Handle: handle, Checksum: checksum}); !isKnown {
			unknown = append(unknown, &blocks[index])
		}
	}
	blockstore.RunInParallel(len(unknown), m.store.GetBlockSize(), func(index int) {
		unknown[index].Checksum = blockstore.ComputeChecksum(m.store.GetBytes(unknown[index].Handle))
	})
	return blocks
}
