package admission

// SetLinkStreams replaces Capacity.LinkStreams, which depends on the engine's current speed.
func (l *Ledger) SetLinkStreams(count int) { l.capacity.LinkStreams = count }
