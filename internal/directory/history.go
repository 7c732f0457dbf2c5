package directory

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// historyPrefix holds each member's summary of its recent events, so that operators
	// still see them after its exit. The protocol never reads it.
	historyPrefix = "/tandem/history/"
	// historyPageSize is the number of histories in one read.
	historyPageSize = 64
)

func formatHistoryKey(id wire.MemberID) string {
	return historyPrefix + strconv.FormatUint(uint64(id), 10)
}

// HistoryWriter stores the history of one member.
type HistoryWriter struct {
	client *Client
	key    string
	lease  sharedLease
}

// NewHistoryWriter returns the writer of member id. Each value is kept for at least ttl.
func (c *Client) NewHistoryWriter(id wire.MemberID, ttl time.Duration) *HistoryWriter {
	return &HistoryWriter{client: c, key: formatHistoryKey(id), lease: sharedLease{ttl: ttl}}
}

// WriteHistory replaces the member's opaque history.
func (w *HistoryWriter) WriteHistory(ctx context.Context, value []byte) error {
	leaseID, err := w.lease.acquire(w.client)
	if err != nil {
		return err
	}
	err = w.client.commitOperations(ctx, newPut(w.key, string(value), leaseID))
	if isLeaseNotFound(err) {
		w.lease.invalidate()
	}
	return err
}

// ReadHistories returns the stored histories of the members for which isNeeded returns
// true. It needs no quorum.
func (c *Client) ReadHistories(ctx context.Context, isNeeded func(wire.MemberID) bool) (map[wire.MemberID][]byte, error) {
	keys, err := sendHedged(ctx, c, hedgeDelay, requestTimeout, newTransaction(newPrefixGet(historyPrefix, true)))
	if err != nil {
		return nil, err
	}
	var ids []wire.MemberID
	for _, pair := range keys.Responses[0].GetResponseRange().GetKvs() {
		id, err := strconv.ParseUint(strings.TrimPrefix(string(pair.Key), historyPrefix), 10, 64)
		if err == nil && isNeeded(wire.MemberID(id)) {
			ids = append(ids, wire.MemberID(id))
		}
	}
	values := map[wire.MemberID][]byte{}
	for page := range slices.Chunk(ids, historyPageSize) {
		var reads []*pb.RequestOp
		for _, id := range page {
			reads = append(reads, newGet(formatHistoryKey(id), true))
		}
		response, err := sendHedged(ctx, c, hedgeDelay, requestTimeout, newTransaction(reads...))
		if err != nil {
			return values, err
		}
		for index, result := range response.Responses {
			values[page[index]] = []byte(getValue(result))
		}
	}
	return values, nil
}
