package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/node/nodeconfig"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
	"github.com/caldera-inference/tandem/internal/store/objectstore/backend"
)

const (
	storedIdleTimeout      = 30 * 24 * time.Hour
	defaultResidentTimeout = time.Hour
	// storeCheckTimeout covers a server that creates its first volume.
	storeCheckTimeout = 30 * time.Second
)

// StoreOptions holds the flags that decide where and for how long sessions are kept.
type StoreOptions struct {
	Store                        flags.Location
	IdleTimeout, ResidentTimeout time.Duration
}

func (o *StoreOptions) addStoreFlags(set *pflag.FlagSet) {
	o.ResidentTimeout = defaultResidentTimeout
	set.Var(&o.Store, "store", "object store in which sessions outlive the cluster: a directory, or a file://, s3://, gs:// or azblob:// URL")
	set.Var((*flags.Duration)(&o.IdleTimeout), "idle-timeout", "time for which an idle or failed session is kept (default: 30d with a store, otherwise 1h)")
	set.Var((*flags.Duration)(&o.ResidentTimeout), "resident-timeout", "time after which an idle session leaves its nodes and is kept only in the store")
}

// complete validates o and applies its defaults.
func (o *StoreOptions) complete() error {
	if o.Store == "" {
		o.IdleTimeout = cmp.Or(o.IdleTimeout, nodeconfig.NewDefaultConfig().IdleTimeout)
	}
	o.IdleTimeout = cmp.Or(o.IdleTimeout, storedIdleTimeout)
	if max(o.IdleTimeout, o.ResidentTimeout) > nodeconfig.MaxTimeout {
		return fmt.Errorf("idle-timeout %v and resident-timeout %v must be at most %v", o.IdleTimeout, o.ResidentTimeout, nodeconfig.MaxTimeout)
	}
	return nil
}

// getFailedRecordTTL keeps the directory from growing with the failed sessions that the store has.
func (o *StoreOptions) getFailedRecordTTL() time.Duration {
	if o.Store == "" {
		return o.IdleTimeout
	}
	return min(o.IdleTimeout, o.ResidentTimeout)
}

// openStore sets m.Store, if that passes its check. A member also starts during an outage of a store that a registered
// member has checked, and on a full volume, because unstored requests do not need it.
func (m *Member) openStore(location string) error {
	ctx, cancel := context.WithTimeout(context.Background(), storeCheckTimeout)
	defer cancel()
	bucket, name, err := backend.OpenChecked(ctx, location, func() error { return m.checkNoStoreInUse(ctx) })
	if err != nil {
		return fmt.Errorf("--store %s: %w", location, err)
	}
	m.Store = objectstore.Instrument(bucket, m.Registry)
	m.Self.Store = name
	if err = objectstore.CheckConsistency(ctx, bucket); err == nil {
		return nil
	}
	if errors.Is(err, objectstore.ErrUnsafe) || !objectstore.IsOutOfSpace(err) && !m.isStoreInUse() {
		return fmt.Errorf("--store %s: %w", location, err)
	}
	m.Logger.Error("the store does not answer; stored turns fail until it does", "store", name, "error", err)
	return nil
}

// checkNoStoreInUse keeps a member from creating an empty store in place of a volume that is not mounted.
func (m *Member) checkNoStoreInUse(ctx context.Context) error {
	for {
		members, err := m.Directory.ListMembers(ctx)
		if index := slices.IndexFunc(members, func(member *wire.Member) bool { return member.Store != "" }); index >= 0 {
			return fmt.Errorf("%s %s uses the store %q; mount that at this path", members[index].Kind, members[index].Name, members[index].Store)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (m *Member) isStoreInUse() bool {
	ctx, cancel := context.WithTimeout(context.Background(), wire.MaxElectionDuration)
	defer cancel()
	members, _ := m.Directory.ListMembers(ctx) // Without etcd, nothing shows that the store is usable.
	return slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Store == m.Self.Store })
}
