package objectstore

import (
	"errors"
	"syscall"
	"testing"
)

func TestVolumeKeepsAReserve(t *testing.T) {
	for name, test := range map[string]struct {
		volume   syscall.Statfs_t
		size     uint64
		expected error
	}{
		"small volume":       {syscall.Statfs_t{Bsize: 1 << 20, Blocks: 80, Bavail: 11}, 1 << 20, nil},
		"large write":        {syscall.Statfs_t{Bsize: 1 << 20, Blocks: 80, Bavail: 11}, 2 << 20, ErrFull},
		"large volume":       {syscall.Statfs_t{Bsize: 1 << 20, Blocks: 1 << 20, Bavail: 300}, 0, nil},
		"few inodes":         {syscall.Statfs_t{Bsize: 1 << 20, Blocks: 80, Bavail: 80, Files: 800, Ffree: 99}, 0, ErrFull},
		"no reported limits": {syscall.Statfs_t{}, 1 << 20, nil},
	} {
		if err := checkVolume(&test.volume, test.size); !errors.Is(err, test.expected) {
			t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
		}
	}
}
