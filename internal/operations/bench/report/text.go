package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes a summarized report as tables.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	s := &r.Summary
	fmt.Fprintf(table, "Workload\t%s\n", r.Workload)
	if r.GeneratorCount > 1 {
		fmt.Fprintf(table, "Generators\t%d\n", r.GeneratorCount)
	}
	fmt.Fprintf(table, "Measured\t%.1f s, %.0f streams on average, %.0f tokens/s\n", s.Seconds, s.MeanStreams, s.TokensPerSecond)
	fmt.Fprintf(table, "Longest pause\t%v\n", s.LongestPause)
	fmt.Fprintf(table, "Resumptions\t%d\n", r.Resumptions)
	fmt.Fprintf(table, "Refusals\t%s\n", formatValues(r.Refusals, "%d"))

	fmt.Fprint(table, "\nLatency, ms\tcount\tp50\tp90\tp99\tp99.9\tmax\n")
	for _, histogram := range r.listHistograms() {
		if p := histogram.ComputePercentiles(); p.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", histogram.label, p.Count, p.P50, p.P90, p.P99, p.P999, p.Max)
		}
	}
	r.writeFaults(table)
	fmt.Fprintln(table)
	for _, replay := range r.Replays {
		fmt.Fprintf(table, "Replay\t%d tokens in %v\n", replay.TokenCount, replay.Duration)
	}
	r.writeCost(table)
	fmt.Fprintf(table, "Generator's CPU per token\t%.1f µs\n", s.GeneratorCPUPerToken)

	result := "PASS"
	if !s.Passed {
		result = "FAIL (" + formatValues(r.Failures, "%d") + ")"
	}
	fmt.Fprintf(table, "\n%s: verified %d tokens in %d turns of %d sessions\n", result, r.VerifiedTokens, r.TurnCount, r.SessionCount)
	for _, sample := range r.FailureSamples {
		fmt.Fprintf(table, "  %s\n", sample)
	}
	return table.Flush()
}

func (r *Report) writeFaults(table io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprint(table, "\nFault\tpause\tfull rate\tfull protection\tstreams\tfailovers\tof healthy nodes\tgenerator stall\trepair bound\n")
	for _, f := range r.Faults {
		fmt.Fprintf(table, "%s %s\t%v\t%v\t%v\t%d\t%d\t%d\t%v\t%v", f.Kind, strings.Join(f.Victims, ","),
			f.Pause, f.FullRate, f.FullProtection, f.VictimStreams, f.Failovers, f.HealthyFailovers, f.GeneratorStall, f.RepairBound)
		if f.Exit > 0 {
			fmt.Fprintf(table, " (node exited after %v)", f.Exit)
		}
		fmt.Fprintln(table)
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Summary.Faults)) {
		if s := r.Summary.Faults[kind]; s.Count > 1 {
			fmt.Fprintf(table, "%s, median of %d\t%v\t%v\t%v\n", kind, s.Count, s.Pause.Median, s.FullRate.Median, s.FullProtection.Median)
			fmt.Fprintf(table, "%s, worst of %d\t%v\t%v\t%v\n", kind, s.Count, s.Pause.Worst, s.FullRate.Worst, s.FullProtection.Worst)
		}
	}
}

func (r *Report) writeCost(table io.Writer) {
	if len(r.Members) == 0 {
		return
	}
	s := &r.Summary
	fmt.Fprintf(table, "CPU per token\t%.1f µs (%s)\n", s.CPUPerToken, formatValues(s.CPUPerTokenByRole, "%.1f"))
	writeIfMeasured := func(format string, value float64) {
		if value != 0 {
			fmt.Fprintf(table, format, value)
		}
	}
	writeIfMeasured("Streams per core\t%.0f\n", s.StreamsPerCore)
	if delay := r.ProtectionDelay; delay[Unbounded] > 0 {
		fmt.Fprintf(table, "Protection delay\tp50 %s, p90 %s, p99 %s\n", delay.FormatQuantile(0.5), delay.FormatQuantile(0.9), delay.FormatQuantile(0.99))
	}
	writeIfMeasured("Peak link share\t%.2f%%\n", 100*s.PeakLinkShare)
	writeIfMeasured("Wire bytes / block bytes\t%.3f\n", s.WireOverBlockBytes)
	writeIfMeasured("Node memory / block bytes\t%.3f\n", s.ResidentOverBlockBytes)
	writeIfMeasured("Gateway memory per stream\t%.1f KiB\n", s.GatewayBytesPerStream/1024)
	writeIfMeasured("Failed scrapes of metrics\t%.0f\n", float64(s.FailedScrapes))
	fmt.Fprintf(table, "Rebuilt blocks\t%.0f\n", s.RebuiltBlocks)
	if len(r.Faults) > 0 {
		fmt.Fprintf(table, "Failovers of healthy nodes\t%d\n", r.HealthyFailovers)
	} else {
		fmt.Fprintf(table, "Failovers by failed node\t%s\n", formatValues(r.Failovers, "%d"))
	}
}

func formatValues[Value any](values map[string]Value, format string) string {
	if len(values) == 0 {
		return "none"
	}
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, key+" "+fmt.Sprintf(format, values[key]))
	}
	return strings.Join(parts, ", ")
}
