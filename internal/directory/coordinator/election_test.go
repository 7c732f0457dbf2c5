package coordinator

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

func TestCrashNeedsAClosedAndARefusedConnection(t *testing.T) {
	var ports cluster.PortSet
	defer ports.ReleaseAll()
	hostPort := ports.ReserveAddress()
	assertCrashWithin := func(description string, timeout time.Duration, expected bool) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		if waitForCrash(ctx, hostPort, nil) != expected {
			t.Errorf("waitForCrash returned %t for a leader that %s", !expected, description)
		}
	}
	openListener := func() net.Listener {
		listener, err := net.Listen("tcp", hostPort)
		if err != nil {
			t.Fatal(err)
		}
		return listener
	}
	closeConnection := func(listener net.Listener) bool {
		connection, err := listener.Accept()
		return err == nil && connection.Close() == nil
	}
	assertCrashWithin("never accepted a connection", dialInterval, false)

	crashing := openListener()
	go func() {
		closeConnection(crashing)
		crashing.Close()
	}()
	assertCrashWithin("crashed", time.Minute, true)

	running := openListener()
	defer running.Close()
	go closeConnection(running)
	assertCrashWithin("closed an idle connection", dialInterval, false)
}
