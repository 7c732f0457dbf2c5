package directory

import (
	"context"
	"fmt"
	"time"

	"github.com/coreos/go-semver/semver"
)

// checkVersion returns an error if etcd's version is older than Tandem supports.
func checkVersion(version string) error {
	actual, err := semver.NewVersion(version)
	if err != nil {
		return fmt.Errorf("unknown etcd version: %w", err)
	}
	for _, text := range []string{"3.5.33", "3.6.14", "3.7.5"} {
		minimum := semver.New(text)
		if actual.LessThan(*minimum) {
			return fmt.Errorf("etcd %s is not supported, because it can exceed its quota or recover slowly from a partition; upgrade it to %s", version, text)
		}
		if actual.Major == minimum.Major && actual.Minor == minimum.Minor {
			break
		}
	}
	return nil
}

// LogUnsupportedVersions waits until etcd is available or ctx ends, and then logs an
// error for each etcd member that is too old. It refuses none, because a member that
// stays out of a running cluster would cost sessions their protection.
func (c *Client) LogUnsupportedVersions(ctx context.Context) {
	for c.CheckQuorum(ctx) != nil {
		if !sleepFor(ctx, time.Second) {
			return
		}
	}
	for _, status := range c.ProbeCoordinators(ctx) {
		if status.VersionError != nil {
			c.config.Logger.Error("unsupported etcd version", "endpoint", status.Address, "error", status.VersionError)
		}
	}
}
