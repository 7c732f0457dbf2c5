package cluster

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
)

// ManifestFile is the name of the manifest in a cluster's directory. It exists
// from the moment that the cluster can serve until it is stopped.
const ManifestFile = "cluster.json"

// Manifest is the content of ManifestFile.
type Manifest struct {
	Gateways     []*Member `json:"gateways"`
	Nodes        []*Member `json:"nodes"`
	Coordinators []*Member `json:"coordinators"`
	// EtcdEndpoints has the coordinators of cell 0, and SeedEndpoints those of the other cells.
	EtcdEndpoints []string `json:"etcd_endpoints"`
	SeedEndpoints []string `json:"seed_endpoints,omitempty"`
	TLSDirectory  string   `json:"tls_dir,omitempty"`
}

// Member describes one process. Only its process IDs change after the cluster has started.
type Member struct {
	Name string `json:"name"`
	// PID is written by Cluster.Restart, so it must not be read during that call.
	PID  int    `json:"pid"`
	Rack string `json:"rack,omitempty"`
	// Cell is the name of a node's or coordinator's cell.
	Cell string `json:"cell,omitempty"`
	// EnginePID is a node's latest engine process. A started Cluster updates it at any
	// time, so the users of that Cluster call FetchEngineStatus instead.
	EnginePID int `json:"engine_pid,omitempty"`
	// URL is a gateway's base URL for clients.
	URL      string `json:"url,omitempty"`
	AdminURL string `json:"admin_url,omitempty"`
	// Address is the value of --listen: the member-to-member address of a node or
	// gateway, or the client address of a coordinator.
	Address string `json:"address"`
	// PeerAddress is a coordinator's --peer-listen.
	PeerAddress string `json:"peer_address,omitempty"`
	LogPath     string `json:"log"`
	// Command is the argument vector that starts the member again, from any
	// working directory. Flags have the form --name=value.
	Command []string `json:"command"`
}

// SetFlag sets the flag name, given without dashes, in m.Command.
func (m *Member) SetFlag(name, value string) {
	prefix := "--" + name + "="
	m.Command = slices.DeleteFunc(m.Command, func(argument string) bool { return strings.HasPrefix(argument, prefix) })
	m.Command = append(m.Command, prefix+value)
}

// ListMembers returns the gateways, the nodes and the coordinators.
func (m *Manifest) ListMembers() []*Member {
	return slices.Concat(m.Gateways, m.Nodes, m.Coordinators)
}

// FindMember returns the member called name.
func (m *Manifest) FindMember(name string) (*Member, error) {
	for _, member := range m.ListMembers() {
		if member.Name == name {
			return member, nil
		}
	}
	return nil, fmt.Errorf("%s has no member named %q", ManifestFile, name)
}

func (c *Cluster) getManifestPath() string { return filepath.Join(c.Directory, ManifestFile) }

func (c *Cluster) writeManifest() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopped {
		return errStopped
	}
	content, err := json.MarshalIndent(&c.Manifest, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(c.getManifestPath(), append(content, '\n'), 0o644)
}
