package certs

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var discardLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func issueIdentity(t *testing.T, hosts ...string) (string, *Identity) {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, Issue(directory, hosts))
	identity, err := LoadIdentity(directory, discardLogger)
	requireNoError(t, err)
	return directory, identity
}

func readFile(t *testing.T, directory, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	requireNoError(t, err)
	return content
}

// canConnect reports whether both sides complete a handshake.
func canConnect(clientConfig, serverConfig *tls.Config) bool {
	clientSide, serverSide := net.Pipe()
	defer clientSide.Close()
	// net.Pipe is unbuffered, so an alert can block while the peer still writes.
	_ = clientSide.SetDeadline(time.Now().Add(time.Millisecond))
	go func() {
		defer serverSide.Close()
		_, _ = tls.Server(serverSide, serverConfig).Write([]byte{1})
	}()
	_, err := tls.Client(clientSide, clientConfig).Read(make([]byte, 1))
	return err == nil
}

func TestOnlyMembersConnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, member := issueIdentity(t)
		_, foreign := issueIdentity(t)
		httpsPair, err := loadPair(directory, HTTPSFile, HTTPSKeyFile)
		requireNoError(t, err)

		if !canConnect(member.NewClientConfig(), member.NewServerConfig()) {
			t.Error("two members cannot connect")
		}
		for name, certificates := range map[string][]tls.Certificate{
			"no certificate":        nil,
			"the HTTPS certificate": {*httpsPair},
			"another CA's member":   {*foreign.files.getValue().certificate},
		} {
			peer := &tls.Config{Certificates: certificates, InsecureSkipVerify: true}
			if canConnect(peer, member.NewServerConfig()) {
				t.Errorf("a member accepted a client with %s", name)
			}
			if canConnect(member.NewClientConfig(), peer) {
				t.Errorf("a member accepted a server with %s", name)
			}
		}
	})
}

func TestRenewalKeepsAuthorityAndHostsAndReloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, identity := issueIdentity(t, " API.Example.com ", "192.0.2.1")
		authority := readFile(t, directory, CAKeyFile)
		memberClient, memberServer := identity.NewClientConfig(), identity.NewServerConfig()
		httpsClient := &tls.Config{ServerName: "api.example.com", RootCAs: identity.files.getValue().authorities}
		httpsServer, err := LoadHTTPSConfig(filepath.Join(directory, HTTPSFile), filepath.Join(directory, HTTPSKeyFile), discardLogger)
		requireNoError(t, err)

		time.Sleep(Validity + time.Hour)
		if canConnect(memberClient, memberServer) || canConnect(httpsClient, httpsServer) {
			t.Fatal("an expired certificate was accepted")
		}
		if _, err := LoadIdentity(directory, discardLogger); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("LoadIdentity of expired files returned %v", err)
		}

		requireNoError(t, Issue(directory, nil))
		time.Sleep(reloadInterval)
		if !canConnect(memberClient, memberServer) || !canConnect(httpsClient, httpsServer) {
			t.Error("the renewed certificates are not in use")
		}
		if !bytes.Equal(authority, readFile(t, directory, CAKeyFile)) {
			t.Error("the renewal replaced the CA")
		}
	})
}

func TestAuthorityReloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, identity := issueIdentity(t)
		nextDirectory, next := issueIdentity(t)
		clientConfig, serverConfig := identity.NewClientConfig(), identity.NewServerConfig()
		for _, name := range []string{CAFile, MemberKeyFile, MemberFile} {
			if !canConnect(clientConfig, serverConfig) || canConnect(next.NewClientConfig(), serverConfig) {
				t.Fatalf("the previous files are not in use before %s is replaced", name)
			}
			requireNoError(t, os.WriteFile(filepath.Join(directory, name), readFile(t, nextDirectory, name), 0o600))
			time.Sleep(reloadInterval)
		}
		if !canConnect(next.NewClientConfig(), serverConfig) || !canConnect(clientConfig, next.NewServerConfig()) {
			t.Error("the new CA is not in use")
		}
	})
}

func TestIssueNeverOverwritesAuthority(t *testing.T) {
	directory, _ := issueIdentity(t)
	expected := readFile(t, directory, CAFile)
	requireNoError(t, os.Remove(filepath.Join(directory, CAKeyFile)))
	if err := Issue(directory, nil); err == nil || !bytes.Equal(expected, readFile(t, directory, CAFile)) {
		t.Errorf("Issue without %s returned %v, expected an error and an unchanged %s", CAKeyFile, err, CAFile)
	}
}

func TestIssueRejectsInvalidHosts(t *testing.T) {
	for _, host := range []string{MemberName, "Tandem-Member.", "*", "https://example.com", "example.com:443"} {
		if Issue(t.TempDir(), []string{host}) == nil {
			t.Errorf("host %q was accepted", host)
		}
	}
}

func TestKeysAreReadableOnlyByOwner(t *testing.T) {
	directory, _ := issueIdentity(t)
	for _, name := range []string{CAKeyFile, MemberKeyFile, HTTPSKeyFile} {
		info, err := os.Stat(filepath.Join(directory, name))
		requireNoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
	}
}
