package directory

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	listTimeout = 10 * time.Second
	// progressInterval is how often a watch requests a progress notification,
	// and watchTimeout how long it may then be silent before its endpoint is probed.
	progressInterval = time.Second
	watchTimeout     = 1500 * time.Millisecond
	// Notifications are notifyDelayPerKey apart for each key, because the cost
	// of handling one grows with the key count.
	notifyDelayPerKey = time.Millisecond
	maxNotifyDelay    = 500 * time.Millisecond
	// etcd sends each change to each open watch as a message of its own, but the
	// backlog of a resumed watch as one. So a watch that exceeds maxMessageRate
	// messages a second, after maxMessageBurst, closes until the next notification.
	maxMessageRate  = 2
	maxMessageBurst = 20
)

var (
	errHistoryLost = errors.New("the watch revision is compacted, ahead of the endpoint or from another cluster")
	errMessageRate = errors.New("the watch exceeded its message rate")
)

// mirror is a local copy of the decoded values under one prefix. It keeps its
// contents while etcd is unreachable.
type mirror[Value any] struct {
	client *Client
	prefix string
	decode func([]byte) (Value, error)

	// The copy is complete up to revision of the cluster clusterID, after resetCount resets.
	resetCount     int
	clusterID      uint64
	revision       int64
	messageLimiter *rate.Limiter

	changed chan struct{}
	mutex   sync.Mutex
	values  map[string]Value // by key without the prefix
}

func newMirror[Value any](client *Client, prefix string, decode func([]byte) (Value, error)) *mirror[Value] {
	return &mirror[Value]{
		client: client, prefix: prefix, decode: decode,
		messageLimiter: rate.NewLimiter(maxMessageRate, maxMessageBurst), changed: make(chan struct{}, 1),
	}
}

// runMirror keeps m current until ctx ends. After the first list and after
// changes it calls onChange(snapshot(values)) on the calling goroutine.
// snapshot must not retain its argument.
func runMirror[Value, Snapshot any](ctx context.Context, m *mirror[Value], snapshot func(map[string]Value) Snapshot, onChange func(Snapshot)) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { m.followChanges(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.changed:
		}
		m.mutex.Lock()
		current := snapshot(m.values)
		m.mutex.Unlock()
		onChange(current)
		sleepFor(ctx, m.getNotifyDelay())
	}
}

func (m *mirror[Value]) getNotifyDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return min(time.Duration(len(m.values))*notifyDelayPerKey, maxNotifyDelay)
}

// followChanges resumes a broken watch on the next endpoint. It lists again
// only if no endpoint can resume, because a list from every client of a dead
// etcd member would compete with the swaps of the same rack's failover.
func (m *mirror[Value]) followChanges(ctx context.Context) {
	endpoints := m.client.endpoints
	var endpointIndex, remainingAttempts int
	for delay := time.Duration(0); sleepFor(ctx, delay); delay = rand.N(hedgeDelay) {
		if remainingAttempts == 0 {
			if err := m.loadValues(ctx); err != nil {
				m.client.logger.Debug("directory list failed", "error", err)
				continue
			}
			endpointIndex, remainingAttempts = slices.Index(endpoints, m.client.preferred.Load()), len(endpoints)
		}
		wasCreated, err := m.followEndpoint(ctx, endpoints[endpointIndex])
		m.client.logger.Debug("directory watch ended", "prefix", m.prefix, "error", err)
		endpointIndex = (endpointIndex + 1) % len(endpoints)
		if status.Code(err) == codes.Canceled { // after seconds of silence or lag
			m.skipUnrelatedChanges(ctx)
		}
		switch {
		case errors.Is(err, errHistoryLost), m.resetCount != m.client.resets.getState().resetCount:
			remainingAttempts = 0
		case wasCreated:
			remainingAttempts = len(endpoints) - 1
		default:
			remainingAttempts--
		}
	}
}

// followEndpoint watches target until the stream fails or target lags.
func (m *mirror[Value]) followEndpoint(ctx context.Context, target *endpoint) (wasCreated bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resetCount := m.resetCount
	go func() {
		defer cancel()
		m.client.waitForLag(ctx, target, resetCount)
	}()
	wasCreated, err = m.watchEndpoint(ctx, target)
	for errors.Is(err, errMessageRate) && sleepFor(ctx, m.getNotifyDelay()) {
		_, err = m.watchEndpoint(ctx, target)
	}
	return wasCreated, err
}

// loadValues replaces the copy with a linearizable list. A list is too large to
// hedge, so a probe selects a responsive endpoint first.
func (m *mirror[Value]) loadValues(ctx context.Context) error {
	if err := m.client.probeEndpoints(ctx, hedgeDelay); err != nil {
		return fmt.Errorf("list %s: %w", m.prefix, err)
	}
	resetCount := m.client.resets.getState().resetCount
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	response, err := m.client.preferred.Load().Range(ctx,
		&pb.RangeRequest{Key: []byte(m.prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(m.prefix))})
	if err != nil {
		return fmt.Errorf("list %s: %w", m.prefix, err)
	}
	if m.client.resets.getState().resetCount != resetCount {
		return fmt.Errorf("list %s: %w", m.prefix, errOutdatedResponse)
	}
	m.clusterID, m.revision = response.Header.GetClusterId(), response.Header.GetRevision()
	m.updateValues(func() {
		m.resetCount = resetCount
		m.values = make(map[string]Value, len(response.Kvs))
		for _, pair := range response.Kvs {
			m.applyEvent(mvccpb.PUT, pair)
		}
	})
	return nil
}

// skipUnrelatedChanges advances m.revision if no key under the prefix has changed, so that
// etcd has little to replay for the next watch; see waitForFailedProbe.
func (m *mirror[Value]) skipUnrelatedChanges(ctx context.Context) {
	request := &pb.RangeRequest{
		Key: []byte(m.prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(m.prefix)), MinModRevision: m.revision + 1, KeysOnly: true,
	}
	response, err := sendHedged(ctx, m.client, slowHedgeDelay, listTimeout, func(ctx context.Context, target *endpoint) (*pb.RangeResponse, error) {
		return target.Range(ctx, request)
	})
	// Count ignores MinModRevision, and so reveals deletions.
	if err == nil && response.Header.GetClusterId() == m.clusterID && len(response.Kvs) == 0 && response.Count == int64(len(m.values)) {
		m.revision = response.Header.GetRevision()
	}
}

// watchEndpoint applies the events from target until the stream fails.
func (m *mirror[Value]) watchEndpoint(ctx context.Context, target *endpoint) (wasCreated bool, err error) {
	// WithRequireLeader makes a partitioned etcd member end the stream.
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	silence := time.NewTicker(watchTimeout)
	defer silence.Stop()
	go func() {
		defer cancel()
		waitForFailedProbe(ctx, target, silence.C)
	}()
	stream, err := target.Watch(ctx)
	if err != nil {
		return false, err
	}
	// The watch repeats the last applied revision, which is harmless: etcd
	// ignores progress requests while the start revision is in the future.
	go sendWatchRequests(ctx, stream, &pb.WatchCreateRequest{
		Key: []byte(m.prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(m.prefix)), StartRevision: m.revision,
	})
	for {
		response, err := stream.Recv()
		if err != nil {
			return wasCreated, err
		}
		silence.Reset(watchTimeout)
		revision := response.Header.GetRevision()
		switch {
		case response.Canceled, response.Header.GetClusterId() != m.clusterID, response.Created && revision < m.revision:
			return wasCreated, errHistoryLost
		case response.Created:
			wasCreated = true
		case len(response.Events) == 0:
			m.revision = revision
		default:
			m.updateValues(func() {
				for _, event := range response.Events {
					m.applyEvent(event.Type, event.Kv)
					m.revision = event.Kv.GetModRevision()
				}
			})
			if !m.messageLimiter.Allow() {
				return wasCreated, errMessageRate
			}
		}
	}
}

// waitForFailedProbe probes target at each tick, until that fails or ctx ends.
//
// Silence alone must not end a watch. To resume one, etcd decodes every change of any key
// since its revision while it blocks all writes and watches, which silences the others.
func waitForFailedProbe(ctx context.Context, target *endpoint, ticks <-chan time.Time) {
	for err := error(nil); err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			_, err = pingEndpoint(ctx, target)
		}
	}
}

// sendWatchRequests sends create, then periodic progress requests. The receiver
// of stream observes any error.
func sendWatchRequests(ctx context.Context, stream pb.Watch_WatchClient, create *pb.WatchCreateRequest) {
	request := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
	for stream.Send(request) == nil && sleepFor(ctx, progressInterval) {
		request = &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	}
}

// updateValues runs update with the mutex held and schedules a notification.
func (m *mirror[Value]) updateValues(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

func (m *mirror[Value]) applyEvent(eventType mvccpb.Event_EventType, pair *mvccpb.KeyValue) {
	key := strings.TrimPrefix(string(pair.GetKey()), m.prefix)
	delete(m.values, key)
	if eventType == mvccpb.DELETE {
		return
	}
	value, err := m.decode(pair.GetValue())
	if err != nil {
		m.client.logger.Error("ignoring a directory value", "key", m.prefix+key, "error", err)
		return
	}
	m.values[key] = value
}
