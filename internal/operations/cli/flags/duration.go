package flags

import (
	"errors"
	"time"

	"github.com/xhit/go-str2duration/v2"
)

// Duration is a flag value: a positive time that may count days. It is 0 until it is set.
type Duration time.Duration

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	duration, err := str2duration.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("must be positive and have a unit, such as 90m, 12h or 30d")
	}
	*d = Duration(duration)
	return nil
}

func (d *Duration) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).String()
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }
