package session

// smallBurstShare is the largest burst of live blocks for which paced traffic leaves
// room in advance. The blocks of a larger one wait instead; see live_blocks.go.
const smallBurstShare = 0.11

// isBurstLarge reports whether one block from each of streamCount streams exceeds
// smallBurstShare, or whether m's last second may still hold such a burst.
func (h *Host) isBurstLarge(m *meter, streamCount int) bool {
	return h.now < m.largeBurstUntil || h.exceedsSmallBurst(streamCount)
}

func (h *Host) exceedsSmallBurst(streamCount int) bool {
	return float64(streamCount)*float64(h.config.Engine.BlockSize) > smallBurstShare*h.config.GetLinkBudget()
}

// phaseHistogram counts running turns by their position within a block. Turns
// with equal positions complete their blocks in the same step, and those blocks
// are sent at once however much paced traffic has preceded them.
type phaseHistogram [16]int

func (p *phaseHistogram) countTurns() (total float64) {
	for _, count := range p {
		total += float64(count)
	}
	return total
}

// computeBurst returns the largest number of blocks by which the turns will
// exceed speedup times their mean rate.
func (p *phaseHistogram) computeBurst(speedup float64) float64 {
	var excess, burst float64
	mean := p.countTurns() / float64(len(p))
	for index := range 2 * len(p) {
		excess = max(excess-speedup*mean, 0) + float64(p[index%len(p)])
		burst = max(burst, excess)
	}
	return burst
}

// countPhase adds a replica with a running turn to its histogram.
func (h *Host) countPhase(r *replica) {
	b := &h.budget
	phase := r.log.contextTokens * len(b.sentPhases) / h.config.Engine.TokensPerBlock % len(b.sentPhases)
	b.runningLogBytes, b.runningCount = b.runningLogBytes+min(len(r.log.data), b.tailSize), b.runningCount+1
	if r.owner != nil {
		b.sentPhases[phase] += len(r.record.Buddies)
	} else {
		b.receivedPhases[phase]++
	}
}

// tickBudget slows paced traffic enough that a second which ends with the
// largest burst is still within the budget.
func (h *Host) tickBudget() {
	b, limit := &h.budget, h.config.GetLinkBudget()
	setRates := func(paced *meter, phases *phaseHistogram, streamCount, requestedBlocks int) (liveRate float64) {
		streamShare := min(phases.countTurns()*h.config.TokenRate*float64(b.tokenBytes)/limit, admittedShare)
		// Between two steps, at least half of the budget repays what a burst overdrew.
		speedup, burstBytes := 1.0, 0.0
		if streamShare > 0 {
			speedup = max(0.5/streamShare, 1)
		} else if h.config.TokenRate == 0 {
			burstBytes = limit * liveBurstShare
		}
		paced.claimedBytes = int(min(float64(streamCount*b.tokenBytes)*h.config.TokenRate, liveShare*limit) + burstBytes)
		if h.exceedsSmallBurst(streamCount) {
			paced.largeBurstUntil = h.now + windowPeriod
			burstBytes = limit*windowShare + float64(h.config.Engine.BlockSize+h.getTokenReserve(streamCount))
		} else {
			burstBytes += (phases.computeBurst(speedup) + float64(requestedBlocks)) * float64(h.config.Engine.BlockSize)
		}
		share := min(max(pacedShare+burstShare+windowShare-burstBytes/limit, streamShare+minPacedShare), pacedShare)
		paced.SetRate(h.now, limit*share)
		paced.burstBytes = int(limit * (pacedShare - share))
		*phases = phaseHistogram{}
		return limit * share * liveShare / pacedShare
	}
	b.liveSent.SetRate(h.now, setRates(&b.sent, &b.sentPhases, h.totals.owned.streams*h.config.BuddyCount, 1))
	b.liveReceivedRate = setRates(&b.received, &b.receivedPhases, h.totals.backed.streams, max(b.windowBlocks, len(h.transfers.sources)))
	h.setOptionalRate()
}
