// Package tenant maps API keys to tenants and enforces the tenants' quotas.
package tenant

import (
	"log/slog"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Tenant owns sessions. The zero Tenant, without a name or quotas, owns the
// sessions of gateways that have no API keys.
type Tenant struct {
	Name string
	// Quota holds the limits; a zero field is unlimited.
	Quota Usage
	// StoredBytes, unless 0, limits the size of the tenant's objects in the store.
	StoredBytes int64
	// IdleTimeout, unless 0, replaces --idle-timeout.
	IdleTimeout time.Duration
	// Protection is that of new sessions, or empty for the gateway's default.
	Protection wire.Protection
	// Tier is the highest that a turn gets. hasTier reports that the key file states it.
	Tier    wire.Tier
	hasTier bool
}

// Usage is an amount of the resources that quotas limit. Each node publishes a
// JSON object that maps tenant names to the Usage of the sessions that it owns.
type Usage struct {
	// Streams counts running turns.
	Streams int64 `json:"streams"`
	// ContextBytes is the block memory of one copy of each session, including
	// what running turns may still add.
	ContextBytes int64 `json:"context_bytes"`
	// NextExpiry is the Unix time at which the first idle session of a report expires, or 0.
	NextExpiry int64 `json:"next_expiry,omitempty"`
}

func (u Usage) add(other Usage) Usage {
	return Usage{Streams: u.Streams + other.Streams, ContextBytes: u.ContextBytes + other.ContextBytes}
}

func (u Usage) subtract(other Usage) Usage {
	return Usage{Streams: u.Streams - other.Streams, ContextBytes: u.ContextBytes - other.ContextBytes}
}

// clamp limits each field to its range. If the bounds cross, lower wins.
func (u Usage) clamp(lower, upper Usage) Usage {
	return Usage{
		Streams:      max(lower.Streams, min(u.Streams, upper.Streams), 0),
		ContextBytes: max(lower.ContextBytes, min(u.ContextBytes, upper.ContextBytes), 0),
	}
}

// HasQuota reports whether any resource of the tenant is limited.
func (t Tenant) HasQuota() bool { return t.Quota != Usage{} }

// MakeKey returns the directory key of the tenant's session. Tenant names
// contain no slash, so no two tenants share a key.
func (t Tenant) MakeKey(sessionID string) string { return t.Name + "/" + sessionID }

// DescribeKey returns the log fields of a session's key: session, and tenant if
// it has one.
func DescribeKey(key string) slog.Attr {
	var fields []slog.Attr
	tenantName, sessionID := SplitKey(key)
	if sessionID != "" {
		fields = append(fields, slog.String("session", sessionID))
	}
	if tenantName != "" {
		fields = append(fields, slog.String("tenant", tenantName))
	}
	return slog.GroupAttrs("", fields...) // A group without a name is inlined.
}

// SplitKey is the inverse of Tenant.MakeKey.
func SplitKey(key string) (tenantName, sessionID string) {
	tenantName, sessionID, _ = strings.Cut(key, "/")
	return tenantName, sessionID
}
