package report

import "slices"

// Summary holds the figures that are computed from a Report's recorded fields. A
// ratio is 0 if its denominator was not measured.
type Summary struct {
	Passed          bool         `json:"passed"`
	Seconds         float64      `json:"seconds"`
	MeanStreams     float64      `json:"mean_streams"`
	TokensPerSecond float64      `json:"tokens_per_second"`
	LongestPause    Milliseconds `json:"longest_pause_ms"`
	// Faults summarizes the faults of each kind.
	Faults map[string]FaultSummary `json:"faults,omitempty"`

	// CPUPerToken is the members' CPU time, in microseconds, for a delivered token.
	CPUPerToken          float64            `json:"cpu_us_per_token"`
	CPUPerTokenByRole    map[string]float64 `json:"cpu_us_per_token_by_role"`
	GeneratorCPUPerToken float64            `json:"generator_cpu_us_per_token"`
	StreamsPerCore       float64            `json:"streams_per_core"`
	PeakLinkShare        float64            `json:"peak_link_share"`
	WireOverBlockBytes   float64            `json:"wire_over_block_bytes"`
	// ResidentOverBlockBytes divides the nodes' whole resident memory by their blocks.
	ResidentOverBlockBytes float64 `json:"resident_over_block_bytes"`
	// GatewayBytesPerStream is the growth of resident memory since before the ramp.
	GatewayBytesPerStream float64 `json:"gateway_bytes_per_stream"`
	RebuiltBlocks         float64 `json:"rebuilt_blocks"`
	FailedScrapes         int     `json:"failed_scrapes"`
}

// FaultSummary summarizes repeated faults.
type FaultSummary struct {
	Count          int    `json:"count"`
	Pause          Spread `json:"pause"`
	FullRate       Spread `json:"full_rate"`
	FullProtection Spread `json:"full_protection"`
}

// Spread is the median and the maximum of several durations.
type Spread struct {
	Median Milliseconds `json:"median_ms"`
	Worst  Milliseconds `json:"worst_ms"`
}

// Summarize computes r.Summary.
func (r *Report) Summarize() {
	seconds, millionTokens := r.End.Sub(r.Start).Seconds(), float64(r.TokenCount)/1e6
	s := Summary{
		Passed:               len(r.Failures) == 0,
		Seconds:              seconds,
		MeanStreams:          computeRatio(r.StreamSeconds, seconds),
		TokensPerSecond:      computeRatio(float64(r.TokenCount), seconds),
		Faults:               summarizeFaults(r.Faults),
		CPUPerTokenByRole:    map[string]float64{},
		GeneratorCPUPerToken: computeRatio(r.GeneratorCPUSeconds, millionTokens),
	}
	for _, second := range r.Timeline {
		s.LongestPause = max(s.LongestPause, second.LongestGap)
	}
	var cpuSeconds, sentBytes, sentBlockBytes, nodeBytes, heldBlockBytes, gatewayBytes, gatewayStreams float64
	for _, member := range r.Members {
		cpuSeconds += member.CPUSeconds
		s.CPUPerTokenByRole[member.Role] += computeRatio(member.CPUSeconds, millionTokens)
		s.FailedScrapes += member.FailedScrapes
		switch member.Role {
		case RoleNode:
			s.PeakLinkShare = max(s.PeakLinkShare, member.PeakLinkShare)
			s.RebuiltBlocks += member.RebuiltBlocks
			sentBytes += member.SentBytes
			sentBlockBytes += member.SentBlockBytes
			nodeBytes += member.ResidentBytes
			heldBlockBytes += member.HeldBlockBytes
		case RoleGateway:
			gatewayBytes += member.ResidentBytes - member.IdleResidentBytes
			gatewayStreams += member.Streams
		}
	}
	s.CPUPerToken = computeRatio(cpuSeconds, millionTokens)
	s.StreamsPerCore = computeRatio(r.StreamSeconds, cpuSeconds)
	s.WireOverBlockBytes = computeRatio(sentBytes, sentBlockBytes)
	s.ResidentOverBlockBytes = computeRatio(nodeBytes, heldBlockBytes)
	s.GatewayBytesPerStream = computeRatio(gatewayBytes, gatewayStreams)
	r.Summary = s
}

func summarizeFaults(faults []Fault) map[string]FaultSummary {
	faultsByKind := map[string][]Fault{}
	for _, fault := range faults {
		faultsByKind[fault.Kind] = append(faultsByKind[fault.Kind], fault)
	}
	summaries := map[string]FaultSummary{}
	for kind, faults := range faultsByKind {
		summaries[kind] = FaultSummary{
			Count:          len(faults),
			Pause:          computeSpread(faults, func(fault Fault) Milliseconds { return fault.Pause }),
			FullRate:       computeSpread(faults, func(fault Fault) Milliseconds { return fault.FullRate }),
			FullProtection: computeSpread(faults, func(fault Fault) Milliseconds { return fault.FullProtection }),
		}
	}
	return summaries
}

func computeSpread(faults []Fault, getValue func(Fault) Milliseconds) Spread {
	var values []Milliseconds
	for _, fault := range faults {
		values = append(values, getValue(fault))
	}
	slices.Sort(values)
	last := len(values) - 1
	return Spread{Median: (values[last/2] + values[(last+1)/2]) / 2, Worst: values[last]}
}

func computeRatio(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
