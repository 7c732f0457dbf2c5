// Package knownissues shows the documented known issues on real processes, and checks that fixed ones
// stay fixed. Each script starts its own cluster. It exits with 1 after printing the
// violation, with 0 if there is none, and with 2 if its set-up fails. With --control, it leaves the
// trigger out. By hand, it needs the directory scripts/ in PYTHONPATH.
package knownissues

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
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

type limits map[string]float64

// issue is a knownissue.Issue that can depend on the timing of real processes.
type issue struct {
	Violation string
	// Limits bounds the numbers that Violation's named groups capture. A group without an entry must be 0.
	Limits limits
	// IsIntermittent reports that the bug does not show in every run.
	IsIntermittent bool
}

func (i issue) checkViolations(t *testing.T, violations []string) {
	if len(violations) > 0 || !i.IsIntermittent {
		knownissue.Issue{Violation: i.Violation}.CheckViolations(t, violations...)
	}
	for _, violation := range violations {
		for _, excess := range i.listExcesses(violation) {
			t.Errorf("the bug is worse than known: %s", excess)
		}
	}
}

// listExcesses describes each number in violation that exceeds its limit.
func (i issue) listExcesses(violation string) (excesses []string) {
	pattern := regexp.MustCompile(i.Violation)
	for index, text := range pattern.FindStringSubmatch(violation) {
		name := pattern.SubexpNames()[index]
		if value, err := strconv.ParseFloat(text, 64); name != "" && text != "" && (err != nil || value > i.Limits[name]) {
			excesses = append(excesses, fmt.Sprintf("%s is %s, limit %v", name, text, i.Limits[name]))
		}
	}
	return excesses
}

func TestLimitsBoundPausesAndErrors(t *testing.T) {
	pauses := issue{Violation: streamSummary, Limits: limits{"seconds": 5, "paused": 2}}
	for violation, expected := range map[string][]string{
		"{'open': 9}; longest pause 5.00 s; 2 paused over 3 s":                                 nil,
		"{'open': 9}; longest pause 5.01 s; 3 paused over 3 s":                                 {"seconds is 5.01, limit 5", "paused is 3, limit 2"},
		"{'error session_unavailable': 1, 'open': 8}; longest pause 4.00 s; 1 paused over 3 s": {"unavailable is 1, limit 0"},
	} {
		if actual := pauses.listExcesses(violation); !slices.Equal(actual, expected) {
			t.Errorf("%s has the excesses %q, expected %q", violation, actual, expected)
		}
	}
}

func TestKnownIssues(t *testing.T) {
	for name, reproduction := range exclusiveReproductions {
		t.Run(name, func(t *testing.T) { reproduction.checkViolations(t, runScript(t, reproduction.command)) })
	}
	t.Parallel()
	for name, reproduction := range reproductions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reproduction.checkViolations(t, runScript(t, reproduction.command))
		})
	}
}

func TestFixedIssues(t *testing.T) {
	for name, command := range exclusiveRegressions {
		t.Run(name, func(t *testing.T) { expectNoViolation(t, command) })
	}
	t.Parallel()
	for name, command := range regressions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectNoViolation(t, command)
		})
	}
}

func expectNoViolation(t *testing.T, commandLine string) {
	for _, violation := range runScript(t, commandLine) {
		t.Error(violation)
	}
}

func runScript(t *testing.T, commandLine string) (violations []string) {
	if *binaryPath == "" {
		t.Skip("needs -binary, Python and root; see .ci/checks/known-issues")
	}
	fields := strings.Fields(commandLine)
	// Each script has its own ports, and stops its cluster after SIGINT. The timeout is 300 s on the slowest guest clock.
	const launcher = `ip link set lo up && exec timeout --signal=INT --kill-after=20 1200 python3 -B "$@" || exit 2`
	arguments := []string{"--net", "sh", "-c", launcher, "sh", filepath.Join("test/knownissues/scripts", fields[0]), *binaryPath}
	command := exec.Command("unshare", slices.Concat(arguments, fields[1:])...)
	command.Dir = "../.."
	command.Env = append(os.Environ(), "PYTHONPATH="+strings.TrimSuffix("test/knownissues/scripts:"+os.Getenv("PYTHONPATH"), ":"))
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
