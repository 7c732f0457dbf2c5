package flags

import (
	"fmt"
	"os"

	"github.com/gofrs/flock"
)

// LauncherLock names the hidden flag that holds the path of a local cluster's
// lock file. It ends a member with its cluster even if another process, such as
// a benchmark, has restarted it.
const LauncherLock = "launcher-lock"

// IsLauncherRunning reports whether a launcher holds the lock file at path.
func IsLauncherRunning(path string) bool {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	acquired, err := lock.TryRLock()
	return err == nil && !acquired
}

// exitWithLauncher ends this process when the lock file at path is released. It
// returns at once if no launcher holds it.
func exitWithLauncher(path string) {
	if IsLauncherRunning(path) && flock.New(path).RLock() == nil {
		fmt.Fprintln(os.Stderr, "exiting because the local cluster has stopped")
		os.Exit(0)
	}
}
