package nodetest

import (
	"encoding/binary"
	"slices"

	"github.com/caldera-inference/tandem/internal/node/blockstore"
	"github.com/caldera-inference/tandem/internal/node/memory"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Session implements memory.Session.
type Session struct {
	UID    wire.UID
	Role   wire.Role
	Log    sessionlog.Log
	Blocks memory.Context

	node *Node
}

// AddSession adds a session with an empty log.
func (n *Node) AddSession(key string, role wire.Role) *Session {
	s := &Session{UID: wire.UID(len(n.Sessions) + 1), Role: role, Log: sessionlog.New(TokensPerBlock), node: n}
	s.Blocks = n.Memory.NewContext(s, key, s.UID, &s.Log)
	n.Sessions = append(n.Sessions, s)
	return s
}

// GetRole returns s.Role.
func (s *Session) GetRole() wire.Role { return s.Role }

// GetBlockPolicy implements memory.Session.
func (s *Session) GetBlockPolicy() wire.BlockPolicy {
	switch s.Role {
	case wire.RoleNone:
		return wire.BlocksNone
	case wire.RoleStandby:
		return wire.BlocksBestEffort
	}
	return wire.BlocksWithinLag
}

// HasDependentTurn reports whether a member or learner has a running turn.
func (s *Session) HasDependentTurn() bool { return s.Log.IsRunning() && s.Role >= wire.RoleLearner }

// StartTurn appends a turn whose input is blockCount blocks, all of which repeat token.
func (s *Session) StartTurn(token uint32, blockCount, maxTokens int) {
	input := slices.Repeat([]uint32{token}, blockCount*TokensPerBlock)
	s.AppendEntry(wire.Entry{Kind: wire.EntryTurn, Turn: &wire.Turn{
		Model: "model", MaxTokens: maxTokens, InputTokens: len(input), Fingerprint: s.node.Settings.Fingerprint,
		Context: wire.Patch{Keep: len(s.Log.GetTokens()), Suffix: wire.EncodeTokens(input)},
	}})
}

// GenerateTokens appends count tokens, and the checksums of NewBlock for the whole context.
func (s *Session) GenerateTokens(count int) {
	for range count {
		s.AppendEntry(wire.Entry{Kind: wire.EntryToken})
	}
	for index := len(s.Log.GetChecksums()); index < len(s.Log.GetTokens())/TokensPerBlock; index++ {
		s.AppendEntry(wire.Entry{Kind: wire.EntryChecksums, Checksums: binary.LittleEndian.AppendUint64(nil, NewBlock(index).Checksum)})
	}
}

// FinishTurn appends the done event.
func (s *Session) FinishTurn() {
	s.AppendEntry(wire.Entry{Kind: wire.EntryDone, Done: wire.Done{OutputTokens: s.Log.CountOutputTokens()}})
}

// AppendEntry adds entry to the log, which the blocks then follow.
func (s *Session) AppendEntry(entry wire.Entry) {
	s.Log.AppendEntry(&entry)
	s.Blocks.FollowLog()
}

// NewBlock returns the block that every context has at index.
func NewBlock(index int) blockstore.Block {
	return blockstore.Block{Handle: blockstore.Handle(index + 1), Checksum: uint64(index + 1)}
}

// StoreBlocks gives the node the session's blocks in [from, to).
func (s *Session) StoreBlocks(from, to int) {
	for index := from; index < to; index++ {
		s.node.Index.StoreBlock(s.Blocks.GetList(), index, NewBlock(index))
	}
}
