//go:build !linux

package cluster

import "syscall"

// newChildAttributes gives each member its own process group. Without a parent-death
// signal, members detect the launcher's death only through flags.LauncherLock.
func newChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
