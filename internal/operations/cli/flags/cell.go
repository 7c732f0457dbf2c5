package flags

import (
	"fmt"

	"github.com/spf13/pflag"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// Cell is a flag value: a wire.CellID.
type Cell wire.CellID

// Set implements pflag.Value.
func (c *Cell) Set(text string) error {
	id, err := wire.ParseCellID(text)
	*c = Cell(id)
	return err
}

func (c *Cell) String() string { return fmt.Sprint(uint16(*c)) }

// Type implements pflag.Value.
func (*Cell) Type() string { return "number" }

// AddIdentity adds --cell and --cluster-name.
func AddIdentity(set *pflag.FlagSet, id *wire.CellID, clusterName *string) {
	set.Var((*Cell)(id), "cell", "number of the cell; another cell's etcd is refused (default 0)")
	set.StringVar(clusterName, "cluster-name", "", "`name` of the cluster; another cluster's etcd is refused (default: any)")
}

// AddSeedEndpoints adds --seed-endpoints.
func AddSeedEndpoints(set *pflag.FlagSet, endpoints *Endpoints) {
	set.Var(endpoints, "seed-endpoints", "coordinators of other cells, which supply the list of cells if --etcd-endpoints do not answer or have lost it")
}
