// Package knownissues shows the open bugs of README.md on real processes, and checks that fixed ones
// stay fixed. Each script starts its own cluster. It exits with 1 after printing the
// violation, with 0 if there is none, and with 2 if its set-up fails. With --control, it leaves the
// trigger out.
package knownissues

import (
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/caldera-inference/tandem/internal/testtools/knownissue"
)

var binaryPath = flag.String("binary", "", "absolute path of the tandem binary")

type reproduction struct {
	// command is a path below scripts/, and its arguments.
	command string
	issue
}

// issue is a knownissue.Issue that can depend on the timing of real processes.
type issue struct {
	Violation string
	// IsIntermittent reports that the bug does not show in every run.
	IsIntermittent bool
}

func TestKnownIssues(t *testing.T) {
	t.Parallel()
	for name, reproduction := range reproductions {
		t.Run(name, func(t *testing.T) {
			if violations := runScript(t, reproduction.command); len(violations) > 0 || !reproduction.IsIntermittent {
				knownissue.Issue{Violation: reproduction.Violation}.CheckViolations(t, violations...)
			}
		})
	}
}

func TestFixedIssues(t *testing.T) {
	t.Parallel()
	for name, command := range regressions {
		t.Run(name, func(t *testing.T) {
			for _, violation := range runScript(t, command) {
				t.Error(violation)
			}
		})
	}
}

func runScript(t *testing.T, commandLine string) (violations []string) {
	if *binaryPath == "" {
		t.Skip("needs -binary, Python and root; see .ci/checks/known-issues")
	}
	t.Parallel()
	fields := strings.Fields(commandLine)
	// Each script has its own ports, and stops its cluster after SIGINT.
	const launcher = `ip link set lo up && exec timeout --signal=INT --kill-after=20 300 python3 -B "$@" || exit 2`
	arguments := []string{"--net", "sh", "-c", launcher, "sh", filepath.Join("test/knownissues/scripts", fields[0]), *binaryPath}
	command := exec.Command("unshare", slices.Concat(arguments, fields[1:])...)
	command.Dir = "../.."
	command.Stderr = t.Output()
	output, err := command.Output()
	t.Logf("%s", output)
	if err == nil {
		return nil
	}
	_, violation, hasViolation := strings.Cut(string(output), "BUG: ")
	if command.ProcessState.ExitCode() != 1 || !hasViolation {
		t.Fatalf("%s: %v", commandLine, err)
	}
	return []string{strings.TrimSpace(violation)}
}
