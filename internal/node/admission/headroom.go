package admission

import "github.com/caldera-inference/tandem/internal/protocol/wire"

// GetNewSessionLimits returns the values that new sessions may give GetReservedBytes and GetLogBytes.
func (l *Ledger) GetNewSessionLimits() (reservedBytes, logBytes int64) {
	limit := l.getLimits(wire.AdmissionNew).memoryBytes
	return limit - l.getRepeatedBytes(), int64(newLogShare*float64(limit)) + l.spareLogBytes
}
