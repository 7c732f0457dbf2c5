package cluster

import "syscall"

// newChildAttributes makes the kernel kill a member, even a paused one, when the
// launcher dies. Each member leads its own process group.
func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
