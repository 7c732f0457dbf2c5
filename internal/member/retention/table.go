package retention

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"time"
)

const day = 24 * time.Hour

// Table is the gateways' common record of the key file's idle-timeout= options, by tenant name. A cell's directory stores
// it as JSON. It has the tenants that have or had the option, so a tenant keeps its timeout while it has no key.
type Table map[string]Entry

// Entry is one tenant's part of a Table.
type Entry struct {
	// Option is 0 once the option has been removed from the tenant's lines.
	Option time.Duration `json:"idle_timeout_ns,omitempty"`
	// ChangedAt is the Unix time in nanoseconds of the last change of Option. It rises even if the gateways' clocks differ.
	ChangedAt int64 `json:"changed_at"`
	// SeenDay is the last day since the Unix epoch on which a gateway had a key of the tenant.
	SeenDay int64 `json:"seen_day"`
}

// MergeKeyFile returns t after a gateway has applied options, which has each tenant of its key file. A longer timeout
// applies at once. A shorter one needs isUnanimous, which states that all gateways have the same result of HashOptions.
func (t Table) MergeKeyFile(options map[string]time.Duration, defaultTimeout time.Duration, isUnanimous bool, now time.Time) Table {
	today := now.Unix() / int64(day/time.Second)
	next := Table{}
	for name, entry := range t {
		// Two further days cover the rounding of SeenDay, and the turns that outlast a key.
		if today-entry.SeenDay <= int64(max(entry.Option, defaultTimeout)/day)+2 {
			next[name] = entry
		}
	}
	for name, option := range options {
		entry, isListed := t[name]
		if option != entry.Option && (isUnanimous || cmp.Or(option, defaultTimeout) > cmp.Or(entry.Option, defaultTimeout)) {
			entry.Option, entry.ChangedAt = option, max(now.UnixNano(), entry.ChangedAt+1)
		}
		if isListed || entry.Option != 0 {
			entry.SeenDay = max(entry.SeenDay, today)
			next[name] = entry
		}
	}
	return next
}

// MergeStored returns the later entry of t and stored for each tenant. A directory that was restored has earlier ones.
func (t Table) MergeStored(stored Table) Table {
	next := maps.Collect(maps.All(t))
	for name, entry := range stored {
		if entry.ChangedAt >= t[name].ChangedAt {
			next[name] = entry
		}
	}
	return next
}

// GetOptions returns the Entry.Option of each tenant.
func (t Table) GetOptions() map[string]time.Duration {
	options := make(map[string]time.Duration, len(t))
	for name, entry := range t {
		options[name] = entry.Option
	}
	return options
}

// HashOptions returns a digest of the options that are not 0.
func HashOptions(options map[string]time.Duration) []byte {
	options = maps.Collect(maps.All(options))
	maps.DeleteFunc(options, func(_ string, option time.Duration) bool { return option == 0 })
	encoded, _ := json.Marshal(options) // It sorts the keys, and cannot fail.
	digest := sha256.Sum256(encoded)
	return digest[:]
}
