package sim

import (
	"errors"
	"time"

	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

var errDiskFault = errors.New("injected disk error")

// diskBehavior describes the disks of all nodes.
type diskBehavior struct {
	// maxDelay bounds the duration of a job. Jobs complete in any order.
	maxDelay time.Duration
	// errorRate is the probability that a job fails, and corruptionRate that a block is read wrong.
	errorRate, corruptionRate float64
}

func (w *world) drawDiskBehavior() diskBehavior {
	return diskBehavior{
		maxDelay:       drawElement(w, time.Millisecond, 50*time.Millisecond, 5*time.Second),
		errorRate:      drawElement(w, 0, 0, 0.2),
		corruptionRate: drawElement(w, 0, 0, 0.1),
	}
}

// simulatedDisk is the content of a node's cache file.
type simulatedDisk map[diskcache.Slot]sentBlock

func (d simulatedDisk) hasBlock(checksum uint64) bool {
	for _, stored := range d {
		if stored.checksum == checksum {
			return true
		}
	}
	return false
}

// StartDiskJob implements host.Environment. The job takes effect when it completes.
func (n *node) StartDiskJob(job *diskcache.Job) {
	w := n.world
	written := make([]sentBlock, len(job.Blocks))
	for offset, block := range job.Blocks {
		written[offset] = sentBlock{blockOrigin: n.getHeldBlock(block.Handle).blockOrigin, hasData: true}
		copy(written[offset].data[:], n.store.GetBytes(block.Handle))
	}
	n.scheduleInput(w.drawDuration(100*time.Microsecond, w.disk.maxDelay), localSource, func(now clock.Monotonic) {
		slots := job.Slots
		if job.Operation != diskcache.OperationDiscard && w.drawBool(w.disk.errorRate) {
			job.Err = errDiskFault
			slots = slots[:w.drawInt(0, len(slots)-1)]
		}
		for offset, slot := range slots {
			switch job.Operation {
			case diskcache.OperationWrite:
				n.disk[slot] = written[offset]
			case diskcache.OperationRead:
				stored := n.disk[slot]
				stored.hasData = true // a discarded slot reads as zeros
				job.Blocks = append(job.Blocks, n.receiveBlock(stored, w.drawBool(w.disk.corruptionRate)))
				w.counts["disk blocks read"]++
			case diskcache.OperationDiscard:
				delete(n.disk, slot)
			}
		}
		if int64(len(n.disk))*nominalBlockSize > w.config.DiskBytes {
			w.failCheck("disk limit", "%s has %d blocks on its disk", n.member.Name, len(n.disk))
		}
		w.writeTrace("%s completes disk operation %d on slots %v: %v", n.member.Name, job.Operation, job.Slots, job.Err)
		n.host.HandleDiskJob(now, job)
	})
}
