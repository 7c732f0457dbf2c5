package sessionstore

import (
	"context"
	"strings"
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

// A document is a value that only gateways write. It has the chain of a session without a log, and so the same fencing,
// deletion and expiry. Each object is a snapshot with the whole value in Header.State. Read it with LoadHead.

// DocumentPrefix starts the ID of a document. No session ID has a dot.
const DocumentPrefix = "document."

// IsDocument reports whether key is that of a document.
func IsDocument(key string) bool {
	_, id := tenant.SplitKey(key)
	return strings.HasPrefix(id, DocumentPrefix)
}

// WriteDocument replaces the value of document, and restarts its idle timeout. With needsPurge, the earlier values have
// left the store when it returns. After ErrConflict, the caller starts again.
func (s Store) WriteDocument(ctx context.Context, document *Session, value []byte, idleTimeout time.Duration, needsPurge bool) error {
	sequence := document.Head.Sequence + 1
	return s.extendSession(ctx, document, &Object{Header: Header{
		Key: document.Head.Key, Sequence: sequence, Base: sequence, NeedsPurge: needsPurge, IdleTimeout: idleTimeout, State: value,
	}})
}
