package main

import (
	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/session"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// virtualBlock stands for every block.
var virtualBlock = blockstore.Block{Handle: 1, Checksum: 1}

// appendTokens advances a sequence, whose engine state is its token count.
func appendTokens(sequence *session.Sequence, count int) {
	tokenCount := sequence.Engine.(*int)
	for range (*tokenCount%fake.TokensPerBlock + count) / fake.TokensPerBlock {
		sequence.NewBlocks = append(sequence.NewBlocks, virtualBlock)
	}
	*tokenCount += count
}

// Tokenize varies the length, so that sessions complete blocks at different times.
func (m *member) Tokenize(job *session.TokenizeJob) {
	if len(m.phases) == 0 {
		m.phases = m.random.Perm(fake.TokensPerBlock)
	}
	job.Tokens, m.phases = make([]byte, (m.fleet.contextTokens/m.fleet.tokenScale+m.phases[0])*wire.TokenSize), m.phases[1:]
	m.completeLater(func(now wire.Instant) { m.host.HandleTokenized(now, job) })
}

func (m *member) OpenSequence(sequence *session.Sequence, restore session.Restore) {
	if sequence.Engine = new(restore.TokenCount); restore.Rebuild {
		m.rebuildCount++
	}
	m.completeLater(func(now wire.Instant) { m.host.HandleOpened(now, sequence) })
}

func (m *member) Prefill(sequence *session.Sequence) {
	sequence.Consumed, sequence.Input = len(sequence.Input), nil
	appendTokens(sequence, sequence.Consumed)
	m.completeLater(func(now wire.Instant) {
		m.host.HandlePrefilled(now, sequence)
		sequence.NewBlocks = nil
	})
}

func (m *member) Step(batch []*session.Sequence) {
	for _, sequence := range batch {
		appendTokens(sequence, 1)
	}
	m.completeLater(m.host.HandleStepped)
}

func (*member) CloseSequence(*session.Sequence) {}
func (*member) ReleaseBlock(blockstore.Handle)  {}
