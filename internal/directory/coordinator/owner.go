package coordinator

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

type fileOwner struct{ userID, groupID int }

// findOwner returns the owner of path or, if it is absent, of its nearest ancestor.
func findOwner(path string) (fileOwner, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return findOwner(filepath.Dir(path))
	}
	if err != nil {
		return fileOwner{}, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return fileOwner{int(status.Uid), int(status.Gid)}, nil
}

// transferOwnership gives directory and its contents to owner, if this process is root.
func transferOwnership(directory string, owner fileOwner) error {
	if os.Geteuid() != 0 {
		return nil
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return root.Lchown(path, owner.userID, owner.groupID)
	})
}
