package directory

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

var (
	errForeignCluster     = errors.New("the endpoint belongs to another etcd cluster than the rest; check the address and its --initial-cluster")
	errUnconfirmedCluster = errors.New("the other endpoints do not answer, and this one is an etcd cluster by itself; check --etcd-endpoints and its --initial-cluster")
)

// skipClusterCheck is the context key of the requests that acceptCluster sends.
type skipClusterCheck struct{}

// rejectForeignCluster is a grpc.UnaryClientInterceptor that applies checkCluster to each response.
func (c *Client) rejectForeignCluster(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if err := invoke(ctx, method, request, response, connection, options...); err != nil || ctx.Value(skipClusterCheck{}) != nil {
		return err
	}
	return c.checkCluster(connection, response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().GetClusterId())
}

// checkCluster takes the cluster ID of a response on connection. A new ID means a restore, which
// ends every session. So it must not come from one misconfigured coordinator or a wrong address.
func (c *Client) checkCluster(connection *grpc.ClientConn, clusterID uint64) error {
	if c.acceptedClusterID.Load() == clusterID {
		return nil
	}
	_, err, _ := c.clusterPolls.Do(strconv.FormatUint(clusterID, 16), func() (any, error) { return nil, c.acceptCluster(connection, clusterID) })
	if err != nil {
		err = fmt.Errorf("%s: %w", strings.TrimPrefix(connection.Target(), "passthrough:///"), err)
		c.refusalLogLimiter.Do(func() { c.logger.Warn("ignoring an etcd endpoint", "error", err) })
	}
	return err
}

// acceptCluster requires a majority of all endpoints to replace a cluster ID. For the first ID,
// a majority of those that answer suffices if checkClusterSize passes, because commands must
// work without a quorum.
func (c *Client) acceptCluster(source *grpc.ClientConn, clusterID uint64) error {
	previous, timeout := c.acceptedClusterID.Load(), requestTimeout
	if previous == 0 {
		timeout = hedgeDelay
	}
	ctx, cancel := context.WithTimeout(context.WithValue(c.lifetime, skipClusterCheck{}, true), timeout)
	defer cancel()
	answers := make(chan uint64, len(c.endpoints))
	for _, target := range c.endpoints {
		if target.connection == source {
			answers <- clusterID
			continue
		}
		go func() {
			version, _ := pingEndpoint(ctx, target) // The cluster ID is 0 after an error.
			answers <- version.clusterID
		}()
	}
	matchCount, voterCount := 0, len(c.endpoints)
	for range c.endpoints {
		if answer := <-answers; answer == clusterID {
			matchCount++
		} else if answer == 0 && previous == 0 {
			voterCount--
		}
		if matchCount > voterCount/2 {
			if matchCount <= len(c.endpoints)/2 {
				if err := c.checkClusterSize(source, clusterID); err != nil {
					return err
				}
			}
			c.acceptedClusterID.CompareAndSwap(previous, clusterID)
			break
		}
	}
	if c.acceptedClusterID.Load() != clusterID {
		return errForeignCluster
	}
	return nil
}

// checkClusterSize returns nil if the cluster clusterID, at source, has several members.
// A coordinator without --initial-cluster is a cluster of one.
func (c *Client) checkClusterSize(source *grpc.ClientConn, clusterID uint64) error {
	ctx, cancel := context.WithTimeout(context.WithValue(c.lifetime, skipClusterCheck{}, true), requestTimeout)
	defer cancel()
	list, err := pb.NewClusterClient(source).MemberList(ctx, &pb.MemberListRequest{})
	if err == nil && (list.Header.GetClusterId() != clusterID || len(list.Members) == 1) {
		return errUnconfirmedCluster
	}
	return err
}

// ListVerifiedEndpoints returns those of Config.Endpoints that answer for the directory's etcd
// cluster, for use by another etcd client. It fails if there is none.
func (c *Client) ListVerifiedEndpoints(ctx context.Context) (endpoints []string, err error) {
	failures := make([]error, len(c.endpoints))
	var pings sync.WaitGroup
	for index, target := range c.endpoints {
		pings.Go(func() { _, failures[index] = pingEndpoint(ctx, target) })
	}
	pings.Wait()
	for index, failure := range failures {
		if failure == nil {
			endpoints = append(endpoints, c.config.Endpoints[index])
		}
	}
	if len(endpoints) == 0 {
		return nil, fmt.Errorf("etcd is unreachable at %s: %w", strings.Join(c.config.Endpoints, ","), errors.Join(failures...))
	}
	return endpoints, nil
}
