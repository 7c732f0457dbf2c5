package tenant

import (
	"fmt"
	"slices"
	"sync"
	"time"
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
	mutex       sync.Mutex
	accounts    map[string]*account
	memberCount int
}

// Turn describes a request to generate.
type Turn struct {
	Key   string
	After uint64
	// The turn is charged for InputTokens and MaxTokens at BytesPerToken.
	InputTokens, MaxTokens, BytesPerToken int64
}

// Admission is one request's hold on the charge for a turn.
type Admission struct {
	ledger  *Ledger
	account *account
	charge  *charge
}

// NewLedger returns a Ledger without usage.
func NewLedger() *Ledger { return &Ledger{accounts: map[string]*account{}} }

// SetMemberCount sets the size of the cluster, on which the age of reports depends.
func (l *Ledger) SetMemberCount(memberCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.memberCount = memberCount
}

// ReplaceReport replaces one node's previous report by its next. Either may be nil.
func (l *Ledger) ReplaceReport(previous, next map[string]Usage) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, usage := range previous {
		account := l.getAccount(name)
		account.reported = account.reported.subtract(usage)
	}
	for name, usage := range next {
		account := l.getAccount(name)
		account.reported = account.reported.add(usage)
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
	added := &charge{Turn: turn, holderCount: 1}
	used, cost, quota := account.estimate.add(account.pending), added.getCost(), tenant.Quota
	if quota.Streams > 0 && used.Streams >= quota.Streams {
		return nil, fmt.Errorf("tenant %s has %d running turns, and its streams limit is %d",
			tenant.Name, used.Streams, quota.Streams)
	}
	if quota.ContextBytes > 0 && used.ContextBytes+cost.ContextBytes > quota.ContextBytes {
		return nil, fmt.Errorf("the input and max_tokens need %d context bytes, and tenant %s uses %d of its context-bytes limit of %d",
			cost.ContextBytes, tenant.Name, used.ContextBytes, quota.ContextBytes)
	}
	account.pending = account.pending.add(cost)
	account.charges[turn.Key] = append(account.charges[turn.Key], added)
	return &Admission{l, account, added}, nil
}

// Accept records that a node runs the turn. contextTokens is the length of the
// session's context with the turn's input but without its output.
func (a *Admission) Accept(contextTokens int64) {
	a.ledger.mutex.Lock()
	defer a.ledger.mutex.Unlock()
	if !a.charge.accepted {
		a.charge.accepted, a.charge.contextTokens = true, contextTokens
		a.account.pending = a.account.pending.subtract(a.charge.getCost())
		a.account.acceptedCount++
		a.account.recordIncrease(a.charge.Key, a.charge.getCost())
	}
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

// FinishTurn frees the stream of the turn that ended with event doneID, and the
// tokens that it did not generate. It ignores a turn that is not charged.
func (l *Ledger) FinishTurn(key string, after, doneID uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.reconcileAccount(key)
	for _, charged := range account.removeCharges(key, func(charged *charge) bool { return charged.accepted && charged.After == after }) {
		unusedTokens := max(charged.MaxTokens-int64(doneID-after-1), 0)
		account.recordDecrease(key, Usage{Streams: 1, ContextBytes: unusedTokens * charged.BytesPerToken})
	}
}

// IsCharged reports whether the session has a charged turn that a node runs.
func (l *Ledger) IsCharged(key string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.reconcileAccount(key).charges[key], (*charge).isAccepted)
}

// RemoveSession frees a deleted or failed session. If the session is charged,
// the Ledger knows its size, and only the first call frees it. Otherwise the
// caller may pass the size as unchargedBytes.
func (l *Ledger) RemoveSession(key string, unchargedBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := l.reconcileAccount(key)
	freed := Usage{ContextBytes: unchargedBytes}
	for _, charged := range account.removeCharges(key, (*charge).isAccepted) {
		freed = Usage{Streams: freed.Streams + 1, ContextBytes: (charged.contextTokens + charged.MaxTokens) * charged.BytesPerToken}
	}
	account.recordDecrease(key, freed)
}

// ListDetachedTurns returns the charged turns that have no Admission. No request
// will see them end, so the owner of the Ledger must poll them.
func (l *Ledger) ListDetachedTurns() (turns []Turn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, account := range l.accounts {
		for _, charges := range account.charges {
			for _, charged := range charges {
				if charged.holderCount == 0 {
					turns = append(turns, charged.Turn)
				}
			}
		}
	}
	return turns
}

func (l *Ledger) getAccount(name string) *account {
	if l.accounts[name] == nil {
		l.accounts[name] = newAccount()
	}
	return l.accounts[name]
}

// reconcileAccount returns the account of the session's tenant, with a current estimate.
func (l *Ledger) reconcileAccount(key string) *account {
	name, _ := SplitKey(key)
	account := l.getAccount(name)
	account.reconcileEstimate(GetReportInterval(l.memberCount) + reportTransitTime)
	return account
}
