package cluster

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The tests in package cli cover clusters of real members.

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func TestStartFailureShowsLogTail(t *testing.T) {
	directory := t.TempDir()
	_, err := Start(t.Context(), Options{Directory: directory, NodeCount: 2, ConfigureMember: func(_ *Manifest, member *Member) error {
		member.Command = []string{"sh", "-c", "echo first line; seq 5000; echo last line; exit 3"}
		return nil
	}})
	requireErrorContains(t, err, "coordinator-0 failed to start (exit status 3)")
	requireErrorContains(t, err, "5000\nlast line")
	if strings.Contains(err.Error(), "first line") {
		t.Error("the error contains the whole log")
	}
	_, err = Load(directory)
	requireErrorContains(t, err, "no local cluster is running")
}

func TestStartRejectsPortInUse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, err = Start(t.Context(), Options{Directory: t.TempDir(), NodeCount: 2, Port: listener.Addr().(*net.TCPAddr).Port})
	requireErrorContains(t, err, "--port 0")
}

func TestLoadRejectsManifestWithoutLauncher(t *testing.T) {
	path := filepath.Join(t.TempDir(), ManifestFile)
	if err := os.WriteFile(path, []byte(`{"nodes": []}`), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Load(path)
	requireErrorContains(t, err, "no local cluster is running")
}

func TestPortIsReservedUntilRelease(t *testing.T) {
	var first, second PortSet
	defer second.ReleaseAll()
	address := first.ReserveAddress()
	if second.lockAddress(address) == nil {
		t.Fatalf("%s was reserved twice", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatalf("a member cannot listen on its reserved port: %v", err)
	}
	listener.Close()
	first.ReleaseAll()
	if err := second.lockAddress(address); err != nil {
		t.Errorf("the released port is unavailable: %v", err)
	}
}
