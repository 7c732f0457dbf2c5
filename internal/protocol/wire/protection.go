package wire

import (
	"errors"
	"strings"
)

// Protection is what a session's followers keep, or the state that a status reports.
type Protection string

// The protections.
const (
	// ProtectionFull keeps the log and the blocks, so that a failover stays within the pause limit.
	ProtectionFull Protection = "full"
	// ProtectionLog keeps only the log, so a failover prefills the context again.
	ProtectionLog Protection = "log"
	// ProtectionRepairing is the state of a session that lacks some of its protection.
	ProtectionRepairing Protection = "repairing"
)

// DescribeProtection returns the Protection that a session's status reports.
func DescribeProtection(isLogOnly, isRepairing bool) Protection {
	switch {
	case isRepairing:
		return ProtectionRepairing
	case isLogOnly:
		return ProtectionLog
	}
	return ProtectionFull
}

// Set parses an operator's choice. With String and Type, it implements pflag.Value.
func (p *Protection) Set(text string) error {
	value := Protection(strings.ToLower(text))
	if value != ProtectionFull && value != ProtectionLog {
		return errors.New("protection must be full or log")
	}
	*p = value
	return nil
}

func (p *Protection) String() string { return string(*p) }

// Type names the values in a usage text.
func (*Protection) Type() string { return "full|log" }
