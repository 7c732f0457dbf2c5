package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxCellID is the highest CellID.
const MaxCellID = 1<<10 - 1

// CellID identifies a cell: a set of nodes with its own directory. Every cluster starts as cell 0.
type CellID uint16

func (c CellID) String() string { return "cell-" + strconv.Itoa(int(c)) }

// ParseCellID accepts a number, or the result of CellID.String.
func ParseCellID(text string) (CellID, error) {
	number, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "cell-"), 10, 16)
	if err != nil || number > MaxCellID {
		return 0, fmt.Errorf("cell %q must be a number from 0 to %d, such as 3 or cell-3", text, MaxCellID)
	}
	return CellID(number), nil
}

// CodeOtherCell is the Failure of a record with a Pointer. It never reaches a client.
const CodeOtherCell Code = "other_cell"

// CodeIDUnavailable refuses a create with Request.IsKeyReplaceable, whose key depends on a cell
// that is unavailable while another is not.
const CodeIDUnavailable Code = "id_unavailable"

// Pointer reserves a key, in its home cell, for a session in another cell. It is stored as a
// failed record, so it excludes a session with that key in the home cell.
type Pointer struct {
	Cell  CellID `json:"cell"`
	Grant Grant  `json:"grant"`
}

// Grant is a Permit in the cell that a Pointer names. Any gateway may create the session
// under it, and must revoke it before it deletes the Pointer.
type Grant struct {
	Registration Registration `cbor:"1,keyasint,omitempty" json:"registration"`
	Number       uint64       `cbor:"2,keyasint,omitempty" json:"number"`
}

// RevokedGrant is never valid. A create under it can only replay an existing session.
var RevokedGrant = Grant{Number: 1}

// GetPermit returns the Permit whose revocation ends g.
func (g Grant) GetPermit() Permit { return Permit{Registration: g.Registration, Number: g.Number} }
