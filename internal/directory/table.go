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
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// tablePrefix has at most one key, which ends in the version of its cell.Table. So one range
// condition shows that no later version is stored, even while there is no table.
const tablePrefix = "/tandem/cells/"

// ErrTableChanged reports that a directory has another cell.Table of the same or a later version.
var ErrTableChanged = errors.New("another command has changed the list of cells")

func formatTableKey(version uint64) string { return fmt.Sprintf("%s%020d", tablePrefix, version) }

// cellsBoundKey exists while the stored table has a cell other than cell 0.
var cellsBoundKey = formatVersionPrefix(minProtocolPrefix, wire.CellsVersion) + "cells"

// requireNoLaterTable returns the condition that the stored table has at most version.
func requireNoLaterTable(version uint64) *pb.Compare {
	if version == wire.FirstCellTableVersion {
		return requireAbsent(cellsBoundKey)
	}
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

// StoreTable replaces an earlier version by table, or returns ErrTableChanged. It also keeps out
// the members without wire.CellsVersion, unless table has only cell 0, and fails if one is registered.
func (c *Client) StoreTable(ctx context.Context, table *cell.Table) error {
	value, _ := json.Marshal(table) // Integers and strings cannot fail.
	key := formatTableKey(table.Version)
	deleteEarlier := newDelete(tablePrefix)
	deleteEarlier.GetRequestDeleteRange().RangeEnd = []byte(key)
	writeBound := newPut(cellsBoundKey, fmt.Sprint("list of cells needs version ", wire.CellsVersion), 0)
	if len(table.Entries) == 1 && table.HasCell(0) {
		writeBound = newDelete(cellsBoundKey)
	}
	transaction := &pb.TxnRequest{Success: []*pb.RequestOp{deleteEarlier, newPut(key, string(value), 0), writeBound}}
	addRangeCondition(transaction, requireEmptyRange(key, tablePrefix))
	addRangeCondition(transaction, requireNoBound(maxProtocolPrefix, 0, wire.CellsVersion))
	conflicts, err := c.commitUnlessConflict(ctx, transaction)
	switch {
	case err != nil || conflicts == nil || conflicts[0] == string(value):
		return err
	case conflicts[0] != "":
		return ErrTableChanged
	default:
		return newCellsVersionError(conflicts[1])
	}
}

func newCellsVersionError(memberDescription string) error {
	return fmt.Errorf("cells need protocol version %d, but %s; upgrade it first", wire.CellsVersion, memberDescription)
}

// checkCellsVersion fails if a member without wire.CellsVersion is registered or may return. A
// process checks the protocols only at its first registration.
func (c *Client) checkCellsVersion(ctx context.Context) error {
	members, err := c.ListMembers(ctx)
	if err != nil {
		return err
	}
	for _, member := range members {
		if !member.Speaks(wire.CellsVersion) {
			return newCellsVersionError(describeProtocols(member))
		}
	}
	_, departed, err := c.readRoster(ctx, true)
	for _, entry := range departed {
		if entry.Address == "" && !entry.IsDrained { // Every release with cells stores the address.
			return fmt.Errorf("cells need protocol version %d, but %s %s of an earlier release is gone without a drain, and may return; "+
				"upgrade it, or stop it and run 'tandem forget %[3]s'", wire.CellsVersion, entry.Kind, entry.Name)
		}
	}
	return err
}
