//go:build linux

package main

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const testStart = time.Hour

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTimeline(t *testing.T, start time.Duration) (clock *timeline, path string) {
	file, err := os.Create(filepath.Join(t.TempDir(), "clock"))
	requireNoError(t, err)
	defer file.Close()
	clock, err = mapTimeline(file, start)
	requireNoError(t, err)
	return clock, file.Name()
}

// simulateProbes returns the guest time that passes in duration, while a core stalls at the times for which isStalled is true.
func simulateProbes(t *testing.T, duration time.Duration, speed int64, isStalled func(elapsed time.Duration) bool) time.Duration {
	clock, _ := createTimeline(t, testStart)
	p := newPacer(clock, testStart)
	p.speed.Store(speed)
	allRanAt := testStart
	for now := testStart; now < testStart+duration; now += probeInterval {
		if !isStalled(now - testStart) {
			allRanAt = now
		}
		p.advance(now, allRanAt)
	}
	return clock.read(testStart+duration) - testStart
}

func TestClockOmitsOnlyWithheldTime(t *testing.T) {
	const stall = 800 * time.Millisecond
	for name, test := range map[string]struct {
		duration, expected, tolerance time.Duration
		speed                         int64
		isStalled                     func(time.Duration) bool
	}{
		"calm host":    {time.Minute, time.Minute, 0, fullSpeed, func(time.Duration) bool { return false }},
		"short delays": {time.Minute, time.Minute, 0, fullSpeed, func(elapsed time.Duration) bool { return elapsed%maxLead != 0 }},
		"steal":        {time.Minute, time.Minute / 2, 0, fullSpeed / 2, func(time.Duration) bool { return false }},
		"one stall":    {stall, maxLead + (stall-maxLead)/fullSpeed, 0, fullSpeed, func(time.Duration) bool { return true }},
		"endless stall": {
			10*time.Minute + stallAllowance, 10 * time.Minute * minMeanSpeed / fullSpeed, 2 * maxLead, fullSpeed, func(time.Duration) bool { return true },
		},
	} {
		if actual := simulateProbes(t, test.duration, test.speed, test.isStalled); (actual - test.expected).Abs() > test.tolerance {
			t.Errorf("%s: guest time is %v, expected %v", name, actual, test.expected)
		}
	}
}

// The writer can stall between reading the time and its update, while readers see later times.
func TestLateUpdatesKeepClockMonotonic(t *testing.T) {
	clock, _ := createTimeline(t, testStart)
	random := rand.New(rand.NewPCG(1, 2))
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(2 * maxLead))) }
	var previous time.Duration
	for now := testStart; now < 2*testStart; {
		updateTime := now
		now += drawDelay()
		before := clock.read(now)
		clock.extend(updateTime, updateTime+drawDelay(), minSpeed+random.Int64N(2)*(fullSpeed-minSpeed))
		after := clock.read(now)
		if before < previous || after < before || after > now {
			t.Fatalf("at %v the guest times are %v, %v and %v, expected an ascending order", now, previous, before, after)
		}
		previous = after
	}
}

func TestSpeedFollowsStealOfOwnCores(t *testing.T) {
	const statistics = "cpu  999 0 0 999 0 0 0 999 0 0\n" +
		"cpu0 90 0 5 0 0 0 0 5 0 0\ncpu1 40 0 10 0 0 0 0 50 0 0\ncpu2 1 0 0 98 0 0 0 1 0 0\ncpu3 5 0 0 0 0 0 0 95 0 0\nintr 1 2\n"
	for core, expected := range []int64{fullSpeed, fullSpeed * 4 / 10, fullSpeed, minSpeed} {
		if actual := computeSpeed(cpuTicks{}, sumTicks([]byte(statistics), []int{core})); actual != expected {
			t.Errorf("speed of core %d is %d, expected %d", core, actual, expected)
		}
	}
}

const goSleeper = `package main

import (
	"fmt"
	"time"
)

func main() {
	start := time.Now()
	time.Sleep(200 * time.Millisecond)
	fmt.Println(time.Since(start).Seconds(), time.Now().Sub(start).Seconds())
}
`

const pythonSleeper = `
import socket, time
start = time.monotonic()
time.sleep(0.1)
reader, writer = socket.socketpair()
reader.settimeout(0.1)
try:
    reader.makefile("rb").read(1)
except TimeoutError:
    print(time.monotonic() - start)
`

func TestProgramsReadTheClock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	directory := t.TempDir()
	overlayPath, err := writeOverlay(directory)
	requireNoError(t, err)
	sourcePath, programPath := filepath.Join(directory, "main.go"), filepath.Join(directory, "sleeper")
	requireNoError(t, os.WriteFile(sourcePath, []byte(goSleeper), 0o600))
	if output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", programPath, sourcePath).CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	for name, command := range map[string]*exec.Cmd{"go": exec.Command(programPath), "python": exec.Command("python3", "-B", "-c", pythonSleeper)} {
		t.Run(name, func(t *testing.T) {
			if command.Err != nil {
				t.Skip(command.Err)
			}
			start := readHostTime()
			clock, path := createTimeline(t, start)
			clock.extend(start, start+time.Hour, fullSpeed/8)
			command.Env = append(os.Environ(), pathVariable+"="+path, "PYTHONPATH=python")
			output, err := command.CombinedOutput()
			limit := (readHostTime() - start).Seconds() / 8
			if err != nil || len(output) == 0 {
				t.Fatalf("error %v, output %q", err, output)
			}
			for field := range strings.FieldsSeq(string(output)) {
				if seconds, _ := strconv.ParseFloat(field, 64); seconds < 0.2 || seconds > limit {
					t.Errorf("the program measured %s s, expected 0.2 to %.3f", field, limit)
				}
			}
		})
	}
}
