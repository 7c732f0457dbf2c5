package sessionlog

import "slices"

// Fork returns a copy of a log without a running turn. Another goroutine may append one turn to the
// copy, which may then replace l if IsForkOf(l). Neither the entries nor the context are copied:
// the fork shares them, and takes over their spare capacity.
func (l *Log) Fork() *Log {
	if l.revision == nil {
		l.revision = new(byte)
	}
	l.sharedTokens = len(l.tokens)
	fork := *l
	fork.baseRevision = l.revision
	fork.segments, fork.turns = slices.Clone(l.segments), slices.Clone(l.turns)
	l.tail.data, l.tokens = slices.Clip(l.tail.data), slices.Clip(l.tokens)
	return &fork
}

// IsForkOf reports whether l is a result of base.Fork, and base has not changed since.
func (l *Log) IsForkOf(base *Log) bool {
	return base.revision != nil && l.baseRevision == base.revision
}
