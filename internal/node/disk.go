package node

import (
	"fmt"

	"github.com/caldera-inference/tandem/internal/member/processors"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/diskcache"
	"github.com/caldera-inference/tandem/internal/node/diskcache/cachefile"
	"github.com/caldera-inference/tandem/internal/protocol/clock"
)

// The default size of the disk cache is a multiple of the memory, but at most a part of the
// file system's free space.
const (
	defaultCacheMemoryFactor = 8
	defaultCacheSpacePercent = 75
)

// createCacheFile returns nil without config.CacheDirectory. It sets the default of
// config.Session.DiskBytes.
func createCacheFile(config *Config, store *blockstore.Store) (*cachefile.File, error) {
	diskBytes := &config.Session.DiskBytes
	if config.CacheDirectory == "" {
		return nil, nil
	}
	availableBytes, err := cachefile.GetAvailableBytes(config.CacheDirectory)
	if err != nil {
		return nil, fmt.Errorf("cache-dir: %w", err)
	}
	if *diskBytes == 0 {
		*diskBytes = min(defaultCacheMemoryFactor*config.Session.MemoryBytes, availableBytes/100*defaultCacheSpacePercent)
	}
	file, err := cachefile.Create(config.CacheDirectory, store)
	if err != nil {
		return nil, fmt.Errorf("cache-dir: %w", err)
	}
	return file, nil
}

func (e *environment) StartDiskJob(job *diskcache.Job) {
	n := e.node
	if e.ctx.Err() != nil {
		return
	}
	writtenBlocks := job.Blocks
	for _, block := range writtenBlocks {
		n.store.Retain(block.Handle)
	}
	e.storeUsers.Go(func() {
		processors.ReserveBlocking(cachefile.MaxConcurrentCalls)
		n.cacheFile.RunJob(job)
		n.store.ReleaseBlocks(writtenBlocks)
		if job.Err != nil {
			e.diskErrorLog.Do(func() {
				n.config.Logger.Warn("disk cache error", "directory", n.config.CacheDirectory, "error", job.Err)
			})
		}
		e.updateHost(func(now clock.Monotonic) { n.host.HandleDiskJob(now, job) })
	})
}
