package objectstore

import (
	"context"
	"errors"
	"syscall"
)

// A Directory reserves one part in reserveDivisor of its volume, up to maxReservedBytes and maxReservedFiles.
const reserveDivisor, maxReservedBytes, maxReservedFiles = 8, 256 << 20, 16 << 10

// CheckSpace implements Bucket.
func (d *Directory) CheckSpace(ctx context.Context, size int64) error {
	_, err := runCall(ctx, d, func() (struct{}, error) {
		var volume syscall.Statfs_t
		if err := syscall.Statfs(d.root, &volume); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, checkVolume(&volume, uint64(size))
	})
	return err
}

// checkVolume ignores a total of 0, which a file system without that limit reports.
func checkVolume(volume *syscall.Statfs_t, size uint64) error {
	blockSize := uint64(volume.Bsize)
	lacksBytes := volume.Blocks > 0 && volume.Bavail*blockSize < size+min(volume.Blocks*blockSize/reserveDivisor, maxReservedBytes)
	if lacksBytes || volume.Ffree < min(volume.Files/reserveDivisor, maxReservedFiles) {
		return ErrFull
	}
	return nil
}

// IsOutOfSpace reports whether err is that of a write to a full volume.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
