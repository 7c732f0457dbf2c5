package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// CoordinatorStatus is the condition of one etcd member.
type CoordinatorStatus struct {
	// Name is the address if no etcd member has answered.
	Name, Address string
	// Err reports that the member did not answer.
	Err error
	// Alarms holds the errors that the member reports, such as a missing leader.
	Alarms []string
	// VersionError reports that the member's etcd is older than Tandem supports.
	VersionError error
	// IsLagging reports that the member answered, but could not serve a linearizable read, which another did.
	IsLagging bool

	id        uint64
	members   []*pb.Member
	isCurrent bool
}

// CheckQuorum returns nil if etcd serves a linearizable read.
func (c *Client) CheckQuorum(ctx context.Context) error { return c.probeEndpoints(ctx, hedgeDelay) }

// ProbeCoordinators queries every etcd member, including those that are missing from
// Config.Endpoints. It needs no quorum.
func (c *Client) ProbeCoordinators(ctx context.Context) []CoordinatorStatus {
	return c.probeRemainingCoordinators(ctx, c.probeConfiguredCoordinators(ctx))
}

// probeConfiguredCoordinators returns a status for each of Config.Endpoints.
func (c *Client) probeConfiguredCoordinators(ctx context.Context) []CoordinatorStatus {
	var group sync.WaitGroup
	configured := make([]CoordinatorStatus, len(c.endpoints))
	for index, target := range c.endpoints {
		group.Go(func() { configured[index] = probeCoordinator(ctx, target) })
	}
	group.Wait()
	return configured
}

// checkSameCluster ignores the statuses of members that did not answer.
func checkSameCluster(statuses []CoordinatorStatus) error {
	for _, status := range statuses {
		if errors.Is(status.Err, errForeignCluster) {
			return fmt.Errorf("%w: %s and the other endpoints belong to different etcd clusters; check the endpoints", ErrWrongDirectory, status.Address)
		}
	}
	return nil
}

// probeRemainingCoordinators returns a status for each member of the etcd that configured describes.
func (c *Client) probeRemainingCoordinators(ctx context.Context, configured []CoordinatorStatus) []CoordinatorStatus {
	var group sync.WaitGroup
	sourceIndex := slices.IndexFunc(configured, func(status CoordinatorStatus) bool { return len(status.members) > 0 })
	if sourceIndex < 0 {
		return configured
	}
	members := configured[sourceIndex].members
	statuses := make([]CoordinatorStatus, len(members))
	for index, member := range members {
		group.Go(func() {
			statuses[index] = c.resolveCoordinator(ctx, member, configured)
			statuses[index].Name = cmp.Or(member.Name, statuses[index].Name)
		})
	}
	group.Wait()
	if slices.ContainsFunc(statuses, func(status CoordinatorStatus) bool { return status.isCurrent }) {
		for index, status := range statuses {
			statuses[index].IsLagging = status.id != 0 && !status.isCurrent
		}
	}
	return statuses
}

// resolveCoordinator returns the status of member from configured, or else probes it.
func (c *Client) resolveCoordinator(ctx context.Context, member *pb.Member, configured []CoordinatorStatus) CoordinatorStatus {
	if index := slices.IndexFunc(configured, func(status CoordinatorStatus) bool { return status.id == member.ID }); index >= 0 {
		return configured[index]
	}
	if len(member.ClientURLs) == 0 {
		return CoordinatorStatus{Name: cmp.Or(member.PeerURLs...), Alarms: []string{"the member has not started"}}
	}
	target, err := openEndpoint(member.ClientURLs[0], c.config.TLS)
	if err != nil {
		return CoordinatorStatus{Err: err}
	}
	defer target.connection.Close()
	if index := slices.IndexFunc(configured, func(status CoordinatorStatus) bool { return status.Address == target.address && status.Err != nil }); index >= 0 {
		return configured[index]
	}
	return probeCoordinator(ctx, target)
}

func probeCoordinator(ctx context.Context, target *endpoint) CoordinatorStatus {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := pb.NewMaintenanceClient(target.connection).Status(ctx, &pb.StatusRequest{})
	status := CoordinatorStatus{Name: target.address, Address: target.address, Err: err, Alarms: response.GetErrors(), id: response.GetHeader().GetMemberId()}
	if err == nil {
		list, _ := pb.NewClusterClient(target.connection).MemberList(ctx, &pb.MemberListRequest{}) // Another endpoint may supply it.
		status.members = list.GetMembers()
		status.VersionError = checkVersion(response.Version)
		status.isCurrent = waitUntilCurrent(ctx, target)
	}
	return status
}

// waitUntilCurrent reports whether target serves a linearizable read before ctx ends.
func waitUntilCurrent(ctx context.Context, target *endpoint) bool {
	for delay := time.Duration(0); sleepFor(ctx, delay); delay = retryDelay {
		if _, err := target.Range(ctx, &pb.RangeRequest{Key: []byte(unusedKey)}); err == nil {
			return true
		}
	}
	return false
}
