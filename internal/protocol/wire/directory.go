package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

// MaxElectionDuration is how long the directory may be without a leader after one
// split vote. A delete is repeated for that long before it is refused.
const MaxElectionDuration = 1400 * time.Millisecond

// A member renews its registration every RenewalInterval, and loses it RegistrationTTL
// after the last renewal.
const (
	RenewalInterval = time.Second
	RegistrationTTL = 5 * RenewalInterval
)

// MemberID identifies one incarnation of a node or gateway. It is random, never
// zero, and new at every process start.
type MemberID uint64

// UID identifies one session for all time. It is random and never zero, so a
// reused session ID does not revive an old epoch.
type UID uint64

// GetJitter returns a duration below limit, which spreads the timers of many sessions.
func (u UID) GetJitter(limit time.Duration) time.Duration {
	return time.Duration(uint64(u) % uint64(limit))
}

// Registration identifies one period of a member's presence in the directory.
// Once ended, it never becomes valid again. Zero means not registered.
type Registration int64

// Permit is a gateway's permission for one node to create one session. The
// directory accepts it while Registration, the gateway's, is valid and Number is
// not revoked. Numbers increase.
type Permit struct {
	Registration Registration `cbor:"1,keyasint,omitempty"`
	Number       uint64       `cbor:"2,keyasint,omitempty"`
	// TableVersion is that of the list of cells by which the gateway selected this cell. The
	// directory must have no later one.
	TableVersion uint64 `cbor:"3,keyasint,omitempty"`
	// Grant, unless it is zero, must be valid too.
	Grant Grant `cbor:"4,keyasint,omitzero"`
	// RequiresRepair makes the permit invalid while the directory may lack pointers (rule C7).
	RequiresRepair bool `cbor:"210,keyasint,omitempty"`
}

// MemberKind distinguishes nodes from gateways.
type MemberKind string

// The member kinds.
const (
	KindNode    MemberKind = "node"
	KindGateway MemberKind = "gateway"
)

// Member describes a registered process.
type Member struct {
	ID       MemberID
	Kind     MemberKind
	Name     string
	Rack     string
	Address  string // host:port of the member-to-member listener
	AdminURL string
	// Fingerprint combines the engine's fingerprint and block size. Nodes pair
	// only if theirs are equal.
	Fingerprint string
	Models      []string
	// EndlessModels, IsExact, RendersSuffix and SupportsRaw are those of the node's engine.Info.
	EndlessModels []string
	IsExact       bool
	RendersSuffix bool
	SupportsRaw   bool `cbor:",omitempty"`
	// LimitedOptions and VisionModels are those of the node's engine.Info.
	LimitedOptions []string `cbor:",omitempty"`
	VisionModels   []string `cbor:",omitempty"`
	// Features is that of the node's engine.Info.
	Features engine.Features `cbor:",omitempty"`
	// AppliesCacheSalt is true for every node. Gateways of protocol 5 refuse Request.CacheSalt without it.
	AppliesCacheSalt bool `cbor:",omitempty"`
	// MaxContextTokens is the longest context of a session, or 0 if the node does not tell it.
	MaxContextTokens int
	// MemoryBytes is the memory for blocks and logs, or 0 if the node does not tell it.
	MemoryBytes int64 `cbor:",omitempty"`
	// BytesPerToken is the block memory that one context token takes, rounded up.
	BytesPerToken int
	// MinProtocol and MaxProtocol bound the protocol versions that the member speaks.
	MinProtocol, MaxProtocol uint16
	// Store identifies the member's object store, and is empty without one.
	Store string `cbor:",omitempty"`
	// IdleTimeout is the member's --idle-timeout, or 0 if the member does not tell it.
	IdleTimeout time.Duration `cbor:",omitempty"`
	// Cell is that of a node.
	Cell CellID `cbor:",omitempty"`
}

// IsCompatible reports whether m shares a protocol version with this release.
func (m *Member) IsCompatible() bool {
	return m.MinProtocol <= MaxProtocolVersion && m.MaxProtocol >= MinProtocolVersion
}

// Speaks reports whether m may be sent the messages of version. A MaxProtocol of 0 stands
// for MaxProtocolVersion.
func (m *Member) Speaks(version uint16) bool {
	return cmp.Or(m.MaxProtocol, MaxProtocolVersion) >= version
}

// SupportsRequest reports whether the node m applies all options of request.
func (m *Member) SupportsRequest(request *Request) bool {
	return (request.PromptForm != PromptTokens || m.SupportsRaw) &&
		m.Features.Contains(request.Features) && (slices.Contains(m.VisionModels, request.Model) || !HasImages(request.Parameters))
}

// Record is the directory's entry for one session. Buddies is never modified
// in place, so copies of a Record may share it.
type Record struct {
	UID   UID      `cbor:"1,keyasint,omitempty"`
	Epoch uint64   `cbor:"2,keyasint,omitempty"`
	Owner MemberID `cbor:"3,keyasint,omitempty"`
	// Buddies are the followers that vote: the buddies, and then the standby.
	Buddies []MemberID `cbor:"4,keyasint,omitempty"`
	// Proposer and Attempt name the prepared log that this epoch starts from.
	Proposer MemberID `cbor:"5,keyasint,omitempty"`
	Attempt  uint64   `cbor:"6,keyasint,omitempty"`
	// Failure is the final error of a failed session, which has no members.
	Failure Code `cbor:"7,keyasint,omitempty"`
	// Pointer is set if Failure is CodeOtherCell. Nodes do not pass it on.
	Pointer *Pointer `cbor:"-"`
}

// Exists reports whether r is a record rather than the absence of one.
func (r *Record) Exists() bool { return r.Epoch != 0 }

// HasMember reports whether id is the owner or one of Buddies.
func (r *Record) HasMember(id MemberID) bool {
	return r.Owner == id || slices.Contains(r.Buddies, id)
}

// ListMembers returns the owner followed by Buddies.
func (r *Record) ListMembers() []MemberID {
	if r.Owner == 0 {
		return nil
	}
	return append([]MemberID{r.Owner}, r.Buddies...)
}

// CountBuddies returns how many of Buddies precede the standby, if sessions have buddyCount buddies.
func (r *Record) CountBuddies(buddyCount int) int { return min(len(r.Buddies), buddyCount) }

// IsValid reports whether r is a failed record without members, or has an owner and
// one or two buddies, all distinct.
func (r *Record) IsValid() bool {
	if r.Failure != "" {
		return r.Owner == 0 && len(r.Buddies) == 0
	}
	members := r.ListMembers()
	if len(members) < 2 || len(members) > 3 || slices.Contains(members, 0) {
		return false
	}
	slices.Sort(members)
	return len(slices.Compact(members)) == 1+len(r.Buddies)
}

// RemoveMember returns a copy of members without id.
func RemoveMember(members []MemberID, id MemberID) []MemberID {
	return slices.DeleteFunc(slices.Clone(members), func(member MemberID) bool { return member == id })
}

// DirectoryAction selects what a DirectoryRequest does.
type DirectoryAction uint8

// The directory actions. All but DirectoryReadStale are linearizable.
const (
	// DirectoryRead reads the record.
	DirectoryRead DirectoryAction = iota
	// DirectoryReadStale reads a possibly outdated record without a quorum.
	DirectoryReadStale
	// DirectoryCreate stores Next if Key is absent, and Registration and Permit
	// (unless that is zero) are valid.
	// If it returns without an error, no earlier create that timed out is applied
	// after it. With Registration 0, that is its only effect.
	DirectoryCreate
	// DirectorySwap replaces the record with Next, or deletes it if Next does
	// not exist, provided that the record still has Version. A pointer may also replace the
	// absence of a record. Permit.TableVersion applies unless it is 0, and so does Permit.RequiresRepair.
	DirectorySwap
	// DirectoryRevoke invalidates Permit and its registration's earlier permits.
	// It concerns no record.
	DirectoryRevoke
	// DirectoryReadTableVersion reads the version of the list of cells. It concerns no record.
	DirectoryReadTableVersion
)

// DirectoryRequest is one operation on one session's record.
type DirectoryRequest struct {
	ID     uint64 // copied to the result
	Action DirectoryAction
	Key    string // see Request.Key
	// Version is the DirectoryResult.Version that a swap expects. Without one, it
	// expects Base, and fails also if another release has stored further fields.
	Version string
	Base    Record
	Next    Record
	// Known, unless it is zero, is stored again as failed if a rollback has removed its record.
	Known KnownSession
	// Registration guards a create. A read that sets it also learns, atomically
	// with the record, whether that registration has ended.
	Registration Registration
	Permit       Permit
	// Precondition, unless it is nil, must hold too for a swap. No peer can forward it.
	Precondition *Precondition
	// Urgent requests belong to paused streams and are sent ahead of others.
	Urgent bool
}

// DirectoryResult answers a DirectoryRequest. Every request gets exactly one
// result, within about a second, two if it is Urgent, and three for a create.
type DirectoryResult struct {
	ID uint64
	// Err reports that the outcome is unknown: a write may still be applied.
	Err error
	// Refused qualifies the Err of a write: this request has not been applied and
	// never will be. An earlier request for the same write still may.
	Refused bool
	// Record is the record after the operation, whether or not it wrote.
	Record Record
	// Version is an opaque token that identifies Record in a later swap.
	Version string
	// TableVersion and NeedsRepair, as in Permit.RequiresRepair, answer DirectoryReadTableVersion.
	TableVersion uint64
	NeedsRepair  bool
	// RegistrationEnded reports that the request's Registration is not valid.
	RegistrationEnded bool
	// Conflicts are the nodes that violate the request's Precondition. If there are any, neither this
	// request nor an earlier one for the same swap will be applied.
	Conflicts []*Member
	// ResetAge is the time since this member last found that the directory was
	// restored or had lost all its data, or zero if it never did.
	ResetAge time.Duration
}

// GetAbsenceCause returns the final error of a session whose record is gone, and which
// this member has known for sessionAge.
func (r *DirectoryResult) GetAbsenceCause(sessionAge time.Duration) Code {
	if r.ResetAge > 0 && r.ResetAge < sessionAge {
		return CodeSessionLost
	}
	return CodeSessionDeleted
}
