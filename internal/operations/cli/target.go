package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/member/certs"
	"github.com/caldera-inference/tandem/internal/operations/admin"
	"github.com/caldera-inference/tandem/internal/operations/cli/daemon"
	"github.com/caldera-inference/tandem/internal/operations/cli/flags"
	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// targetOptions holds the flags with which an operator command finds its cluster.
type targetOptions struct {
	clusterDirectory string
	endpoints        flags.Endpoints
	seedEndpoints    flags.Endpoints
	tlsDirectory     string
}

func (o *targetOptions) addFlags(set *pflag.FlagSet) {
	set.StringVar(&o.clusterDirectory, "dir", "", "`directory` of a local cluster (default: "+cluster.DefaultDirectory+", unless --etcd-endpoints is set)")
	flags.AddEndpoints(set, &o.endpoints)
	flags.AddSeedEndpoints(set, &o.seedEndpoints)
	flags.AddTLSDirectory(set, &o.tlsDirectory)
}

// openCells returns clients of the cluster's directories, which the caller must
// close, and of its members' admin endpoints.
func (o *targetOptions) openCells(ctx context.Context) (*directory.CellSet, *admin.Client, error) {
	if len(o.endpoints) == 0 {
		local, err := cluster.Load(cmp.Or(o.clusterDirectory, cluster.DefaultDirectory))
		if err != nil {
			return nil, nil, fmt.Errorf("%w; select a cluster with --dir or --etcd-endpoints", err)
		}
		o.endpoints, o.seedEndpoints, o.tlsDirectory = local.EtcdEndpoints, local.SeedEndpoints, local.TLSDirectory
	} else if o.clusterDirectory != "" {
		return nil, nil, errors.New("--dir and --etcd-endpoints select different clusters; set only one")
	}
	identity, err := certs.LoadIdentity(o.tlsDirectory, slog.Default())
	if err != nil {
		return nil, nil, err
	}
	set, err := daemon.OpenCells(identity, directory.Config{Endpoints: o.endpoints}, o.seedEndpoints)
	if err != nil {
		return nil, nil, err
	}
	_ = set.Load(ctx) // If nothing answers, the set keeps the given cell, whose first use fails.
	return set, admin.NewClient(identity), nil
}
