package daemon

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

// hangupService sends its own process SIGHUP twice, and waits for a drain after each.
type hangupService struct{ drains chan struct{} }

func (s hangupService) Drain()      { s.drains <- struct{}{} }
func (hangupService) IsReady() bool { return true }

func (s hangupService) Run(context.Context) error {
	for range 2 {
		if err := syscall.Kill(os.Getpid(), syscall.SIGHUP); err != nil {
			return err
		}
		<-s.drains
	}
	return nil
}

func TestRepeatedHangupDrainsWithoutExit(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the test process ignores SIGHUP")
	}
	process, err := OpenProcess(&ProcessOptions{AdminListen: anyLoopbackPort}, prometheus.NewRegistry())
	if err != nil {
		t.Fatal(err)
	}
	defer process.Close()
	if err := process.Run(t.Context(), hangupService{make(chan struct{})}); err != nil {
		t.Fatal(err)
	}
}
