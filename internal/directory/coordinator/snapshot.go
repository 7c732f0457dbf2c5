package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/etcdutl/v3/snapshot"

	"github.com/caldera-inference/tandem/internal/member/certs"
)

// SaveSnapshot atomically writes the database of the first of endpoints that is
// part of a quorum to path. identity may be nil.
func SaveSnapshot(ctx context.Context, endpoints []string, identity *certs.Identity, path string) error {
	failures := []error{errors.New("no etcd endpoint provided a snapshot")}
	for _, endpoint := range endpoints {
		if err := certs.CheckEncryption("etcd-endpoints", endpoint, identity); err != nil {
			return err
		}
		err := downloadSnapshot(ctx, newClientConfig(identity, endpoint), path)
		if err == nil {
			return nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", endpoint, err))
	}
	return errors.Join(failures...)
}

func downloadSnapshot(ctx context.Context, config clientv3.Config, path string) error {
	client, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer client.Close()
	probeCtx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if _, err := client.MemberList(probeCtx); err != nil {
		return fmt.Errorf("unreachable or without a quorum: %w", err)
	}
	return runMaintenance(ctx, client, func(ctx context.Context) error {
		_, err := snapshot.NewV3(config.Logger).Save(ctx, config, path)
		return err
	})
}

// RestoreSnapshot creates config.DataDirectory, which must be empty or absent,
// from the snapshot at path. If root calls it, the files get that directory's owner.
//
// The new cluster's ID derives from the snapshot's hash. So members that restore
// the same file agree on it, and it differs from the cluster ID in every record
// of that file, which makes those records read as failed.
func RestoreSnapshot(config Config, path string) error {
	c, err := New(config)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(c.config.DataDirectory); len(entries) > 0 {
		return fmt.Errorf("--data-dir %s is not empty", c.config.DataDirectory)
	}
	owner, err := findOwner(c.config.DataDirectory)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return err
	}
	if err := snapshot.NewV3(c.newEtcdLogger()).Restore(snapshot.RestoreConfig{
		SnapshotPath:        path,
		Name:                c.config.Name,
		OutputDataDir:       c.config.DataDirectory,
		PeerURLs:            []string{c.getPeerURL()},
		InitialCluster:      c.peers.String(),
		InitialClusterToken: fmt.Sprintf("tandem-%x", hash.Sum(nil)),
	}); err != nil {
		return errors.Join(fmt.Errorf("restore %s, which must be a complete file from 'tandem coordinator snapshot': %w", path, err), deleteData(c.config.DataDirectory))
	}
	if err := markRestored(c.config.DataDirectory); err != nil {
		return errors.Join(err, deleteData(c.config.DataDirectory))
	}
	return transferOwnership(c.config.DataDirectory, owner)
}
