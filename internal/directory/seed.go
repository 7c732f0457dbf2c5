package directory

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/caldera-inference/tandem/internal/protocol/cell"
)

// errUnverifiedSeed reports a seed whose table may be that of another cluster, or of this one.
var errUnverifiedSeed = errors.New("a seed cannot be verified")

// verifySeedTable fails unless table, which is that of seed, lists a configured endpoint for the
// configured cell. It leaves a table with another cluster's name to AdoptTable.
func (s *CellSet) verifySeedTable(ctx context.Context, seed *Client, table *cell.Table) error {
	s.mutex.Lock()
	entry, exists := table.FindEntry(s.firstCell)
	hasOtherName := s.table.ClusterName != "" && s.table.ClusterName != table.ClusterName
	s.mutex.Unlock()
	configured := s.first.config.Endpoints
	if !exists || hasOtherName || hasCommonElement(entry.Endpoints, configured) ||
		hasCommonElement(resolveEndpoints(ctx, entry.Endpoints), resolveEndpoints(ctx, configured)) {
		return nil
	}
	return fmt.Errorf("%w: %s lists %s at %v, but --etcd-endpoints is %v", errUnverifiedSeed, seed.config.Endpoints[0], entry.ID, entry.Endpoints, configured)
}

func hasCommonElement(first, second []string) bool {
	return slices.ContainsFunc(first, func(element string) bool { return slices.Contains(second, element) })
}

// resolveEndpoints returns each IP:PORT of endpoints, and omits those that it cannot resolve.
func resolveEndpoints(ctx context.Context, endpoints []string) (resolved []string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for _, endpoint := range endpoints {
		host, port, _ := net.SplitHostPort(endpoint)
		addresses, _ := net.DefaultResolver.LookupHost(ctx, host)
		for _, address := range addresses {
			resolved = append(resolved, net.JoinHostPort(address, port))
		}
	}
	return resolved
}
