package reconfig

import (
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/sessionlog"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// extension is the progress of a failover whose checkpoint follows the current epoch's log (rule 26).
type extension struct {
	isStarted bool
	// The candidate would start the next epoch with at least confirmedLength bytes, which
	// cover the Append with confirmedIndex.
	confirmedIndex  uint64
	confirmedLength int
	// sentAt is the time of the Prepare that the candidate has yet to confirm, or 0.
	sentAt clock.Running
}

// CanExtend reports whether the change is a failover with one candidate and an unresolved swap.
func (c *Change) CanExtend() bool {
	return c.Kind == KindFailover && c.phase == PhaseSwapping && len(c.prepare.Next.Buddies) == 1
}

// IsExtended reports whether BeginExtension was called.
func (c *Change) IsExtended() bool { return c.extension.isStarted }

// BeginExtension takes the index of the last Append that the checkpoint so far covers.
func (c *Change) BeginExtension(index uint64) {
	c.extension = extension{isStarted: true, confirmedIndex: index, confirmedLength: c.prepare.Checkpoint.Length}
}

// GetConfirmedIndex returns the index of the last Append that may commit. IsExtended must be true.
func (c *Change) GetConfirmedIndex() uint64 { return c.extension.confirmedIndex }

// GetPreparedLength returns a length of the log that all candidates keep if the proposal wins.
func (c *Change) GetPreparedLength() int {
	if c.IsExtended() {
		return c.extension.confirmedLength
	}
	return c.prepare.Checkpoint.Length
}

// GetExtensionDelay returns for how long the candidate has left an extension unconfirmed.
func (c *Change) GetExtensionDelay(now clock.Running) time.Duration {
	if c.extension.sentAt == 0 {
		return 0
	}
	return now.Sub(c.extension.sentAt)
}

// ExtendProposal sends the candidate checkpoint, which is that of the Append with index in log, unless
// it is not new or an earlier one is unconfirmed. The candidate fetches more than maxPushSize bytes itself.
func (c *Change) ExtendProposal(now clock.Running, log *sessionlog.Log, checkpoint *wire.Checkpoint, index uint64, maxPushSize int) {
	e := &c.extension
	if e.sentAt != 0 || index <= e.confirmedIndex || checkpoint.Length < e.confirmedLength {
		return
	}
	e.sentAt = now
	c.prepare.Index = index
	c.prepare.Checkpoint.CopyFrom(checkpoint)
	c.prepare.Entries = nil
	if checkpoint.Length-e.confirmedLength <= maxPushSize {
		c.prepare.Entries = log.ReadRange(e.confirmedLength, checkpoint.Length)
	}
	c.sender.Send(c.prepare.Next.Buddies[0], &c.prepare)
}

// awaitsConfirmation reports whether peer has yet to confirm an extension.
func (c *Change) awaitsConfirmation(peer wire.MemberID) bool {
	return c.extension.sentAt != 0 && c.phase != PhaseSelecting && c.prepare.Next.Buddies[0] == peer
}

// ConfirmExtension reports whether reply has raised the result of GetConfirmedIndex.
func (c *Change) ConfirmExtension(from wire.MemberID, reply *wire.PrepareReply) bool {
	if !c.awaitsConfirmation(from) || !reply.Accepted || reply.Attempt != c.prepare.Next.Attempt || reply.Index != c.prepare.Index {
		return false
	}
	c.BeginExtension(reply.Index)
	return true
}

// AddExtension keeps prepare, a later Prepare of the accepted proposal, until ApplyExtension.
func (p *Proposal) AddExtension(prepare *wire.Prepare) {
	if prepare.Index >= p.Index && (p.extension == nil || prepare.Index > p.extension.Index) {
		prepare.Entries = nil
		p.extension = prepare
	}
}

// ApplyExtension moves the proposal's checkpoint to that of its extension if that is within logLength,
// and reports whether it did. Proposals.Answer must then follow.
func (p *Proposal) ApplyExtension(logLength int) bool {
	if p.extension == nil || logLength < p.extension.Checkpoint.Length {
		return false
	}
	p.Prepare, p.extension = p.extension, nil
	return true
}

// GetRequiredLength returns the length up to which the candidate has to fetch the log.
func (p *Proposal) GetRequiredLength() int {
	if p.extension != nil {
		return p.extension.Checkpoint.Length
	}
	return p.Checkpoint.Length
}
