package upstream

import (
	"log/slog"
	"time"
)

// Defaults of Config.
const (
	// DefaultSilenceTimeout exceeds the time for which a Python server's event loop tokenizes a long input.
	DefaultSilenceTimeout  = 3 * time.Second
	DefaultProgressTimeout = 30 * time.Second
)

// Config describes a server.
type Config struct {
	URL string
	// KeyPath names a file with the server's API key, and AuthorityPath one with the certificates
	// that replace the system's authorities. Both are optional.
	KeyPath, AuthorityPath string
	// SilenceTimeout is the time without output and without a reply to a health check after which the server has failed.
	SilenceTimeout time.Duration
	// ProgressTimeout is that of engine.Info. A prefill extends it.
	ProgressTimeout time.Duration
	// SharesCache lets all scopes use a prompt cache that the server cannot divide. It saves their later turns the prefill of
	// the whole context, but a prefill's duration then confirms a guess of another's prompt. Set it for tenants who trust
	// each other; see journal/upstream-cache.md.
	SharesCache bool
	// Drivers is indexed by Model.OwnedBy.
	Drivers map[string]func(*Client) Driver
	Logger  *slog.Logger
}
