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

	GeneratorStall Milliseconds `json:"generator_stall_ms"`
	HostStall      Stall        `json:"host_stall,omitzero"`
	Turns          TurnSummary  `json:"turns"`
	Nodes          NodeSummary  `json:"nodes"`
}

// TurnSummary holds the mean cost of a turn.
type TurnSummary struct {
	ContextTokens   float64 `json:"context_tokens"`
	ReplicatedBytes float64 `json:"replicated_bytes"`
	EtcdWrites      float64 `json:"etcd_writes"`
	// PrefillOverMinimum divides the prefilled tokens by the new input tokens.
	PrefillOverMinimum float64 `json:"prefill_over_minimum"`
	// SentOverNewBlocks is ideally the number of followers that receive blocks.
	SentOverNewBlocks float64 `json:"sent_over_new_blocks"`
}

// NodeSummary compares the nodes.
type NodeSummary struct {
	Cores           MeanAndMax `json:"cores"`
	IdleCores       MeanAndMax `json:"idle_cores"`
	GeneratedTokens MeanAndMax `json:"generated_tokens"`
	HeldBlockBytes  MeanAndMax `json:"held_block_bytes"`
	Peers           MeanAndMax `json:"peers"`
	// InitialSessionCount and SessionCount add up the owned sessions, at the start and the end of the measurement.
	InitialSessionCount float64 `json:"initial_sessions"`
	SessionCount        float64 `json:"sessions"`
	// InitialImbalance and Imbalance divide the most sessions on a node by the mean, at the
	// start and the end of the measurement.
	InitialImbalance SessionCounts `json:"initial_imbalance,omitzero"`
	Imbalance        SessionCounts `json:"imbalance,omitzero"`
}

// MeanAndMax summarizes one figure over the nodes.
type MeanAndMax struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func (m MeanAndMax) computeMaxOverMean() float64 { return computeRatio(m.Max, m.Mean) }

// FaultSummary summarizes repeated faults.
type FaultSummary struct {
	Count          int    `json:"count"`
	Pause          Spread `json:"pause"`
	FullRate       Spread `json:"full_rate"`
	ReturnPause    Spread `json:"return_pause"`
	TurnProtection Spread `json:"turn_protection"`
	FullProtection Spread `json:"full_protection"`
	BaselineGap    Spread `json:"baseline_gap"`
	// AddedPause is each fault's pause less its own baseline gap.
	AddedPause Spread `json:"added_pause"`
	// CompleteStandbys is nil unless every fault has that time.
	CompleteStandbys *Spread `json:"complete_standbys,omitempty"`
	Exit             Spread  `json:"exit,omitzero"`
	HealthyFailovers int64   `json:"healthy_failovers"`
	PeakBudgetShare  float64 `json:"peak_budget_share"`
	// Stall is the longest of the generators' and the watched hosts'.
	Stall Milliseconds `json:"stall_ms"`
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
		Turns:                r.summarizeTurns(),
		Nodes:                r.summarizeNodes(),
		CPUPerTokenByRole:    map[string]float64{},
		GeneratorCPUPerToken: computeRatio(r.GeneratorCPUSeconds, millionTokens),
	}
	for _, second := range r.selectMeasuredSeconds() {
		s.LongestPause = max(s.LongestPause, second.LongestGap)
		s.GeneratorStall = max(s.GeneratorStall, second.GeneratorStall)
		s.HostStall = s.HostStall.SelectLonger(second.HostStall)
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

func (r *Report) summarizeTurns() TurnSummary {
	var sentBytes, sentBlockTokens, prefilledTokens, etcdWrites float64
	for _, member := range r.Members {
		sentBytes += member.SentBytes
		sentBlockTokens += member.SentBlockTokens
		prefilledTokens += member.PrefilledTokens
		etcdWrites = max(etcdWrites, member.EtcdWrites) // Every coordinator applies every write.
	}
	turnCount := float64(r.MeasuredTurnCount)
	return TurnSummary{
		ContextTokens:      computeRatio(float64(r.ContextTokens), turnCount),
		ReplicatedBytes:    computeRatio(sentBytes, turnCount),
		EtcdWrites:         computeRatio(etcdWrites, turnCount),
		PrefillOverMinimum: computeRatio(prefilledTokens, float64(r.NewInputTokens)),
		SentOverNewBlocks:  computeRatio(sentBlockTokens, float64(r.NewInputTokens+r.TokenCount)),
	}
}

func (r *Report) summarizeNodes() NodeSummary {
	nodes := slices.DeleteFunc(slices.Clone(r.Members), func(member Member) bool { return member.Role != RoleNode })
	summarizeValue := func(getValue func(Member) float64) (result MeanAndMax) {
		for _, node := range nodes {
			result.Mean += getValue(node) / float64(len(nodes))
			result.Max = max(result.Max, getValue(node))
		}
		return result
	}
	computeImbalance := func(getCounts func(Member) SessionCounts) SessionCounts {
		return SessionCounts{
			Owner:   summarizeValue(func(node Member) float64 { return getCounts(node).Owner }).computeMaxOverMean(),
			Buddy:   summarizeValue(func(node Member) float64 { return getCounts(node).Buddy }).computeMaxOverMean(),
			Standby: summarizeValue(func(node Member) float64 { return getCounts(node).Standby }).computeMaxOverMean(),
		}
	}
	var initialCount, finalCount float64
	for _, node := range nodes {
		initialCount += node.InitialSessions.Owner
		finalCount += node.Sessions.Owner
	}
	return NodeSummary{
		InitialSessionCount: initialCount,
		SessionCount:        finalCount,
		InitialImbalance:    computeImbalance(func(node Member) SessionCounts { return node.InitialSessions }),
		Imbalance:           computeImbalance(func(node Member) SessionCounts { return node.Sessions }),
		Cores:               summarizeValue(func(node Member) float64 { return computeRatio(node.CPUSeconds, r.End.Sub(r.Start).Seconds()) }),
		IdleCores:           summarizeValue(func(node Member) float64 { return node.IdleCores }),
		GeneratedTokens:     summarizeValue(func(node Member) float64 { return node.GeneratedTokens }),
		HeldBlockBytes:      summarizeValue(func(node Member) float64 { return node.HeldBlockBytes }),
		Peers:               summarizeValue(func(node Member) float64 { return node.Peers }),
	}
}

func summarizeFaults(faults []Fault) map[string]FaultSummary {
	faultsByKind := map[string][]Fault{}
	for _, fault := range faults {
		faultsByKind[fault.Kind] = append(faultsByKind[fault.Kind], fault)
	}
	summaries := map[string]FaultSummary{}
	for kind, faults := range faultsByKind {
		summaries[kind] = summarizeFaultKind(faults)
	}
	return summaries
}

func summarizeFaultKind(faults []Fault) FaultSummary {
	summary := FaultSummary{
		Count:          len(faults),
		AddedPause:     computeSpread(faults, func(fault Fault) Milliseconds { return fault.Pause - fault.BaselineGap }),
		Pause:          computeSpread(faults, func(fault Fault) Milliseconds { return fault.Pause }),
		BaselineGap:    computeSpread(faults, func(fault Fault) Milliseconds { return fault.BaselineGap }),
		FullRate:       computeSpread(faults, func(fault Fault) Milliseconds { return fault.FullRate }),
		FullProtection: computeSpread(faults, func(fault Fault) Milliseconds { return fault.FullProtection }),
		ReturnPause:    computeSpread(faults, func(fault Fault) Milliseconds { return fault.ReturnPause }),
		TurnProtection: computeSpread(faults, func(fault Fault) Milliseconds { return fault.TurnProtection }),
		Exit:           computeSpread(faults, func(fault Fault) Milliseconds { return fault.Exit }),
	}
	if !slices.ContainsFunc(faults, func(fault Fault) bool { return fault.CompleteStandbys == nil }) {
		summary.CompleteStandbys = new(computeSpread(faults, func(fault Fault) Milliseconds { return *fault.CompleteStandbys }))
	}
	for _, fault := range faults {
		summary.HealthyFailovers += fault.HealthyFailovers
		summary.PeakBudgetShare = max(summary.PeakBudgetShare, fault.PeakBudgetShare)
		summary.Stall = max(summary.Stall, fault.GeneratorStall, fault.HostStall.Duration)
	}
	return summary
}

func computeSpread[Item any](items []Item, getValue func(Item) Milliseconds) Spread {
	var values []Milliseconds
	for _, item := range items {
		values = append(values, getValue(item))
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
