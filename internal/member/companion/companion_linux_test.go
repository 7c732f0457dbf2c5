//go:build amd64

package companion

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var (
	memorySize   = flag.Int("memory", 64<<20, "bytes of memory that the killed process has")
	isShared     = flag.Bool("shared", false, "keep that memory in a memfd, as the block memory of an engine with groups")
	isMember     = flag.Bool("member", false, "run as the process to kill")
	hasCompanion = flag.Bool("companion", true, "with -member, start a companion")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if !*isMember {
		os.Exit(m.Run())
	}
	if err := runMember(); err != nil {
		panic(err)
	}
}

// runMember prints the address of a listener and returns at the end of its input.
func runMember() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	if *hasCompanion {
		defer Start(slog.Default(), nil)()
	}
	if err := allocateMemory(); err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func allocateMemory() (err error) {
	descriptor, flags := -1, unix.MAP_PRIVATE|unix.MAP_ANON
	if *isShared {
		// The descriptor stays open, as a node's does.
		descriptor, err = unix.MemfdCreate("blocks", unix.MFD_CLOEXEC)
		flags, err = unix.MAP_SHARED, errors.Join(err, unix.Ftruncate(descriptor, int64(*memorySize)))
	}
	_, mapError := unix.Mmap(descriptor, 0, *memorySize, unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_POPULATE)
	return errors.Join(err, mapError)
}

type testMember struct {
	*exec.Cmd
	input io.Closer
	conn  net.Conn
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func startMember(t testing.TB, hasCompanion bool) *testMember {
	t.Helper()
	command := exec.Command(os.Args[0], "-member", fmt.Sprint("-memory=", *memorySize), fmt.Sprint("-shared=", *isShared), fmt.Sprint("-companion=", hasCompanion))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	requireNoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	var address string
	_, err := fmt.Fscanln(output, &address)
	requireNoError(t, err)
	conn, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return &testMember{command, input, conn}
}

// waitForCompanion returns the member's child once that has all its threads.
func (m *testMember) waitForCompanion(t testing.TB) (companion procfs.Proc) {
	t.Helper()
	waitUntil(t, "the member has a companion", func() bool {
		processes, err := procfs.AllProcs()
		requireNoError(t, err)
		for _, companion = range processes {
			stat, err := companion.Stat()
			if err == nil && stat.PPID == m.Process.Pid && stat.Comm == processName && stat.NumThreads == 1<<threadDoublings {
				return true
			}
		}
		return false
	})
	return companion
}

// stopProcess returns once SIGSTOP has stopped every thread of process.
func stopProcess(t testing.TB, process procfs.Proc) {
	t.Helper()
	requireNoError(t, unix.Kill(process.PID, unix.SIGSTOP))
	threads, err := procfs.AllThreads(process.PID)
	requireNoError(t, err)
	for _, thread := range threads {
		waitUntil(t, "the thread has stopped", func() bool {
			stat, err := thread.Stat()
			return err == nil && stat.State == "T"
		})
	}
}

func waitForExit(t testing.TB, process procfs.Proc) {
	t.Helper()
	waitUntil(t, "the companion has exited", func() bool {
		stat, err := process.Stat()
		return err != nil || stat.State == "Z" && stat.NumThreads == 1
	})
}

// waitForReset reports whether the connection to the member breaks within timeout.
func (m *testMember) waitForReset(t testing.TB, timeout time.Duration) bool {
	requireNoError(t, m.conn.SetReadDeadline(time.Now().Add(timeout)))
	_, err := m.conn.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestSocketsCloseBeforeMemoryIsFreed(t *testing.T) {
	// As the companion's next parent, this process prevents the SIGCONT that the
	// kernel sends to an orphaned process group.
	requireNoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	for name, sign := range map[string]int{"process": 1, "process group": -1, "memfd": 1} {
		t.Run(name, func(t *testing.T) {
			*isShared = name == "memfd"
			defer func() { *isShared = false }()
			member := startMember(t, true)
			companion := member.waitForCompanion(t)
			stopProcess(t, companion)
			requireNoError(t, unix.Kill(sign*member.Process.Pid, unix.SIGKILL))
			if !member.waitForReset(t, 30*time.Second) { // The companion stays stopped meanwhile.
				t.Error("the connection is still open")
			}
			stat, err := companion.Stat()
			if err != nil || stat.ResidentMemory() < *memorySize/2 {
				t.Errorf("the companion holds %d of %d bytes, with error %v", stat.ResidentMemory(), *memorySize, err)
			}
			requireNoError(t, unix.Kill(companion.PID, unix.SIGCONT))
			waitForExit(t, companion)
		})
	}
}

func TestKilledCompanionIsReplacedAndClosesNoSocket(t *testing.T) {
	member := startMember(t, true)
	first := member.waitForCompanion(t)
	requireNoError(t, unix.Kill(first.PID, unix.SIGKILL))
	waitForExit(t, first)
	member.waitForCompanion(t)
	if member.waitForReset(t, 50*time.Millisecond) {
		t.Error("the companion's death broke the connection")
	}
}

func TestStopReapsCompanion(t *testing.T) {
	member := startMember(t, true)
	companion := member.waitForCompanion(t)
	requireNoError(t, errors.Join(member.input.Close(), member.Wait()))
	if stat, err := companion.Stat(); err == nil {
		t.Errorf("the companion remains in state %s", stat.State)
	}
}

// BenchmarkCrash reports the time from SIGKILL until a connection breaks.
func BenchmarkCrash(b *testing.B) {
	for _, target := range []string{"no_companion", "process", "process_group", "both_processes"} {
		b.Run(target, func(b *testing.B) {
			var delays []float64
			for b.Loop() {
				delays = append(delays, measureCrash(b, target).Seconds()*1000)
			}
			slices.Sort(delays)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(delays[len(delays)/2], "median-ms")
			b.ReportMetric(delays[len(delays)*9/10], "p90-ms")
			b.ReportMetric(slices.Max(delays), "max-ms")
		})
	}
}

func measureCrash(b *testing.B, target string) time.Duration {
	member := startMember(b, target != "no_companion")
	pids := []int{member.Process.Pid}
	if target != "no_companion" {
		companion := member.waitForCompanion(b)
		defer waitForExit(b, companion)
		switch target {
		case "process_group":
			pids = []int{-member.Process.Pid}
		case "both_processes":
			pids = append(pids, companion.PID)
		}
	}
	// The kernel itself can hold the address space just after a thread has started.
	time.Sleep(200 * time.Millisecond)
	start := time.Now()
	for _, pid := range pids {
		requireNoError(b, unix.Kill(pid, unix.SIGKILL))
	}
	member.waitForReset(b, time.Minute)
	return time.Since(start)
}
