package sessionlog

import "slices"

// Fork returns a copy of a log without a running turn. Another goroutine may append one turn to the
// copy, which may then replace l if IsForkOf(l). Its cost is constant: the fork shares the entries
// and the context, and takes over their spare capacity.
func (l *Log) Fork() *Log {
	if l.revision == nil {
		l.revision = new(byte)
	}
	l.sharedTokens = len(l.tokens)
	l.sharesIndexes = true
	fork := *l
	fork.baseRevision = l.revision
	l.tail.data, l.tokens = slices.Clip(l.tail.data), slices.Clip(l.tokens)
	return &fork
}

// unshareIndexes precedes each change. The copy is thus made by the goroutine that appends to a fork.
func (l *Log) unshareIndexes() {
	if l.sharesIndexes {
		l.sharesIndexes = false
		l.segments, l.turns = slices.Clone(l.segments), slices.Clone(l.turns)
		l.erasures, l.restartPoints = slices.Clone(l.erasures), slices.Clone(l.restartPoints)
		l.boundaries = slices.Clone(l.boundaries)
	}
}

// IsForkOf reports whether l is a result of base.Fork, and base has not changed since.
func (l *Log) IsForkOf(base *Log) bool {
	return base.revision != nil && l.baseRevision == base.revision
}
