package call

import "github.com/caldera-inference/tandem/internal/protocol/wire"

const (
	// replyMemorySize limits the replies that wait for a commit. No tenant holds more of it than
	// remains free.
	replyMemorySize = 32 << 20
	// replyOverhead is the memory of a reply besides its metadata and source.
	replyOverhead = 1 << 10
)

// replyLedger sums the memory of the replies that wait for a commit.
type replyLedger struct {
	totalBytes  int
	tenantBytes map[string]int
}

func (l *replyLedger) chargeReply(tenantName string, reply *wire.Reply) (refund func()) {
	size := replyOverhead + len(reply.Turn.Metadata) + len(reply.Turn.Source)
	l.addBytes(tenantName, size)
	return func() { l.addBytes(tenantName, -size) }
}

func (l *replyLedger) addBytes(tenantName string, size int) {
	if l.tenantBytes == nil {
		l.tenantBytes = map[string]int{}
	}
	l.totalBytes += size
	l.tenantBytes[tenantName] += size
	if l.tenantBytes[tenantName] == 0 {
		delete(l.tenantBytes, tenantName)
	}
}

// CanDeferReply reports whether the call's tenant has memory left for NewDeferredReply.
func (c *Call) CanDeferReply() bool {
	ledger := &c.services.replies
	return ledger.tenantBytes[c.GetTenant()] < replyMemorySize-ledger.totalBytes
}
