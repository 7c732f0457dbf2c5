package directory

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// Renewals tolerate more latency than reads: an expiry sends two changes to
	// every member, which adds to the overload that caused it.
	renewalHedgeDelay = 2 * hedgeDelay
	renewalTimeout    = 3 * time.Second
	// nameCheckInterval is how often a member verifies that it is listed.
	nameCheckInterval = 5 * time.Second
)

// registrar holds the state of one Register call.
type registrar struct {
	client     *Client
	member     *wire.Member
	key, value string
	// entry is nil under the second name of a process, which it takes only to drain.
	entry     *RosterEntry
	onRenewal func(wire.Registration, time.Time)

	leaseID         int64     // 0 without a lease
	validUntil      time.Time // etcd does not expire the lease earlier
	clusterID       uint64
	resetCount      int // at the start of the registration
	isRegistered    bool
	wasRegistered   bool
	nextNameCheck   time.Time
	raftTerm        uint64 // of the latest renewal
	reportedRestart restartMark
}

func newRegistrar(client *Client, member *wire.Member, onRenewal func(wire.Registration, time.Time)) *registrar {
	return &registrar{client: client, member: member, key: formatMemberKey(member), value: encodeMember(member), entry: new(newRosterEntry(member)), onRenewal: onRenewal}
}

// Register keeps member registered until ctx ends, then deregisters it. It
// calls onRenewal, on the calling goroutine, with each new Registration, again
// after each renewal, and with two zero values when it has ended. validUntil is
// the send time of the grant or renewal plus the TTL, so the registration cannot
// expire earlier. An unreachable etcd is not reported: validUntil passes.
// A Client registers one member at a time.
//
// The first registration replaces any member of the same kind and name. Later
// ones do not, so a paused process cannot displace its successor. The first also waits
// until no incompatible member is registered. A zero protocol range means this release's.
func (c *Client) Register(ctx context.Context, member wire.Member, onRenewal func(registration wire.Registration, validUntil time.Time)) {
	member.MinProtocol = cmp.Or(member.MinProtocol, wire.MinProtocolVersion)
	member.MaxProtocol = cmp.Or(member.MaxProtocol, wire.MaxProtocolVersion)
	r := newRegistrar(c, &member, onRenewal)
	previousID := c.lastMemberID.Swap(uint64(member.ID))
	if previousID == uint64(member.ID) {
		r.entry = nil
	}
	c.isJoining.Store(true)
	go c.pingEndpoints(ctx)
	var previousErr error
	for delay := time.Duration(0); sleepFor(ctx, delay); {
		startTime := time.Now()
		err := r.maintainRegistration(ctx)
		switch {
		case errors.Is(err, errIncompatible):
			c.refusalLogLimiter.Do(func() {
				c.logger.Error("refusing to join the cluster until its incompatible members have stopped", "error", err)
			})
			err = nil
		case errors.Is(err, ErrWrongDirectory):
			c.refusalLogLimiter.Do(func() { c.logger.Error("refusing to join", "error", err) })
			if c.config.OnRefusal != nil && !r.wasRegistered {
				c.config.OnRefusal(err)
			}
			err = nil
		case err != nil && previousErr == nil && ctx.Err() == nil:
			c.logger.Warn("directory is unavailable", "error", err)
		case err == nil && previousErr != nil:
			c.logger.Info("directory is available")
		}
		previousErr, delay = err, rand.N(hedgeDelay)
		if err == nil {
			// The lease has been running since the grant or renewal, however long the writes after it took.
			delay = wire.RenewalInterval - delay - time.Since(startTime)
		}
	}
	if r.leaseID != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		if err := r.endRegistration(ctx); err != nil {
			c.logger.Warn("deregistration failed; the lease will expire", "ttl", wire.RegistrationTTL, "error", err)
		}
	}
}

// maintainRegistration renews the registration, or replaces one that has ended.
func (r *registrar) maintainRegistration(ctx context.Context) error {
	if r.leaseID != 0 {
		err := r.renewRegistration(ctx)
		if isLeaseNotFound(err) {
			r.client.logger.Warn("registration ended by lease expiry, or by a restore or rollback of etcd", "key", r.key)
			err = r.endRegistration(ctx)
		}
		if err != nil {
			return err
		}
	}
	if !r.isRegistered {
		return r.startRegistration(ctx)
	}
	r.onRenewal(wire.Registration(r.leaseID), r.validUntil)
	if !time.Now().Before(r.nextNameCheck) {
		go r.client.restoreAssignedEndpoint(ctx)
		if err := r.reclaimName(ctx); err != nil {
			return err
		}
	}
	return r.reportRestartCheck(ctx)
}

// renewRegistration advances validUntil, or returns an error for isLeaseNotFound if
// the registration has ended.
func (r *registrar) renewRegistration(ctx context.Context) error {
	sendTime := time.Now()
	header, err := r.client.renewLease(ctx, r.leaseID)
	switch {
	case err != nil:
		return err
	case header.GetClusterId() != r.clusterID, r.isRegistered && r.resetCount != r.client.resets.getState().resetCount:
		return rpctypes.ErrGRPCLeaseNotFound
	case r.isRegistered && time.Now().After(r.validUntil):
		if err := r.confirmRegistration(ctx); err != nil {
			return err
		}
	}
	if header.GetRaftTerm() != r.raftTerm { // The name check's read finds a restart of the quorum.
		r.raftTerm, r.nextNameCheck = header.GetRaftTerm(), time.Time{}
	}
	r.validUntil = sendTime.Add(wire.RegistrationTTL)
	return nil
}

// confirmRegistration follows a late renewal, which a coordinator accepts even if it has
// proposed to revoke the lease. The delete orders the read after that proposal.
func (r *registrar) confirmRegistration(ctx context.Context) error {
	readGuard := newGet(formatGuardKey(wire.Registration(r.leaseID)), false)
	response, err := sendWrite(ctx, r.client, r.client.getHedgeDelay(), newTransaction(readGuard, newDelete(unusedKey)))
	if err == nil && getValue(response.Responses[0]) == "" {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	return err
}

func (r *registrar) startRegistration(ctx context.Context) error {
	if r.leaseID == 0 {
		if err := r.client.ClaimIdentity(ctx, r.client.config.Identity); err != nil {
			return err
		}
		r.validUntil = time.Now().Add(wire.RegistrationTTL)
		lease, err := r.client.grantLease(ctx, wire.RegistrationTTL)
		if err != nil {
			return err
		}
		r.leaseID, r.clusterID, r.raftTerm = lease.ID, lease.Header.GetClusterId(), lease.Header.GetRaftTerm()
	}
	// The conditions make a duplicate of this transaction a no-op.
	guardKey := formatGuardKey(wire.Registration(r.leaseID))
	memberCondition := requireAbsent(guardKey)
	if r.wasRegistered {
		memberCondition = requireAbsent(r.key)
	}
	guardWrite := newConditionalWrite(guardKey, newPut(guardKey, encodeCounter(0), r.leaseID), requireAbsent(guardKey))
	if err := r.commitRegistration(ctx, append(r.listMemberWrites(memberCondition), guardWrite, newCheckedKeyWrite(r.leaseID))); err != nil {
		return err
	}
	if !r.wasRegistered && r.entry != nil {
		go r.client.replaceDeadMember(ctx, *r.entry)
	}
	r.isRegistered, r.wasRegistered, r.reportedRestart = true, true, restartMark{}
	r.resetCount = r.client.resets.getState().resetCount
	r.nextNameCheck = time.Now().Add(nameCheckInterval)
	r.client.isJoining.Store(false)
	r.client.leaseID.Store(r.leaseID)
	r.onRenewal(wire.Registration(r.leaseID), r.validUntil)
	return nil
}

// commitRegistration checks the protocol only at the first registration. Otherwise one
// incompatible member could lock out a cluster whose registrations have all expired.
func (r *registrar) commitRegistration(ctx context.Context, writes []*pb.RequestOp) error {
	writes = append(writes, listProtocolWrites(r.member, r.leaseID)...)
	if r.wasRegistered {
		return r.client.commitOperations(ctx, writes...)
	}
	return r.client.joinCluster(ctx, r.member, writes)
}

// listMemberWrites returns the writes that list the member if condition holds.
func (r *registrar) listMemberWrites(condition *pb.Compare) []*pb.RequestOp {
	writes := []*pb.RequestOp{newConditionalWrite(r.key, newPut(r.key, r.value, r.leaseID), condition)}
	if r.entry != nil {
		writes = append(writes, newRosterWrite(*r.entry, condition))
	}
	return writes
}

// endRegistration revokes the lease even if etcd reported it as expired: a new
// leader extends every lease whose revocation has not been committed.
func (r *registrar) endRegistration(ctx context.Context) error {
	if err := r.client.revokeLease(ctx, r.leaseID); err != nil {
		return err
	}
	if r.isRegistered {
		r.onRenewal(0, time.Time{})
	}
	r.leaseID, r.isRegistered = 0, false
	return nil
}

// reclaimName lists the member again after another process with the same name
// has replaced it and exited.
func (r *registrar) reclaimName(ctx context.Context) error {
	response, err := sendHedged(ctx, r.client, hedgeDelay, requestTimeout, newTransaction(newGet(r.key, false)))
	if err != nil {
		return err
	}
	r.nextNameCheck = time.Now().Add(nameCheckInterval)
	switch getValue(response.Responses[0]) {
	case r.value:
	case "":
		err = r.client.commitOperations(ctx, r.listMemberWrites(requireAbsent(r.key))...)
	default:
		r.client.logger.Warn("another process is registered under this member's name", "key", r.key)
	}
	return err
}
