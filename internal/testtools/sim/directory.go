package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/clock"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// directoryTimeout is the time after which a request fails; see wire.DirectoryResult.
const directoryTimeout = time.Second

// directory models etcd behind the semantics of wire.DirectoryRequest.
type directory struct {
	records map[string]wire.Record
	// outdated holds the previous record of each key, for stale reads and restores.
	outdated map[string]wire.Record
	// settledCreates holds the sessions for which a create has had a result.
	settledCreates      map[wire.UID]bool
	revokedPermits      map[wire.Registration]uint64
	failedPreconditions map[*wire.Precondition]bool

	members []*wire.Member
	// roster holds the last process that has registered under each name.
	roster           []*wire.Member
	registrations    map[wire.Registration]bool
	lastRegistration wire.Registration
	restoreCount     int
	faults           []directoryFault
	// busyUntil is when the requests so far will have been served, in the order of their arrival.
	busyUntil time.Duration
	// hasUnsentMembers reports that sendMembers is scheduled.
	hasUnsentMembers bool
	// isOverQuota refuses the swaps that store a record.
	isOverQuota bool
}

// directoryFault makes requests time out until its end.
type directoryFault struct {
	// memberName is the affected member, or empty for all.
	memberName string
	end        time.Duration
	// isPartial affects only half of the requests, and no lease.
	isPartial bool
	// isWatchLag affects no request and no lease, but holds back the changes of the membership.
	isWatchLag bool
}

// lease is the directory's state of one process.
type lease struct {
	registration wire.Registration
	renewedAt    time.Duration
	// membersAt keeps the process's views of the membership in order.
	membersAt time.Duration
}

func newDirectory() directory {
	return directory{
		records: map[string]wire.Record{}, outdated: map[string]wire.Record{},
		settledCreates: map[wire.UID]bool{}, registrations: map[wire.Registration]bool{},
		revokedPermits: map[wire.Registration]uint64{}, failedPreconditions: map[*wire.Precondition]bool{},
	}
}

// getOutage returns for how long the member cannot reach the directory, and
// whether its requests are unreliable.
func (w *world) getOutage(memberName string) (remaining time.Duration, isPartial bool) {
	for _, fault := range w.directory.faults {
		switch {
		case w.now >= fault.end || fault.isWatchLag || fault.memberName != "" && fault.memberName != memberName:
		case fault.isPartial:
			isPartial = true
		default:
			remaining = max(remaining, fault.end-w.now)
		}
	}
	return remaining, isPartial
}

// getWatchLag returns for how long the member keeps its present view of the membership.
func (w *world) getWatchLag(memberName string) (remaining time.Duration) {
	for _, fault := range w.directory.faults {
		if fault.isWatchLag && fault.memberName == memberName {
			remaining = max(remaining, fault.end-w.now)
		}
	}
	return remaining
}

func (w *world) drawDirectoryDelay() time.Duration {
	return w.directoryDelay + w.drawOffset(2*w.directoryDelay)
}

// queueRequest returns the time until the directory has served a request that reaches it after delay.
func (w *world) queueRequest(delay time.Duration) time.Duration {
	d := &w.directory
	election, _ := w.getOutage("")
	d.busyUntil = max(d.busyUntil, w.now+election) + w.directoryServiceTime
	return max(d.busyUntil-w.now, delay)
}

// CallDirectory implements host.Environment and router.Environment.
func (p *process) CallDirectory(request wire.DirectoryRequest) {
	p.sendDirectoryRequest(request, p.machine.HandleDirectoryResult)
}

func (p *process) sendDirectoryRequest(request wire.DirectoryRequest, handleResult func(clock.Monotonic, wire.DirectoryResult)) {
	w := p.world
	w.writeTrace("%s>directory %+v", p.member.Name, request)
	if request.Version == "" {
		request.Version = formatVersion(request.Base)
	}
	w.counts["directory requests"]++
	if request.Action < wire.DirectoryCreate {
		w.counts["directory reads by "+string(p.member.Kind)]++
	}
	sendResult := func(delay time.Duration, result wire.DirectoryResult) {
		result.ID = request.ID
		p.scheduleInput(delay, localSource, func(now clock.Monotonic) {
			w.writeTrace("directory>%s %+v", p.member.Name, result)
			if p.node == nil {
				p.members.AddDeparted(clock.Running(now), result.Conflicts)
			}
			handleResult(now, result)
		})
	}
	if request.Action >= wire.DirectoryCreate {
		w.fireTriggers(triggerSwapSent, p, p)
	}
	outage, isPartial := w.getOutage(p.member.Name)
	if outage < directoryTimeout && (!isPartial || w.drawBool(0.5)) {
		w.scheduleEvent(w.queueRequest(outage)+w.drawDirectoryDelay(), func() {
			result, delay := w.applyRequest(p, &request), w.drawDirectoryDelay()
			if outage, _ := w.getOutage(p.member.Name); outage >= directoryTimeout {
				result, delay = wire.DirectoryResult{Err: fmt.Errorf("the response to request %d was lost", request.ID)}, directoryTimeout
			}
			sendResult(delay, result)
			if request.Action == wire.DirectoryCreate {
				w.directory.settledCreates[request.Next.UID] = true
			}
		})
		return
	}
	sendResult(w.drawDuration(directoryTimeout/10, directoryTimeout), wire.DirectoryResult{Err: fmt.Errorf("request %d timed out", request.ID)})
	if restoreCount := w.directory.restoreCount; w.drawBool(0.7) {
		delay := outage + w.drawDuration(10*time.Millisecond, 4*time.Second)
		w.extendFaults(delay)
		w.scheduleEvent(delay, func() {
			if w.directory.restoreCount == restoreCount {
				w.applyRequest(p, &request)
			}
		})
	}
}

func formatVersion(record wire.Record) string {
	if !record.Exists() {
		return ""
	}
	return fmt.Sprint(record.UID, "/", record.Epoch)
}

func (w *world) applyRequest(from *process, request *wire.DirectoryRequest) wire.DirectoryResult {
	d := &w.directory
	record, isRegistered := d.records[request.Key], d.registrations[request.Registration]
	permit := request.Permit
	isPermitted := d.registrations[permit.Registration] && permit.Number > d.revokedPermits[permit.Registration]
	conflicts := w.listConflicts(request.Precondition)
	switch {
	case len(conflicts) > 0:
		w.counts["failed preconditions"]++
		d.failedPreconditions[request.Precondition] = true
	case d.failedPreconditions[request.Precondition]: // an earlier attempt of that swap
	case request.Action == wire.DirectoryRevoke && isPermitted:
		d.revokedPermits[permit.Registration] = permit.Number
	case request.Action == wire.DirectoryReadStale:
		record = drawElement(w, record, d.outdated[request.Key])
	case request.Action == wire.DirectorySwap && request.Next.Exists() && d.isOverQuota && request.Version == formatVersion(record):
		w.counts["refused swaps"]++
		return wire.DirectoryResult{Err: fmt.Errorf("request %d exceeds the quota", request.ID), Refused: true}
	case request.Action == wire.DirectoryCreate && !record.Exists() && isRegistered && isPermitted && !d.settledCreates[request.Next.UID],
		request.Action == wire.DirectorySwap && record.Exists() && request.Version == formatVersion(record):
		w.writeTrace("directory %s = %+v by %s", request.Key, request.Next, from.member.Name)
		if w.observer != nil {
			w.observer.recordWrite(request.Key, request.Next)
		}
		w.observeWrite(from, request.Key, record, request.Next)
		d.outdated[request.Key], d.records[request.Key], record = record, request.Next, request.Next
		w.fireTriggers(triggerSwapApplied, from, from)
	}
	return wire.DirectoryResult{Record: record, Version: formatVersion(record), RegistrationEnded: request.Registration != 0 && !isRegistered, Conflicts: conflicts}
}

func (w *world) listConflicts(precondition *wire.Precondition) []*wire.Member {
	if precondition == nil {
		return nil
	}
	d := &w.directory
	departed := slices.DeleteFunc(slices.Clone(d.roster), func(member *wire.Member) bool {
		return slices.Contains(d.members, member) || w.processes[member.ID].hasExitReport
	})
	return precondition.ListConflicts(d.members, departed)
}

// restoreDirectory replaces etcd by a backup. Its records read as failed, and
// its leases are gone.
func (w *world) restoreDirectory() {
	d := &w.directory
	d.restoreCount++
	for _, key := range slices.Sorted(maps.Keys(d.records)) {
		if d.records[key] = drawElement(w, d.records[key], d.outdated[key], wire.Record{}); d.records[key].UID != 0 {
			d.records[key] = wire.Record{UID: d.records[key].UID, Epoch: math.MaxInt64, Failure: wire.CodeSessionLost}
		}
	}
	clear(d.outdated)
	for _, id := range slices.Sorted(maps.Keys(w.processes)) {
		w.processes[id].endLease()
	}
}

// maintainLease renews, expires or replaces the process's registration.
func (p *process) maintainLease() {
	w, d := p.world, &p.world.directory
	isValid := d.registrations[p.lease.registration]
	outage, _ := w.getOutage(p.member.Name)
	quorumOutage, _ := w.getOutage("")
	switch isConnected := p.isRunning() && outage == 0; {
	case isValid && (isConnected || quorumOutage > 0):
		p.lease.renewedAt = w.now
		if isConnected {
			p.reportRegistration()
		}
	case isValid && w.now-p.lease.renewedAt < wire.RegistrationTTL:
	case isConnected:
		p.startLease()
	default:
		if p.endLease(); p.isDead {
			return
		}
	}
	w.scheduleEvent(wire.RenewalInterval, p.maintainLease)
}

func (p *process) startLease() {
	w, d := p.world, &p.world.directory
	d.lastRegistration++
	registration := d.lastRegistration
	d.registrations[registration], p.lease.registration, p.lease.renewedAt = true, registration, w.now
	p.reportRegistration()
	hasSameName := func(member *wire.Member) bool { return member.Name == p.member.Name }
	d.roster = append(slices.DeleteFunc(d.roster, hasSameName), &p.member)
	w.publishMembers(append(slices.DeleteFunc(slices.Clone(d.members), hasSameName), &p.member))
}

// reportRegistration tells the process of a grant or renewal. The margin allows for its clock's rate.
func (p *process) reportRegistration() {
	registration, validUntil := p.lease.registration, p.readClock().Add(wire.RegistrationTTL*95/100)
	p.scheduleInput(p.world.drawDirectoryDelay(), localSource, func(now clock.Monotonic) {
		if p.node != nil {
			p.node.host.SetRegistration(now, registration, validUntil)
		} else {
			p.machine.(*gateway).SetRegistration(registration)
		}
	})
}

func (p *process) endLease() {
	d := &p.world.directory
	if d.registrations[p.lease.registration] {
		p.world.writeTrace("lease of %s (%d) ended", p.member.Name, p.member.ID)
		delete(d.registrations, p.lease.registration)
		p.world.publishMembers(slices.DeleteFunc(slices.Clone(d.members), func(member *wire.Member) bool { return member == &p.member }))
	}
}

func (w *world) publishMembers(members []*wire.Member) {
	w.directory.members = members
	if !w.directory.hasUnsentMembers {
		w.directory.hasUnsentMembers = true
		w.scheduleEvent(w.membershipDelay, w.sendMembers)
	}
}

func (w *world) sendMembers() {
	members := w.directory.members
	w.directory.hasUnsentMembers = false
	for _, p := range w.listProcesses() {
		delay, isPartial := w.getOutage(p.member.Name)
		if isPartial {
			delay += w.drawOffset(directoryTimeout)
		}
		p.lease.membersAt = max(p.lease.membersAt, w.now+max(delay, w.getWatchLag(p.member.Name))+w.drawDirectoryDelay())
		p.scheduleInput(p.lease.membersAt-w.now, localSource, func(now clock.Monotonic) {
			p.members.SetMembers(clock.Running(now), members)
			p.machine.SetMembers(now, members)
		})
	}
}
