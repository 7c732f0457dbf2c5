package daemon

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
)

func TestDefaultTimeoutsDependOnTheStore(t *testing.T) {
	const day = 24 * time.Hour
	// The values are the idle timeout, the resident timeout and the lifetime of a failed record.
	for arguments, expected := range map[string][3]time.Duration{
		"":                                  {time.Hour, time.Hour, time.Hour},
		"--store=":                          {time.Hour, time.Hour, time.Hour},
		"--idle-timeout=2d":                 {2 * day, time.Hour, 2 * day},
		"--store=/store":                    {30 * day, time.Hour, time.Hour},
		"--store=/store --idle-timeout=10m": {10 * time.Minute, time.Hour, 10 * time.Minute},
	} {
		var options StoreOptions
		set := pflag.NewFlagSet("member", pflag.ContinueOnError)
		options.addStoreFlags(set)
		if err := set.Parse(strings.Fields(arguments)); err != nil {
			t.Fatal(err)
		}
		err := options.complete()
		if actual := [3]time.Duration{options.IdleTimeout, options.ResidentTimeout, options.getFailedRecordTTL()}; err != nil || actual != expected {
			t.Errorf("%q gives %v (%v), expected %v", arguments, actual, err, expected)
		}
	}
}
