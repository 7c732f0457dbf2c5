package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// WriteText writes a summarized report as tables, and ends with its main figures.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	s := &r.Summary
	fmt.Fprintf(table, "Workload\t%s\n", r.Workload)
	if r.GeneratorCount > 1 {
		fmt.Fprintf(table, "Generators\t%d\n", r.GeneratorCount)
	}
	fmt.Fprintf(table, "Ramp\t%.2f s until every stream had a token\n", r.Ramp/1000)
	fmt.Fprintf(table, "Measured\t%.1f s, %.0f streams on average, %.0f tokens/s\n", s.Seconds, s.MeanStreams, s.TokensPerSecond)
	fmt.Fprintf(table, "Longest pause\t%v; %v in the ramp and the cleanup\n", s.LongestPause, r.UnmeasuredPause)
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
	for _, sample := range r.FailureSamples {
		fmt.Fprintf(table, "Failure\t%s\n", sample)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return r.writeSummary(output)
}

func (r *Report) writeFaults(table io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprint(table, "\nFault, ms\tpause\tbaseline\tadded\treturn\twindow\tfull rate\tturn copies\tall copies\trepair bound\tstandbys\texit\tstreams\tfailovers\tfalse\tbudget\tstall\tbaseline stall\n")
	for _, f := range r.Faults {
		victims := strings.Join(f.Victims, ",")
		if len(f.Victims) > 2 {
			victims = fmt.Sprintf("of %d members", len(f.Victims))
		}
		standbys := "-"
		if f.CompleteStandbys != nil {
			standbys = fmt.Sprintf("%.0f", *f.CompleteStandbys)
		}
		window := fmt.Sprintf("%.0f", f.Window)
		if f.IsUnsettled {
			window = ">" + window
		}
		stall := fmt.Sprintf("%.1f", f.GeneratorStall)
		if f.HostStall.Duration > f.GeneratorStall {
			stall = fmt.Sprintf("%.1f (%s)", f.HostStall.Duration, f.HostStall.Host)
		}
		fmt.Fprintf(table, "%s %s\t%.1f\t%.1f\t%+.1f\t%.1f\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%d\t%d\t%d\t%.0f%%\t%s\t%.1f\n",
			f.Kind, victims, f.Pause, f.BaselineGap, f.Pause-f.BaselineGap, f.ReturnPause, window,
			f.FullRate, f.TurnProtection, f.FullProtection, f.RepairBound, standbys, f.Exit,
			f.VictimStreams, f.Failovers, f.HealthyFailovers, 100*f.PeakBudgetShare, stall, f.BaselineStall)
	}
}

// writeSummary writes under 2,000 characters, so that the end of a log holds the result.
func (r *Report) writeSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	s := &r.Summary
	fmt.Fprintf(table, "\nSummary: %.0f streams, longest pause %v, generator's stall %v", s.MeanStreams, s.LongestPause, s.GeneratorStall)
	if s.HostStall.Duration > 0 {
		fmt.Fprintf(table, ", host's %v (%s)", s.HostStall.Duration, s.HostStall.Host)
	}
	fmt.Fprintf(table, ", %d refusals\n", r.RefusalLatency.ComputePercentiles().Count)
	if len(s.Faults) > 0 {
		fmt.Fprint(table, "ms, median/worst\tpause\tbaseline\tadded\treturn\tturn-copies\tall-copies\tstandbys\texit\tfalse\tbudget\tstall\n")
	}
	for _, kind := range slices.Sorted(maps.Keys(s.Faults)) {
		f := s.Faults[kind]
		fmt.Fprintf(table, "%s x%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%.0f%%\t%.0f\n", kind, f.Count,
			formatSpread(&f.Pause), formatSpread(&f.BaselineGap), formatSpread(&f.AddedPause), formatSpread(&f.ReturnPause),
			formatSpread(&f.TurnProtection), formatSpread(&f.FullProtection),
			formatSpread(f.CompleteStandbys), formatSpread(&f.Exit), f.HealthyFailovers, 100*f.PeakBudgetShare, f.Stall)
	}
	if len(r.Members) > 0 {
		fmt.Fprintf(table, "Failovers from healthy nodes: %s\n", r.describeFalseFailovers())
	}
	ramp, idleRamp := r.RampFirstToken.ComputePercentiles(), r.IdleFirstToken.ComputePercentiles()
	fmt.Fprintf(table, "Ramp's first token beyond prefill, p99/max: %.0f/%.0f ms\n", max(ramp.P99, idleRamp.P99), max(ramp.Max, idleRamp.Max))
	if first, beyond := r.TurnFirstToken.ComputePercentiles(), r.TurnBeyondPrefill.ComputePercentiles(); first.Count > 0 {
		fmt.Fprintf(table, "Later turn's first token, p50/p99: %.1f/%.1f ms, beyond prefill %.1f/%.1f ms\n", first.P50, first.P99, beyond.P50, beyond.P99)
	}
	if turns := s.Turns; turns.ReplicatedBytes > 0 {
		fmt.Fprintf(table, "Mean of %d turns: context %.0f, prefill %.3f x minimum, %.2f MB replicated (%.2f x new blocks), %.2f etcd writes\n",
			r.MeasuredTurnCount, turns.ContextTokens, turns.PrefillOverMinimum, turns.ReplicatedBytes/1e6, turns.SentOverNewBlocks, turns.EtcdWrites)
	}
	if nodes := s.Nodes; nodes.Cores.Max > 0 {
		fmt.Fprintf(table, "Mean node: %.2f cores, %.2f GB of blocks, %.0f peers; highest load %.2f x mean\n",
			nodes.Cores.Mean, nodes.HeldBlockBytes.Mean/1e9, nodes.Peers.Mean, nodes.GeneratedTokens.computeMaxOverMean())
	}
	r.writeHostUsage(table)
	if r.IdleCount > 0 {
		fmt.Fprintf(table, "Idle sessions: %d created in %.1f s, %d continued", r.IdleCount, r.IdleRamp/1000, r.ContinuedIdleCount)
		if len(r.Members) > 0 {
			fmt.Fprintf(table, "; %.3f cores a node, at most %.3f", s.Nodes.IdleCores.Mean, s.Nodes.IdleCores.Max)
			fmt.Fprintf(table, "\nSessions on the nodes: %.0f at the start, %.0f at the end", s.Nodes.InitialSessionCount, s.Nodes.SessionCount)
			initial, final := s.Nodes.InitialImbalance, s.Nodes.Imbalance
			fmt.Fprintf(table, "\nMost sessions over the mean, owner/buddy/standby: %.2f/%.2f/%.2f at the start, %.2f/%.2f/%.2f at the end",
				initial.Owner, initial.Buddy, initial.Standby, final.Owner, final.Buddy, final.Standby)
		}
		fmt.Fprintln(table)
	}
	result := "PASS"
	if !s.Passed {
		result = "FAIL (" + formatValues(r.Failures, "%d") + ")"
	}
	fmt.Fprintf(table, "%s: verified %d tokens in %d turns of %d sessions\n", result, r.VerifiedTokens, r.TurnCount, r.SessionCount)
	return table.Flush()
}

func formatSpread(spread *Spread) string {
	if spread == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f/%.0f", spread.Median, spread.Worst)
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
	r.writeFalseFailovers(table)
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
