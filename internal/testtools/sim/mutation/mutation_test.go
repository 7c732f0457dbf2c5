// Package mutation shows that the tests detect a broken safety rule. It compiles
// each defect in through a build overlay, so no source file changes.
package mutation

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	runsMutants = flag.Bool("mutants", false, "build and test every mutant, which takes minutes")
	seedLimit   = flag.String("seeds", "30000", "number of seeds after which a mutant has survived")
)

// internalDirectory is the base of the paths in a mutation.
const internalDirectory = "../../.."

// edit replaces the only occurrence of original in file.
type edit struct{ file, original, replacement string }

// detector is a test that must fail.
type detector struct{ directory, test string }

var (
	simulator       = detector{"testtools/sim", "TestSeeds"}
	hybridSimulator = detector{"testtools/sim", "TestHybridSeeds"}
	fencing         = detector{"testtools/sim", "TestFormerOwnerIsFenced"}
)

type mutation struct {
	name     string
	detector detector
	edits    []edit
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeOverlay returns the path of a file for the -overlay flag of the go command.
func writeOverlay(t *testing.T, edits []edit) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for index, e := range edits {
		path, err := filepath.Abs(filepath.Join(internalDirectory, e.file))
		requireNoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		requireNoError(t, err)
		if count := strings.Count(string(source), e.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1: update the mutation", e.file, count, e.original)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		requireNoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), e.original, e.replacement, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	path := filepath.Join(directory, "overlay.json")
	requireNoError(t, os.WriteFile(path, overlay, 0o600))
	return path
}

var (
	failureMessage = regexp.MustCompile(`--- FAIL: .*\n(?:.*\n)*?\s+\w+\.go:\d+: (.*)`)
	failedSeed     = regexp.MustCompile(`^-trace-seed (\d+)`)
	scenario       = regexp.MustCompile(` \(mode=[^)]*\)`)
)

func TestMutantsAreDetected(t *testing.T) {
	if !*runsMutants {
		t.Skip("needs -mutants; .ci/run mutation passes it")
	}
	for _, m := range slices.Concat(cellMutations, storeMutations, snapshotMutations, mutations) {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			var arguments []string
			if m.detector == simulator || m.detector == storeSimulator || m.detector == hybridSimulator {
				// The rarest mutant fails about one seed in 4,000. A run ends at its first failure.
				arguments = []string{"-seeds", *seedLimit}
			}
			output, err := runDetector(t, m.detector, m.edits, arguments)
			failure := failureMessage.FindSubmatch(output)
			if err == nil || failure == nil {
				t.Fatalf("%s did not detect the mutant:\n%s", m.detector.test, output)
			}
			t.Logf("%s: %.110s", m.detector.test, scenario.ReplaceAll(failure[1], nil))

			// A detector that fails without the mutation would prove nothing.
			if seed := failedSeed.FindSubmatch(failure[1]); seed != nil {
				arguments = []string{"-first-seed", string(seed[1]), "-seeds", "1"}
			}
			if output, err := runDetector(t, m.detector, nil, arguments); err != nil {
				t.Errorf("%s fails without the mutation:\n%s", m.detector.test, output)
			}
		})
	}
}

func runDetector(t *testing.T, d detector, edits []edit, testArguments []string) ([]byte, error) {
	arguments := []string{"test", "-overlay", writeOverlay(t, edits), "-tags=long", "-vet=off", "-failfast",
		"-run", "^" + d.test + "$", filepath.Join(internalDirectory, d.directory)}
	return exec.CommandContext(t.Context(), "go", append(arguments, testArguments...)...).CombinedOutput()
}
