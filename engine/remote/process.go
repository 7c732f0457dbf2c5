package remote

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// DefaultStagingSize is the default of Config.StagingSize. Only the pages in use cost memory.
const DefaultStagingSize = 128 << 20

// process is an engine process with the node's ends of its socket and staging memory.
type process struct {
	command     *exec.Cmd
	connection  *connection
	stagingFile *os.File
	// staging is mapped after the hello message.
	staging []byte
	// exited is closed once command.ProcessState is set.
	exited chan struct{}
}

func startProcess(config Config, blockMemoryFile *os.File) (*process, error) {
	nodeSocket, engineSocket, err := createSocketPair()
	if err != nil {
		return nil, err
	}
	defer engineSocket.Close()
	c, err := newConnection(nodeSocket)
	if err != nil {
		return nil, err
	}
	stagingFile, readOnlyFile, err := createSharedFile("tandem-staging", cmp.Or(config.StagingSize, DefaultStagingSize))
	if err != nil {
		c.socket.Close()
		return nil, fmt.Errorf("create the staging memory: %w", err)
	}
	readOnlyFile.Close()

	command := exec.Command(config.Command[0], config.Command[1:]...)
	command.Env = slices.Concat(config.DefaultEnvironment, os.Environ())
	command.Stdout = os.Stderr
	command.Stderr = os.Stderr
	command.ExtraFiles = []*os.File{engineSocket, stagingFile, blockMemoryFile}
	command.SysProcAttr = newProcessAttributes()
	p := &process{command: command, connection: c, stagingFile: stagingFile, exited: make(chan struct{})}
	started := make(chan error)
	go p.runCommand(started)
	if err := <-started; err != nil {
		p.releaseResources()
		return nil, err
	}
	return p, nil
}

func (p *process) runCommand(started chan<- error) {
	// Linux sends the parent-death signal when the forking thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := p.command.Start()
	started <- err
	if err != nil {
		return
	}
	_ = p.command.Wait() // ProcessState holds the outcome.
	// The engine's own children could keep its socket open and its memory in use.
	_ = unix.Kill(-p.command.Process.Pid, unix.SIGKILL)
	close(p.exited)
}

// stopProcess kills the process without waiting for its exit, which takes long if it has
// much memory. The staging memory must no longer be in use.
func (p *process) stopProcess() {
	_ = p.command.Process.Kill() // Fails only if the process has exited.
	p.releaseResources()
}

func (p *process) releaseResources() {
	p.connection.socket.Close()
	p.stagingFile.Close()
	unmapFile(p.staging)
}

func createSocketPair() (nodeSocket, engineSocket *os.File, err error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	unix.CloseOnExec(descriptors[0])
	unix.CloseOnExec(descriptors[1])
	return os.NewFile(uintptr(descriptors[0]), "node socket"), os.NewFile(uintptr(descriptors[1]), "engine socket"), nil
}

func mapFile(file *os.File, protection int) ([]byte, error) {
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, int(status.Size()), protection, unix.MAP_SHARED)
	return memory, os.NewSyscallError("mmap of "+file.Name(), err)
}

func unmapFile(memory []byte) {
	_ = unix.Munmap(memory) // Fails only if memory is nil.
}
