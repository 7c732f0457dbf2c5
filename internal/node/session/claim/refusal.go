package claim

// IsRefused reports whether a gateway has said that it has not told its client of the last turn.
func (t *Tracker) IsRefused() bool { return t.isRefused }
