package retention

import (
	"cmp"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Tracker derives a gateway's policies from the members, the cells' tables and the last sweep. It is safe for concurrent use.
type Tracker struct {
	ownTimeout time.Duration

	mutex sync.Mutex
	// sessions follows the flags of the nodes, and documents those of the gateways. Both have the same Options, which
	// are nil until they are needed after a change.
	sessions, documents Policy
	hasMembers          bool
	keyFile, swept      map[string]time.Duration
	sweptAt             time.Time
	tables              map[wire.CellID]Table
}

// NewTracker returns the Tracker of a gateway whose --idle-timeout is ownTimeout.
func NewTracker(ownTimeout time.Duration) *Tracker {
	t := &Tracker{ownTimeout: ownTimeout, tables: map[wire.CellID]Table{}}
	t.sessions, t.documents = NewPolicy(nil, wire.KindNode, ownTimeout), NewPolicy(nil, wire.KindGateway, ownTimeout)
	return t
}

// SetMembers takes the members of all cells.
func (t *Tracker) SetMembers(members []*wire.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions, t.documents = NewPolicy(members, wire.KindNode, t.ownTimeout), NewPolicy(members, wire.KindGateway, t.ownTimeout)
	t.hasMembers = true
}

// SetTable retains the Table of cell, and the options of the key file that it includes. A nil table removes the cell.
func (t *Tracker) SetTable(cell wire.CellID, table Table, keyFile map[string]time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if table == nil {
		delete(t.tables, cell)
	} else {
		t.tables[cell], t.keyFile = table, keyFile
	}
	t.sessions.Options = nil
}

// SetSweptOptions retains the options that the sweep has applied which started at sweptAt. They outlast the loss or the
// restore of the directories' data.
func (t *Tracker) SetSweptOptions(options map[string]time.Duration, sweptAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.swept, t.sweptAt, t.sessions.Options = options, sweptAt, nil
}

// GetPolicy returns the policy for documents or for sessions. It must cause no deletion unless isComplete is set, which
// it is once a directory has answered.
func (t *Tracker) GetPolicy(isDocument bool) (policy Policy, isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sessions.Options == nil {
		t.sessions.Options = t.combineOptions()
		t.documents.Options = t.sessions.Options
	}
	if policy = t.sessions; isDocument {
		policy = t.documents
	}
	return policy, t.hasMembers && len(t.tables) > 0
}

// combineOptions needs the mutex.
func (t *Tracker) combineOptions() map[string]time.Duration {
	options := map[string]time.Duration{"": 0} // The tenant of gateways without keys can have no option.
	for name := range t.keyFile {
		for _, table := range t.tables {
			t.keepLongerOption(options, name, table[name].Option)
		}
	}
	changedAt := map[string]int64{}
	for _, table := range t.tables {
		for name, entry := range table {
			t.keepLongerOption(options, name, entry.Option)
			changedAt[name] = max(changedAt[name], entry.ChangedAt)
		}
	}
	for name, option := range t.swept {
		if _, hasKey := t.keyFile[name]; !hasKey && changedAt[name] < t.sweptAt.UnixNano() {
			t.keepLongerOption(options, name, option)
		}
	}
	return options
}

func (t *Tracker) keepLongerOption(options map[string]time.Duration, name string, option time.Duration) {
	if other, isKnown := options[name]; !isKnown || cmp.Or(option, t.sessions.Default) > cmp.Or(other, t.sessions.Default) {
		options[name] = option
	}
}
