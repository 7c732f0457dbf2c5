package sim

// checkEngineRemoved fails if a running node has the engine of the turn that call has read last.
func (w *world) checkEngineRemoved(call *clientCall) {
	w.counts["turns without their engine"]++
	for _, n := range w.nodes {
		if !n.isDead && n.member.HashFingerprint() == call.history.released.turns[call.turnAfter].Fingerprint {
			w.failCheck("unjustified cancellation", "client-%d: %s has the turn's engine", call.index, n.member.Name)
		}
	}
}
