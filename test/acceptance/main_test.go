// Package acceptance checks the tandem binary against its documentation from
// the outside. It imports nothing from the product: the client, the SSE parser
// and the token verifier are separate implementations of the specification.
//
// Run it with -count=1, because the test cache does not track the binary.
package acceptance

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

var (
	isFullSize  = flag.Bool("full-size", false, "run the dense, large, fast, hybrid and idle workloads; needs 16 idle cores and 60 GB")
	binaryPath  = flag.String("binary", "", "absolute path of the tandem binary (default: build it)")
	releasePath = flag.String("release", "", "absolute path of the last release's binary")
	randomSeed  = flag.Uint64("seed", 1, "seed of the workloads and of the choice of faulty members")
)

// isLongRun reports the build tag "long". This module cannot import the product's package longtest.
var isLongRun bool

const (
	pauseLimit          = 3 * time.Second
	defaultQueueTimeout = 30 * time.Second
	pollInterval        = 20 * time.Millisecond

	logBytesPerInputToken = 5 // From docs/capacity.md.
)

func TestMain(m *testing.M) {
	// reserveCores limits the number of scenarios.
	if err := flag.Set("test.parallel", "1000"); err != nil {
		log.Panic(err)
	}
	flag.Parse()
	if *useNamespaces {
		enterNamespace()
	}
	directory, err := os.MkdirTemp("", "tandem-binary-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if *binaryPath == "" {
		*binaryPath = filepath.Join(directory, "tandem")
		arguments := []string{"build", "-C", "../..", "-o", directory, "./cmd/tandem"}
		if *modelPath != "" {
			arguments = append(arguments, "./cmd/tandem-llama")
		}
		if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
			log.Panicf("go build: %v\n%s", err, output)
		}
	}
	if *useNamespaces {
		createCertificates(filepath.Join(directory, "tls"))
	}
	go hostStalls.measureTimerDelays()
	m.Run()
}

// requireLongRun skips the test without -tags long, and otherwise makes it parallel.
func requireLongRun(t *testing.T) {
	if !isLongRun {
		t.Skip("needs -tags long")
	}
	t.Parallel()
}

// requireExclusiveRun skips the test without -full-size. No other test runs beside it.
func requireExclusiveRun(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full-size")
	}
}

// runConcurrently runs each of subtests as a parallel scenario.
func runConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	requireLongRun(t)
	for name, subtest := range subtests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			subtest(t)
		})
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

func waitUntil(t *testing.T, timeout time.Duration, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", timeout, description)
		}
	}
}
