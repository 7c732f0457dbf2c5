package coordinator

import (
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/caldera-inference/tandem/internal/member/certs"
)

// DefragmentCluster discards the history of the cluster at endpoints, shrinks the database
// of one member at a time, and clears the NOSPACE alarms. It calls onMemberDone with
// each member's new size. identity may be nil.
func DefragmentCluster(ctx context.Context, endpoints []string, identity *certs.Identity, onMemberDone func(name string, sizeBytes int64)) error {
	for _, endpoint := range endpoints {
		if err := certs.CheckEncryption("etcd-endpoints", endpoint, identity); err != nil {
			return err
		}
	}
	client, err := clientv3.New(newClientConfig(identity, endpoints...))
	if err != nil {
		return err
	}
	defer client.Close()
	members, revision, err := listRunningMembers(ctx, client)
	if err != nil {
		return err
	}
	for _, member := range members {
		sizeBytes, err := defragmentMember(ctx, newClientConfig(identity, member.ClientURLs...), revision)
		if err != nil {
			return fmt.Errorf("defragment %s: %w", member.Name, err)
		}
		onMemberDone(member.Name, sizeBytes)
	}
	return clearSpaceAlarms(ctx, client)
}

// listRunningMembers fails unless all members run, because each serves no request while
// it is defragmented. It also returns the latest revision.
func listRunningMembers(ctx context.Context, client *clientv3.Client) (members []*pb.Member, revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	list, err := client.MemberList(ctx)
	if err != nil {
		return nil, 0, fmt.Errorf("etcd is unreachable or has no quorum: %w", err)
	}
	for _, member := range list.Members {
		if len(member.ClientURLs) == 0 {
			return nil, 0, fmt.Errorf("all coordinators must run, but the one at %v has not started", member.PeerURLs)
		}
		status, err := client.Status(ctx, member.ClientURLs[0])
		if err != nil {
			return nil, 0, fmt.Errorf("all coordinators must run, but %s does not respond: %w", member.Name, err)
		}
		revision = max(revision, status.Header.Revision)
	}
	return list.Members, revision, nil
}

func defragmentMember(ctx context.Context, config clientv3.Config, revision int64) (sizeBytes int64, err error) {
	client, err := clientv3.New(config)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	err = runMaintenance(ctx, client, func(ctx context.Context) error {
		// A repeated compaction fails, but only once this member has finished the first.
		if _, err := client.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		if _, err := client.Defragment(ctx, config.Endpoints[0]); err != nil {
			return err
		}
		status, err := client.Status(ctx, config.Endpoints[0])
		if err == nil {
			sizeBytes = status.DbSize
		}
		return err
	})
	return sizeBytes, err
}

func clearSpaceAlarms(ctx context.Context, client *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	list, err := client.AlarmList(ctx)
	if err != nil {
		return fmt.Errorf("list alarms: %w", err)
	}
	for _, alarm := range list.Alarms {
		if alarm.Alarm != pb.AlarmType_NOSPACE {
			continue
		}
		if _, err := client.AlarmDisarm(ctx, (*clientv3.AlarmMember)(alarm)); err != nil {
			return fmt.Errorf("clear the NOSPACE alarm: %w", err)
		}
	}
	return nil
}
