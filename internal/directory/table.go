package directory

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
)

// tablePrefix has at most one key, which ends in the version of its cell.Table. So one range
// condition shows that no later version is stored, even while there is no table.
const tablePrefix = "/tandem/cells/"

// ErrTableChanged reports that a directory has another cell.Table of the same or a later version.
var ErrTableChanged = errors.New("another command has changed the list of cells")

func formatTableKey(version uint64) string { return fmt.Sprintf("%s%020d", tablePrefix, version) }

// requireNoLaterTable returns the condition that the stored table has at most version.
func requireNoLaterTable(version uint64) *pb.Compare {
	return requireEmptyRange(formatTableKey(version+1), tablePrefix)
}

func newTableVersionGet() *pb.RequestOp {
	operation := newPrefixGet(tablePrefix, true)
	operation.GetRequestRange().Serializable = false
	return operation
}

// decodeTableVersion takes the response to newTableVersionGet.
func decodeTableVersion(response *pb.ResponseOp) (uint64, error) {
	pairs := response.GetResponseRange().GetKvs()
	if len(pairs) == 0 {
		return 0, nil
	}
	return strconv.ParseUint(strings.TrimPrefix(string(pairs[0].Key), tablePrefix), 10, 64)
}

func decodeTable(value []byte) (*cell.Table, error) {
	table := new(cell.Table)
	if err := json.Unmarshal(value, table); err != nil {
		return nil, fmt.Errorf("decode the list of cells: %w", err)
	}
	if len(table.ListCells(cell.Active)) == 0 {
		return nil, errors.New("decode the list of cells: no cell is active")
	}
	return table, nil
}

// readTable returns the stored table, or one of version 0. It needs no quorum, so its
// result may be outdated.
func (c *Client) readTable(ctx context.Context) (*cell.Table, error) {
	request := &pb.RangeRequest{Key: []byte(tablePrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(tablePrefix)), Serializable: true}
	response, err := c.readRange(ctx, hedgeDelay, request)
	if err != nil {
		return nil, err
	}
	if len(response.Kvs) == 0 {
		return &cell.Table{}, nil
	}
	return decodeTable(response.Kvs[0].Value)
}

// StoreTable replaces an earlier version by table, or returns ErrTableChanged.
func (c *Client) StoreTable(ctx context.Context, table *cell.Table) error {
	value, _ := json.Marshal(table) // Integers and strings cannot fail.
	key := formatTableKey(table.Version)
	deleteEarlier := newDelete(tablePrefix)
	deleteEarlier.GetRequestDeleteRange().RangeEnd = []byte(key)
	transaction := &pb.TxnRequest{Success: []*pb.RequestOp{deleteEarlier, newPut(key, string(value), 0)}}
	addRangeCondition(transaction, requireEmptyRange(key, tablePrefix))
	conflicts, err := c.commitUnlessConflict(ctx, transaction)
	if err != nil || conflicts == nil || conflicts[0] == string(value) {
		return err
	}
	return ErrTableChanged
}
