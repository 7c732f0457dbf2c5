//go:build !linux

package cluster

import "syscall"

// newChildAttributes returns the defaults. Without a parent-death signal, members
// detect the launcher's death only through flags.LauncherLock.
func newChildAttributes() *syscall.SysProcAttr { return nil }
