package directory

import (
	"sync"
	"time"
)

// directoryVersion is a point in the history of the directory.
type directoryVersion struct {
	clusterID uint64
	// generation rises with each restore or rollback, and rollbackRevision is the revision
	// that recorded the latest. Both are 0 without one.
	generation       uint64
	rollbackRevision int64
	revision         int64
	head             historyHead
	restart          restartMark
}

// isBehind reports whether v precedes other in the history of one cluster.
func (v directoryVersion) isBehind(other directoryVersion) bool {
	return v.clusterID == other.clusterID && (v.generation < other.generation || v.generation == other.generation && v.revision < other.revision)
}

func (v directoryVersion) hasSameGeneration(other directoryVersion) bool {
	return v.clusterID == other.clusterID && v.generation == other.generation
}

// resetState is what a client knows about the resets of the directory.
type resetState struct {
	// latest is the highest version of a linearizable response.
	latest directoryVersion
	// resetCount counts the resets that the client has found, the last at detectedAt.
	resetCount int
	detectedAt time.Time
	// hasKeptClusterID reports that the last was a rollback or the repeated restore of a snapshot.
	hasKeptClusterID bool
}

// getResetAge returns wire.DirectoryResult.ResetAge.
func (s resetState) getResetAge() time.Duration {
	if s.resetCount == 0 {
		return 0
	}
	return max(time.Since(s.detectedAt), time.Nanosecond)
}

// resetDetector notices that the directory has lost committed writes. After a restore or a
// start from empty disks it has another cluster ID, and after a rollback another generation.
type resetDetector struct {
	mutex sync.Mutex
	state resetState
}

func (d *resetDetector) getState() resetState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.state
}

// observeVersion takes the version of a linearizable response to a request that was sent in
// the state atSend. It returns false if the response may predate a reset that was found meanwhile.
func (d *resetDetector) observeVersion(atSend resetState, version directoryVersion) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch latest := &d.state.latest; {
	case latest.clusterID == 0:
		*latest = version
	case latest.hasSameGeneration(version):
		latest.revision, latest.restart = max(latest.revision, version.revision), version.restart
		if version.head.writeCount > latest.head.writeCount || version.head.value == latest.head.value {
			latest.head = version.head
		}
	case d.state.resetCount != atSend.resetCount:
		return false
	default:
		d.state = resetState{latest: version, resetCount: d.state.resetCount + 1, detectedAt: time.Now(), hasKeptClusterID: latest.clusterID == version.clusterID}
	}
	return true
}
