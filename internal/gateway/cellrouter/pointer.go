package cellrouter

import (
	"context"
	"errors"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errNotStored = errors.New("the pointer was not stored: the list of cells has changed, or two cells have a session with the key")

// Pointers reads and writes the pointers in the cells' directories. A directory with a later
// table than Table ignores its writes.
type Pointers struct {
	Directories Directories
	Table       *cell.Table
	DrawRandom  func() uint64
}

// isSession reports whether record is that of a live or failed session.
func isSession(record wire.Record) bool { return record.Exists() && record.Pointer == nil }

func (p Pointers) readRecord(ctx context.Context, id wire.CellID, key string) (wire.Record, error) {
	result := p.Directories.CallDirectory(ctx, id, wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key})
	return result.Record, result.Err
}

func (p Pointers) readTableVersion(ctx context.Context, id wire.CellID) (uint64, error) {
	result := p.Directories.CallDirectory(ctx, id, wire.DirectoryRequest{Action: wire.DirectoryReadTableVersion})
	return result.TableVersion, result.Err
}

// swapRecord returns the record after the swap, whether or not that was applied.
func (p Pointers) swapRecord(ctx context.Context, id wire.CellID, key string, base, next wire.Record) (wire.Record, error) {
	result := p.Directories.CallDirectory(ctx, id, wire.DirectoryRequest{
		Action: wire.DirectorySwap, Key: key, Base: base, Next: next, Permit: wire.Permit{TableVersion: p.Table.Version},
	})
	return result.Record, result.Err
}

// insertPointer stores pointer unless home has a record for key, and returns the resulting record.
func (p Pointers) insertPointer(ctx context.Context, home wire.CellID, key string, pointer wire.Pointer) (wire.Record, error) {
	record := wire.Record{UID: wire.UID(p.DrawRandom() | 1), Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &pointer}
	return p.swapRecord(ctx, home, key, wire.Record{}, record)
}

// sealPointer revokes the grant of pointer, and then reports whether its session exists. If it
// does not, it never will (rule C2).
func (p Pointers) sealPointer(ctx context.Context, key string, pointer *wire.Pointer) (hasSession bool, err error) {
	if !p.Table.HasCell(pointer.Cell) {
		return false, nil
	}
	revocation := wire.DirectoryRequest{Action: wire.DirectoryRevoke, Permit: pointer.Grant.GetPermit()}
	if err := p.Directories.CallDirectory(ctx, pointer.Cell, revocation).Err; err != nil {
		return false, err
	}
	record, err := p.readRecord(ctx, pointer.Cell, key)
	return isSession(record), err
}

// releasePointer deletes record, a pointer in the cell id, unless its session exists.
// A gateway that has read no table yet keeps it, because the directory cannot refuse that swap (rule C2).
func (p Pointers) releasePointer(ctx context.Context, id wire.CellID, key string, record wire.Record) (isDeleted bool, err error) {
	if p.Table.Version == 0 {
		return false, nil
	}
	hasSession, err := p.sealPointer(ctx, key, record.Pointer)
	if hasSession || err != nil {
		return false, err
	}
	current, err := p.swapRecord(ctx, id, key, record, wire.Record{})
	return err == nil && current.UID != record.UID, err
}

// CollectPointer deletes record, a pointer in the cell id, if its session has ended.
func (p Pointers) CollectPointer(ctx context.Context, id wire.CellID, key string, record wire.Record) error {
	if p.Table.HasCell(record.Pointer.Cell) {
		// This read spares the directory a write for each live session.
		if session, err := p.readRecord(ctx, record.Pointer.Cell, key); err != nil || isSession(session) {
			return err
		}
	}
	_, err := p.releasePointer(ctx, id, key, record)
	return err
}

// MoveKey makes the home of key know about record, which a scan has found in the cell id after
// every cell had stored Table. It deletes a pointer that is not in its home (rule C5).
func (p Pointers) MoveKey(ctx context.Context, id wire.CellID, key string, record wire.Record) error {
	homes := p.Table.ListHomes(key)
	home := homes[len(homes)-1]
	if id == home {
		return nil
	}
	if record.Pointer == nil {
		return p.ensurePointer(ctx, home, key, id)
	}
	hasSession, err := p.sealPointer(ctx, key, record.Pointer)
	if hasSession {
		err = p.ensurePointer(ctx, home, key, record.Pointer.Cell)
	}
	if err == nil {
		_, err = p.swapRecord(ctx, id, key, record, wire.Record{})
	}
	return err
}

// ensurePointer makes home point to the cell id for as long as that has the session of key.
func (p Pointers) ensurePointer(ctx context.Context, home wire.CellID, key string, id wire.CellID) error {
	if named, isNamed := cell.ParseKey(key); id == home || isNamed && named == id {
		return nil
	}
	for range maxRoundCount {
		current, err := p.insertPointer(ctx, home, key, wire.Pointer{Cell: id, Grant: wire.RevokedGrant})
		if err != nil || current.Pointer != nil && current.Pointer.Cell == id {
			return err
		}
		if session, err := p.readRecord(ctx, id, key); err != nil || !isSession(session) || session.Failure != wire.CodeOK {
			return err
		}
		// A delayed write or a restore has left an outdated record in the home.
		if current.Pointer != nil {
			_, err = p.releasePointer(ctx, home, key, current)
		} else if current.Failure != wire.CodeOK {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return errNotStored
}
