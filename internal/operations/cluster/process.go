package cluster

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
)

// logTailSize is the number of bytes that ReadLogTail returns at most.
const logTailSize = 4096

// Process is a child process, which is reaped as soon as it exits.
type Process struct {
	command *exec.Cmd
	exited  chan struct{} // closed once command.ProcessState is set
}

// StartProcess runs the argument vector arguments and appends its output to the
// file logPath. On Linux the child is killed when this process dies. It inherits
// no flags from the environment, so arguments alone reproduces it.
func StartProcess(arguments []string, logPath string) (*Process, error) {
	return startProcess(arguments, logPath, newChildAttributes())
}

func startProcess(arguments []string, logPath string, attributes *syscall.SysProcAttr) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, flags.EnvironmentPrefix) })
	command.SysProcAttr = attributes

	process := &Process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // ProcessState holds the outcome.
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// Signal sends signal, or returns os.ErrProcessDone.
func (p *Process) Signal(signal os.Signal) error { return p.command.Process.Signal(signal) }

// Exited returns a channel that is closed once the process has been reaped.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// GetExitState returns nil until the process has exited.
func (p *Process) GetExitState() *os.ProcessState {
	select {
	case <-p.exited:
		return p.command.ProcessState
	default:
		return nil
	}
}

// Kill ends the process, even a paused one, and waits until it has been reaped.
func (p *Process) Kill() {
	_ = p.Signal(os.Kill) // Fails only if the process has exited.
	<-p.exited
}

// ReadLogTail returns the last lines of the file at path, or the read error's text.
func ReadLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	offset, _ := file.Seek(-logTailSize, io.SeekEnd) // A shorter file stays at offset 0.
	content, err := io.ReadAll(io.LimitReader(file, logTailSize))
	if err != nil {
		return err.Error()
	}
	tail := strings.TrimSpace(string(content))
	if offset > 0 {
		tail = tail[strings.IndexByte(tail, '\n')+1:]
	}
	return tail
}
