package cluster

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// ListEndpoints returns the client addresses of the coordinators whose Cell is cellName.
func (m *Manifest) ListEndpoints(cellName string) (endpoints []string) {
	for _, member := range m.Coordinators {
		if member.Cell == cellName {
			endpoints = append(endpoints, member.Address)
		}
	}
	return endpoints
}

func (c *Cluster) assignCell(member *Member, id wire.CellID) {
	member.Cell = id.String()
	if c.options.CellCount > 1 {
		member.SetFlag("cell", member.Cell)
	}
}

// addCells adds the other cells to cell 0.
func (c *Cluster) addCells(ctx context.Context) error {
	if c.options.CellCount == 1 {
		return nil
	}
	command := []string{c.options.Executable, "cell", "add", "--etcd-endpoints=" + strings.Join(c.EtcdEndpoints, ","), "--tls-dir=" + c.TLSDirectory}
	for id := wire.CellID(1); int(id) < c.options.CellCount; id++ {
		command = append(command, id.String()+"="+strings.Join(c.ListEndpoints(id.String()), ","))
	}
	logPath := filepath.Join(c.Directory, "cell-add.log")
	process, err := StartProcess(command, logPath)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, process.Kill)()
	<-process.Exited()
	if state := process.GetExitState(); !state.Success() {
		return fmt.Errorf("tandem cell add failed (%s): %s", state, ReadLogTail(logPath))
	}
	return nil
}
