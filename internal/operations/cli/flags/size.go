package flags

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/docker/go-units"
)

// maxSize rejects values whose conversion to int64 has overflowed.
const maxSize = 1 << 60

// Size is a flag value in bytes. Units are binary and case-insensitive: 4G, 4gb
// and 4GiB are equal.
type Size int64

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	byteCount, err := units.RAMInBytes(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "i"))
	if err != nil || byteCount <= 0 || byteCount > maxSize {
		return errors.New("expected a positive size such as 65536, 512MiB or 4G")
	}
	*s = Size(byteCount)
	return nil
}

// String returns the exact number of bytes.
func (s *Size) String() string { return strconv.FormatInt(int64(*s), 10) }

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// GetDefaultMemory returns three quarters of the cgroup's memory limit, or of
// the machine's memory if there is no limit.
func GetDefaultMemory() (Size, error) {
	limit, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return 0, fmt.Errorf("cannot read the memory limit, so --memory is required: %w", err)
	}
	return Size(limit / 4 * 3), nil
}
