package router

import (
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// permitTable fences creates (rule 16). A node that stops answering may still
// execute a create much later, when its client has had a reply from another node
// and has deleted that session. So the call continues only after the directory has
// revoked the first node's permit.
//
// A revocation also invalidates the earlier permits of other nodes. Their creates
// are repeated.
type permitTable struct {
	environment Environment
	ids         *idSequence

	registration wire.Registration
	// tableVersion is the lowest Permit.TableVersion that may still be valid.
	tableVersion uint64
	// needsRepair reports that no permit with RequiresRepair is valid.
	needsRepair bool
	// The permits up to withdrawn must be revoked, and those up to revoked are.
	withdrawn, revoked uint64
	// requestID is that of the revocation in progress, or 0, and revoking its number.
	requestID, revoking uint64
}

// issuePermit returns the number of the permit for a create on target.
func (t *permitTable) issuePermit(target *node) uint64 {
	number := t.ids.allocateID()
	target.State.permits = append(target.State.permits, number)
	return number
}

// removePermit follows the node's answer to the create with the permit number.
func (s *nodeState) removePermit(number uint64) {
	s.permits = slices.DeleteFunc(s.permits, func(other uint64) bool { return other == number })
}

func (t *permitTable) withdrawUpTo(number uint64) { t.withdrawn = max(t.withdrawn, number) }

// withdrawNodePermits requires that target has a permit.
func (t *permitTable) withdrawNodePermits(target *node) {
	t.withdrawUpTo(slices.Max(target.State.permits))
	target.State.permits = nil
}

// startRevocation asks the directory to revoke the withdrawn permits, if there are any.
func (t *permitTable) startRevocation() {
	if t.withdrawn > t.revoked && t.requestID == 0 {
		t.requestID = t.ids.allocateID()
		t.revoking = t.withdrawn
		t.environment.CallDirectory(wire.DirectoryRequest{
			ID: t.requestID, Action: wire.DirectoryRevoke, Permit: wire.Permit{Registration: t.registration, Number: t.revoking},
		})
	}
}

// finishRevocation returns the highest number that the revocation covered.
func (t *permitTable) finishRevocation(err error) uint64 {
	t.requestID = 0
	if err == nil {
		t.revoked = t.revoking
	}
	return t.revoking
}

func (t *permitTable) awaitsRevocation(call *Call) bool {
	return call.withdrawnPermit > t.revoked
}
