package cli

import (
	"cmp"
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
	tlsDirectory     string
}

func (o *targetOptions) addFlags(set *pflag.FlagSet) {
	set.StringVar(&o.clusterDirectory, "dir", "", "`directory` of a local cluster (default: "+cluster.DefaultDirectory+", unless --etcd-endpoints is set)")
	flags.AddEndpoints(set, &o.endpoints)
	flags.AddTLSDirectory(set, &o.tlsDirectory)
}

// openClients returns clients of the cluster's directory, which the caller must
// close, and of its members' admin endpoints.
func (o *targetOptions) openClients() (*directory.Client, *admin.Client, error) {
	if len(o.endpoints) == 0 {
		local, err := cluster.Load(cmp.Or(o.clusterDirectory, cluster.DefaultDirectory))
		if err != nil {
			return nil, nil, fmt.Errorf("%w; select a cluster with --dir or --etcd-endpoints", err)
		}
		o.endpoints, o.tlsDirectory = local.EtcdEndpoints, local.TLSDirectory
	} else if o.clusterDirectory != "" {
		return nil, nil, errors.New("--dir and --etcd-endpoints select different clusters; set only one")
	}
	identity, err := certs.LoadIdentity(o.tlsDirectory, slog.Default())
	if err != nil {
		return nil, nil, err
	}
	directoryClient, err := daemon.OpenDirectory(identity, directory.Config{Endpoints: o.endpoints})
	return directoryClient, admin.NewClient(identity), err
}
