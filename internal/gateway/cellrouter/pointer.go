package cellrouter

import (
	"context"
	"errors"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

var errNotStored = errors.New("the pointer was not stored: the list of cells has changed, or the key is being written")

// ErrDuplicateSession reports that two cells have a live session with one key.
var ErrDuplicateSession = errors.New("two cells have a live session with the same ID")

// Pointers reads and writes the pointers in the cells' directories. A directory with a later
// table than Table ignores its writes.
type Pointers struct {
	Directories Directories
	Table       *cell.Table
	DrawRandom  func() uint64
	// LostCells lists the cells of Table whose directory is gone. They have no session, and get
	// no pointer: their keys are unavailable until they have left.
	LostCells []wire.CellID
	// requiresRepair is the Permit.RequiresRepair of swapRecord.
	requiresRepair bool
}

// isSession reports whether record is that of a live or failed session.
func isSession(record wire.Record) bool { return record.Exists() && record.Pointer == nil }

func isLiveSession(record wire.Record) bool { return record.Exists() && record.Failure == wire.CodeOK }

// isFailedSession reports whether record is that of a failed session. A restore can bring back
// such a record after its key has been reused in another cell (rule C6).
func isFailedSession(record wire.Record) bool { return isSession(record) && !isLiveSession(record) }

func (p Pointers) hasDirectory(id wire.CellID) bool {
	return p.Table.HasCell(id) && !slices.Contains(p.LostCells, id)
}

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
		Action: wire.DirectorySwap, Key: key, Base: base, Next: next, Permit: wire.Permit{TableVersion: p.Table.Version, RequiresRepair: p.requiresRepair},
	})
	return result.Record, result.Err
}

func (p Pointers) newPointerRecord(pointer wire.Pointer) wire.Record {
	return wire.Record{UID: wire.UID(p.DrawRandom() | 1), Epoch: 1, Failure: wire.CodeOtherCell, Pointer: &pointer}
}

// insertPointer stores pointer unless home has a record for key, and returns the resulting record.
func (p Pointers) insertPointer(ctx context.Context, home wire.CellID, key string, pointer wire.Pointer) (wire.Record, error) {
	return p.swapRecord(ctx, home, key, wire.Record{}, p.newPointerRecord(pointer))
}

// replaceRecord is swapRecord for a base that may be a restored record, whose stored version
// must be read first.
func (p Pointers) replaceRecord(ctx context.Context, id wire.CellID, key string, base, next wire.Record) (wire.Record, error) {
	result := p.Directories.CallDirectory(ctx, id, wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key})
	if result.Err == nil && result.Record.UID == base.UID {
		result = p.Directories.CallDirectory(ctx, id, wire.DirectoryRequest{
			Action: wire.DirectorySwap, Key: key, Base: base, Version: result.Version, Next: next, Permit: wire.Permit{TableVersion: p.Table.Version},
		})
	}
	return result.Record, result.Err
}

// sealPointer revokes the grant of pointer, and then reads the record in its cell. Unless that is
// a live session, the pointer will never have one (rule C2).
func (p Pointers) sealPointer(ctx context.Context, key string, pointer *wire.Pointer) (wire.Record, error) {
	if !p.hasDirectory(pointer.Cell) {
		return wire.Record{}, nil
	}
	revocation := wire.DirectoryRequest{Action: wire.DirectoryRevoke, Permit: pointer.Grant.GetPermit()}
	if err := p.Directories.CallDirectory(ctx, pointer.Cell, revocation).Err; err != nil {
		return wire.Record{}, err
	}
	return p.readRecord(ctx, pointer.Cell, key)
}

// releasePointer deletes record, a pointer in the cell id, unless its session exists.
// A gateway that has read no table yet keeps it, because the directory cannot refuse that swap (rule C2).
func (p Pointers) releasePointer(ctx context.Context, id wire.CellID, key string, record wire.Record) (isDeleted bool, err error) {
	if p.Table.Version == 0 {
		return false, nil
	}
	session, err := p.sealPointer(ctx, key, record.Pointer)
	if isSession(session) || err != nil {
		return false, err
	}
	current, err := p.swapRecord(ctx, id, key, record, wire.Record{})
	return err == nil && current.UID != record.UID, err
}

// CollectPointer deletes record, a pointer in the cell id, if its session has ended.
func (p Pointers) CollectPointer(ctx context.Context, id wire.CellID, key string, record wire.Record) error {
	if p.hasDirectory(record.Pointer.Cell) {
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
	if isFailedSession(record) {
		if isDeleted, err := p.deleteSupersededRecord(ctx, home, key, id, record); isDeleted || err != nil {
			return err
		}
	}
	if record.Pointer == nil {
		return p.ensurePointer(ctx, home, key, id)
	}
	session, err := p.sealPointer(ctx, key, record.Pointer)
	if isSession(session) {
		err = p.ensurePointer(ctx, home, key, record.Pointer.Cell)
	}
	if err == nil {
		_, err = p.swapRecord(ctx, id, key, record, wire.Record{})
	}
	return err
}

// deleteSupersededRecord deletes failed, a record in the cell id, if home knows of a live session
// with its key. Requests would otherwise stop at it in a former home (rule C6).
func (p Pointers) deleteSupersededRecord(ctx context.Context, home wire.CellID, key string, id wire.CellID, failed wire.Record) (isDeleted bool, err error) {
	if !p.hasDirectory(home) {
		return false, nil
	}
	session, err := p.readRecord(ctx, home, key)
	if session.Pointer != nil && p.hasDirectory(session.Pointer.Cell) {
		session, err = p.readRecord(ctx, session.Pointer.Cell, key)
	}
	if err != nil || !isLiveSession(session) {
		return false, err
	}
	for range maxRoundCount {
		if current, err := p.replaceRecord(ctx, id, key, failed, wire.Record{}); err != nil || current.UID != failed.UID {
			return err == nil, err
		}
	}
	return false, errNotStored
}

// ensurePointer makes home point to the cell id for as long as that has the session of key.
func (p Pointers) ensurePointer(ctx context.Context, home wire.CellID, key string, id wire.CellID) error {
	if named, isNamed := cell.ParseKey(key); id == home || isNamed && named == id || !p.hasDirectory(home) {
		return nil
	}
	pointer := wire.Pointer{Cell: id, Grant: wire.RevokedGrant}
	isDuplicate := false
	for range maxRoundCount {
		current, err := p.insertPointer(ctx, home, key, pointer)
		if err != nil || current.Pointer != nil && current.Pointer.Cell == id {
			return err
		}
		if session, err := p.readRecord(ctx, id, key); err != nil || !isLiveSession(session) {
			return err
		}
		// A delayed write or a restore has left an outdated record in the home (rule C6).
		other := current
		if current.Pointer != nil {
			other, err = p.sealPointer(ctx, key, current.Pointer)
		}
		if err == nil && current.Exists() && !isLiveSession(other) {
			_, err = p.replaceRecord(ctx, home, key, current, p.newPointerRecord(pointer))
		}
		if err != nil {
			return err
		}
		isDuplicate = isLiveSession(other)
	}
	if isDuplicate {
		return ErrDuplicateSession
	}
	return errNotStored
}
