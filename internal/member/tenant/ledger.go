package tenant

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// reportTransitTime bounds the way of a report from a node to a gateway.
const reportTransitTime = 2500 * time.Millisecond

// GetReportInterval returns the time between two usage reports of one node. It
// limits a cluster of any size to 200 directory writes a second.
func GetReportInterval(memberCount int) time.Duration {
	return max(250*time.Millisecond, time.Duration(memberCount)*5*time.Millisecond)
}

// Ledger admits turns against cluster-wide quotas. It is safe for concurrent
// use. A turn is identified by its session's key and the ID of the event before
// it.
type Ledger struct {
	self        wire.MemberID
	mutex       sync.Mutex
	accounts    map[string]*account
	memberCount int
}

// Turn describes a request to generate.
type Turn struct {
	Key   string
	After uint64
	// EstimatedBytes is the context bytes that the turn holds until a node has accepted it.
	EstimatedBytes int64
	// HasStream exempts the turn from the streams quota, because its request has a Reservation.
	HasStream bool
}

// Admission is one request's hold on the charge for a turn.
type Admission struct {
	ledger  *Ledger
	account *account
	charge  *charge
}

// NewLedger returns a Ledger without usage for the gateway self.
func NewLedger(self wire.MemberID) *Ledger {
	return &Ledger{self: self, accounts: map[string]*account{}}
}

// SetMemberCount sets the size of the cluster, on which the age of reports depends.
func (l *Ledger) SetMemberCount(memberCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.memberCount = memberCount
}

// ReplaceReport replaces one node's previous report by its next. Either may be nil.
func (l *Ledger) ReplaceReport(previous, next map[string]Report) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, report := range previous {
		account := l.getAccount(name)
		account.reported = account.reported.subtract(report.Usage)
		for gateway, usage := range report.Turns {
			ReplaceTurn(account.reportedTurns, gateway, usage, Usage{})
		}
		if index := slices.Index(account.expiries, report.NextExpiry); index >= 0 {
			account.expiries = slices.Delete(account.expiries, index, index+1)
		}
	}
	for name, report := range next {
		account := l.getAccount(name)
		account.reported = account.reported.add(report.Usage)
		for gateway, usage := range report.Turns {
			ReplaceTurn(account.reportedTurns, gateway, Usage{}, usage)
		}
		if report.NextExpiry != 0 {
			account.expiries = append(account.expiries, report.NextExpiry)
		}
	}
}

// AdmitTurn charges tenant for turn, or returns an error that names the exceeded
// quota. A repeated request for a running turn shares the first one's charge.
// The caller must release the Admission.
func (l *Ledger) AdmitTurn(tenant Tenant, turn Turn) (*Admission, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.reconcileAccount(turn.Key)
	for _, existing := range account.charges[turn.Key] {
		if existing.Turn == turn {
			existing.holderCount++
			return &Admission{l, account, existing}, nil
		}
	}
	used, quota := account.computeUsed(tenant.Quota, l.getReportLag()), tenant.Quota
	if quota.Streams > 0 && used.Streams >= quota.Streams && !turn.HasStream {
		return nil, fmt.Errorf("tenant %s has %d running or starting turns, and its streams limit is %d",
			tenant.Name, used.Streams, quota.Streams)
	}
	if quota.ContextBytes > 0 && used.ContextBytes >= quota.ContextBytes {
		return nil, fmt.Errorf("tenant %s uses %d context bytes, and its context-bytes limit is %d",
			tenant.Name, used.ContextBytes, quota.ContextBytes)
	}
	added := &charge{Turn: turn, holderCount: 1, allowance: max(quota.ContextBytes-used.ContextBytes, 0)}
	account.pending = account.pending.add(added.getCost())
	account.charges[turn.Key] = append(account.charges[turn.Key], added)
	return &Admission{l, account, added}, nil
}

// GetAllowance returns the context bytes that the turn may add, or 0 for no limit.
func (a *Admission) GetAllowance() int64 { return a.charge.allowance }

// Accept records that a node runs the turn, in the session and at the cost that reply
// states.
func (a *Admission) Accept(reply *wire.Reply) {
	a.ledger.mutex.Lock()
	defer a.ledger.mutex.Unlock()
	charged := a.charge
	if charged.accepted {
		return
	}
	a.account.removeCharges(charged.Key, func(other *charge) bool { return other == charged })
	charged.accepted = true
	charged.Key, charged.After = reply.Key, reply.Turn.After
	charged.session = reply.Charge
	charged.lastEventID = reply.Status.LastEventID
	a.account.charges[charged.Key] = append(a.account.charges[charged.Key], charged)
	a.account.acceptedCount++
	a.account.startedTurns = a.account.startedTurns.add(charged.getStartedUsage())
	a.account.recordIncrease(charged.Key, Usage{Streams: 1, ContextBytes: max(reply.Charge.AddedBytes, 0)})
}

// Release ends the hold, and must be called once. An accepted turn stays
// charged, because it continues without its client.
func (a *Admission) Release() {
	a.ledger.mutex.Lock()
	defer a.ledger.mutex.Unlock()
	a.charge.holderCount--
	if a.charge.holderCount == 0 && !a.charge.accepted {
		a.account.removeCharges(a.charge.Key, func(other *charge) bool { return other == a.charge })
	}
}

// FinishTurn frees the stream of a turn whose last token is event lastTokenID, and the
// context bytes that it needed only while it ran. It ignores a turn that is not charged.
func (l *Ledger) FinishTurn(key string, after, lastTokenID uint64) {
	l.endTurn(key, after, lastTokenID, false)
}

// RemoveSession is like FinishTurn for a turn whose session was deleted or has failed.
func (l *Ledger) RemoveSession(key string, after, lastTokenID uint64) {
	l.endTurn(key, after, lastTokenID, true)
}

func (l *Ledger) endTurn(key string, after, lastTokenID uint64, endsSession bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.reconcileAccount(key)
	for _, charged := range account.removeCharges(key, matchAccepted(after)) {
		session := charged.session
		session.IsStored = session.IsStored && !endsSession
		tokenCount := max(lastTokenID, charged.lastEventID) - charged.lastEventID
		account.recordDecrease(key, Usage{Streams: 1, ContextBytes: session.ComputeRefund(int64(tokenCount))}, charged.session.IsStored)
		for _, reservation := range charged.reservations {
			reservation.holdStream()
		}
	}
}

// RefundBytes frees contextBytes of the session key that belong to no running turn.
func (l *Ledger) RefundBytes(key string, contextBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reconcileAccount(key).recordDecrease(key, Usage{ContextBytes: max(contextBytes, 0)}, true)
}

// IsCharged reports whether a node has accepted the turn and its end is not known.
func (l *Ledger) IsCharged(key string, after uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.reconcileAccount(key).charges[key], matchAccepted(after))
}

func (l *Ledger) getAccount(name string) *account {
	if l.accounts[name] == nil {
		l.accounts[name] = newAccount(l.self)
	}
	return l.accounts[name]
}

// reconcileAccount returns the account of the session's tenant, with a current estimate.
func (l *Ledger) reconcileAccount(key string) *account {
	name, _ := SplitKey(key)
	account := l.getAccount(name)
	account.reconcileEstimate(l.getReportLag())
	return account
}

func (l *Ledger) getReportLag() time.Duration {
	return GetReportInterval(l.memberCount) + reportTransitTime
}
