package directory

import (
	"sync"
	"time"
)

// resetDetector notices that another etcd cluster has replaced the previous one, after
// a restore or a start from empty disks.
type resetDetector struct {
	mutex      sync.Mutex
	clusterID  uint64
	detectedAt time.Time
}

// observeCluster takes the cluster ID of a response, and returns wire.DirectoryResult.ResetAge.
func (d *resetDetector) observeCluster(clusterID uint64) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.clusterID != 0 && d.clusterID != clusterID {
		d.detectedAt = time.Now()
	}
	d.clusterID = clusterID
	if d.detectedAt.IsZero() {
		return 0
	}
	return max(time.Since(d.detectedAt), time.Nanosecond)
}
