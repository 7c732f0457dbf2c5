//go:build linux

package main

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"time"
)

const (
	// The speed follows the last stealSampleCount samples of /proc/stat.
	stealSampleInterval = 100 * time.Millisecond
	stealSampleCount    = 10
	// A share of steal up to minStealShare does not slow the clock.
	minStealShare = 0.1
	// stealFactor covers what steal does not count: a busy host also shares each core's caches and execution units.
	stealFactor = 1.2
)

// cpuTicks are the totals of some cores.
type cpuTicks struct{ busy, idle, steal float64 }

// sumTicks parses the text of /proc/stat. Unlike procfs it does not allocate, because this process collects no garbage.
func sumTicks(text []byte, cores []int) (total cpuTicks) {
	for line := range bytes.Lines(text) {
		if line, isCore := bytes.CutPrefix(line, []byte("cpu")); isCore && line[0] != ' ' {
			values := make([]int, 0, 16)
			for field := range bytes.FieldsSeq(line) {
				value, _ := strconv.Atoi(string(field)) // The kernel writes only integers.
				values = append(values, value)
			}
			if slices.Contains(cores, values[0]) {
				total.busy += float64(values[1] + values[2] + values[3] + values[6] + values[7])
				total.idle += float64(values[4] + values[5])
				total.steal += float64(values[8])
			}
		}
	}
	return total
}

// computeSpeed returns the clock's speed after an interval with the given totals at its ends.
func computeSpeed(first, last cpuTicks) int64 {
	busy, idle, steal := last.busy-first.busy, last.idle-first.idle, last.steal-first.steal
	// On idle cores, the ratio of a few ticks would be noise.
	demand := max(busy+steal, (busy+idle+steal)/4)
	if steal <= minStealShare*demand {
		return fullSpeed
	}
	return max(int64(fullSpeed*(1-stealFactor*steal/demand)), minSpeed)
}

// followSteal keeps pacer's speed up to date. statistics is /proc/stat. It never returns.
func followSteal(pacer *pacer, statistics *os.File, cores []int) {
	samples, buffer := make([]cpuTicks, 0, stealSampleCount+1), make([]byte, 1<<20)
	for range time.Tick(stealSampleInterval) {
		size, _ := statistics.ReadAt(buffer, 0) // The error is io.EOF.
		samples = append(slices.Delete(samples, 0, max(len(samples)-stealSampleCount, 0)), sumTicks(buffer[:size], cores))
		if len(samples) > stealSampleCount/2 {
			pacer.speed.Store(computeSpeed(samples[0], samples[len(samples)-1]))
		}
	}
}
