package directory

import (
	"errors"
	"testing"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestTableAndGrantFenceWrites(t *testing.T) {
	endpoints := coordinatortest.Start(t)
	node, gateway := openClient(t, endpoints...), openClient(t, endpoints...)
	node.registerNode(1, "a")
	gateway.registerNode(2, "b")
	table := &cell.Table{Version: 2, Entries: []cell.Entry{{ID: 1, State: cell.Active}}}
	assertNoError(t, gateway.StoreTable(t.Context(), table))
	assertNoError(t, gateway.StoreTable(t.Context(), table))
	assertEqual(t, true, errors.Is(gateway.StoreTable(t.Context(), &cell.Table{Version: 2}), ErrTableChanged))

	isCreated := func(key string, tableVersion uint64, grant wire.Grant) bool {
		return node.callUntilSuccess(wire.DirectoryRequest{
			Action: wire.DirectoryCreate, Key: key, Next: newRecord(7, 1), Registration: node.getRegistration(),
			Permit: wire.Permit{Registration: gateway.getRegistration(), Number: 9, TableVersion: tableVersion, Grant: grant},
		})[0].Record.UID == 7
	}
	grant := wire.Grant{Registration: gateway.getRegistration(), Number: 5}
	assertEqual(t, false, isCreated("t/a", 0, wire.Grant{}))
	assertEqual(t, true, isCreated("t/a", 2, grant))
	gateway.callUntilSuccess(wire.DirectoryRequest{Action: wire.DirectoryRevoke, Permit: grant.GetPermit()})
	assertEqual(t, false, isCreated("t/b", 2, grant))

	pointer := wire.Record{UID: 8, Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &wire.Pointer{Cell: 1, Grant: grant}}
	swap := wire.DirectoryRequest{Action: wire.DirectorySwap, Key: "t/b", Next: pointer, Permit: wire.Permit{TableVersion: 1}}
	assertEqual(t, wire.Record{}, gateway.callUntilSuccess(swap)[0].Record)
	swap.Permit.TableVersion = 2
	assertEqual(t, pointer, gateway.callUntilSuccess(swap)[0].Record)
	assertEqual(t, false, isCreated("t/b", 2, wire.Grant{}))
}
