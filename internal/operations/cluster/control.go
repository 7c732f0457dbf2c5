package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
)

func (c *Cluster) startMember(member *Member) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return errStopped
	}
	attributes := newChildAttributes()
	if c.lock == nil {
		// The member belongs to another launcher and outlives this process.
		attributes = &syscall.SysProcAttr{Setsid: true}
	}
	process, err := startProcess(member.Command, member.LogPath, attributes)
	if err != nil {
		return fmt.Errorf("start %s: %w", member.Name, err)
	}
	member.PID = process.GetPID()
	c.processes[member] = process
	if c.options.OnExit != nil {
		go c.reportExit(member, process)
	}
	return nil
}

func (c *Cluster) reportExit(member *Member, process *Process) {
	<-process.Exited()
	c.mutex.Lock()
	stopped := c.stopped
	c.mutex.Unlock()
	if !stopped {
		c.options.OnExit(member, process.GetExitState())
	}
}

// getExitState returns nil unless member is a child that has exited.
func (c *Cluster) getExitState(member *Member) *os.ProcessState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if process := c.processes[member]; process != nil {
		return process.GetExitState()
	}
	return nil
}

// Signal sends signal to member. It fails if the member has exited.
func (c *Cluster) Signal(member *Member, signal syscall.Signal) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if process := c.processes[member]; process != nil {
		err = process.Signal(signal)
	} else {
		err = syscall.Kill(member.PID, signal)
	}
	if err != nil {
		return fmt.Errorf("send signal %d to %s (pid %d): %w", signal, member.Name, member.PID, err)
	}
	return nil
}

// SignalGroup sends signal to member's whole process group. It fails unless member
// leads that group, which could otherwise hold unrelated processes.
func (c *Cluster) SignalGroup(member *Member, signal syscall.Signal) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := syscall.Kill(-member.PID, signal); err != nil {
		return fmt.Errorf("send signal %d to the process group led by %s (pid %d): %w", signal, member.Name, member.PID, err)
	}
	return nil
}

// IsRunning reports whether member's process exists, even if it is paused.
func (c *Cluster) IsRunning(member *Member) bool { return c.Signal(member, 0) == nil }

// WaitForExit blocks until member's process has exited or ctx ends.
func (c *Cluster) WaitForExit(ctx context.Context, member *Member) error {
	for c.IsRunning(member) {
		if err := waitForNextPoll(ctx); err != nil {
			return fmt.Errorf("%s is still running: %w", member.Name, err)
		}
	}
	return nil
}

// Restart kills member if it still runs, starts member.Command and updates the
// manifest. It does not wait for readiness: see WaitUntilReady. Calls for the
// same member must not overlap.
func (c *Cluster) Restart(ctx context.Context, member *Member) error {
	err := c.Signal(member, syscall.SIGKILL)
	if err != nil && !errors.Is(err, os.ErrProcessDone) && !errors.Is(err, syscall.ESRCH) {
		return err
	}
	if err := c.WaitForExit(ctx, member); err != nil {
		return err
	}
	if err := c.startMember(member); err != nil {
		return err
	}
	return c.writeManifest()
}
