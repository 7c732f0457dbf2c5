package coordinator

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// etcd derives the IDs of a new cluster from its addresses and its bootstrap token. The
// token is random, so that clients can tell a cluster that started from empty disks
// from its predecessor. A coordinator that waits to start sends one in tokenHeader.
const tokenHeader = "Tandem-Bootstrap-Token"

// getTokenSource names the coordinator whose token all use. It starts last, so it is
// still waiting when each of the others starts.
func (c *Coordinator) getTokenSource() string { return slices.Max(slices.Collect(maps.Keys(c.peers))) }

func getTokenPath(dataDirectory string) string { return filepath.Join(dataDirectory, "token") }

// loadOrCreateToken returns a token that is the same until etcd has started, because other
// coordinators may start with it before and after a restart of this one.
func loadOrCreateToken(dataDirectory string) (string, error) {
	stored, err := os.ReadFile(getTokenPath(dataDirectory))
	if !errors.Is(err, fs.ErrNotExist) {
		return string(stored), err
	}
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return "", err
	}
	token := rand.Text()
	return token, renameio.WriteFile(getTokenPath(dataDirectory), []byte(token), 0o600)
}

// matchesToken reports whether the coordinators that have started, and list known, used token.
func (c *Coordinator) matchesToken(known []membership.Member, token string) bool {
	self := membership.NewMember(c.config.Name, c.peers[c.config.Name], token, nil)
	return len(known) == 0 || slices.ContainsFunc(known, func(other membership.Member) bool { return other.ID == self.ID })
}
