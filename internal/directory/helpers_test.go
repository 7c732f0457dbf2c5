package directory

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/polling"
)

const testTimeout = time.Minute

func assertNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func assertEqual[T any](t testing.TB, expected, actual T) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
		t.Fatalf("mismatch (-expected +actual):\n%s", difference)
	}
}

var waitUntil = polling.NewWaiter(testTimeout)

// runInBackground runs task until the returned function is called or the test ends.
func runInBackground(t *testing.T, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return stop
}

func newRecord(uid wire.UID, epoch uint64) wire.Record {
	return wire.Record{UID: uid, Epoch: epoch, Owner: 1, Buddies: []wire.MemberID{2}, Proposer: 1, Attempt: epoch}
}

// testClient is a Client that starts with its first endpoint.
type testClient struct {
	*Client
	t            *testing.T
	registration atomic.Int64
	members      atomic.Pointer[[]*wire.Member]
}

func openClient(t *testing.T, endpoints ...string) *testClient {
	client, err := Open(Config{Endpoints: endpoints})
	assertNoError(t, err)
	client.assigned = client.endpoints[0]
	client.preferred.Store(client.assigned)
	t.Cleanup(client.Close)
	return &testClient{Client: client, t: t}
}

// setFailedRecordTTL applies to the records that fail afterwards.
func (c *testClient) setFailedRecordTTL(ttl time.Duration) {
	c.failureLease.ttl = ttl
	c.failureLease.invalidate()
}

func (c *testClient) getRegistration() wire.Registration {
	return wire.Registration(c.registration.Load())
}

func (c *testClient) storeRegistration(registration wire.Registration, _ time.Time) {
	c.registration.Store(int64(registration))
}

func (c *testClient) registerNode(id wire.MemberID, name string) (deregister func()) {
	c.t.Helper()
	deregister = runInBackground(c.t, func(ctx context.Context) {
		c.Register(ctx, wire.Member{ID: id, Kind: wire.KindNode, Name: name}, c.storeRegistration)
	})
	c.waitForNewRegistration(0)
	return deregister
}

func (c *testClient) waitForNewRegistration(previous wire.Registration) {
	c.t.Helper()
	waitUntil(c.t, "the member has a new registration", func() bool {
		current := c.getRegistration()
		return current != 0 && current != previous
	})
}

func (c *testClient) startWatch() {
	runInBackground(c.t, func(ctx context.Context) {
		c.WatchMembers(ctx, func(members []*wire.Member) { c.members.Store(&members) })
	})
}

func (c *testClient) waitForMembers(expected ...wire.MemberID) {
	c.t.Helper()
	waitUntil(c.t, "the watch reports the expected members", func() bool {
		members := c.members.Load()
		return members != nil && slices.Equal(expected, listIDs(*members))
	})
}

func (c *testClient) listMemberIDs() (ids []wire.MemberID) {
	c.t.Helper()
	waitUntil(c.t, "ListMembers succeeds", func() bool {
		members, err := c.ListMembers(c.t.Context())
		ids = listIDs(members)
		return err == nil
	})
	return ids
}

func listIDs(members []*wire.Member) (ids []wire.MemberID) {
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	return ids
}

// callOnce sends requests concurrently and returns their results in order.
func (c *testClient) callOnce(requests ...wire.DirectoryRequest) []wire.DirectoryResult {
	results := make([]wire.DirectoryResult, len(requests))
	var group sync.WaitGroup
	group.Add(len(requests))
	for index, request := range requests {
		request.ID = uint64(index)
		c.Call(request, func(result wire.DirectoryResult) { results[result.ID] = result; group.Done() })
	}
	group.Wait()
	return results
}

// callUntilSuccess repeats those of requests that fail, as a member does.
func (c *testClient) callUntilSuccess(requests ...wire.DirectoryRequest) []wire.DirectoryResult {
	c.t.Helper()
	results := c.callOnce(requests...)
	for index := range results {
		waitUntil(c.t, "the request succeeds", func() bool {
			if err := results[index].Err; !isRetryable(err) && !errors.Is(err, errResetBeforeAttempt) {
				c.t.Fatal(err)
			} else if err != nil {
				results[index] = c.callOnce(requests[index])[0]
			}
			return results[index].Err == nil
		})
	}
	return results
}

func (c *testClient) newCreate(key string, next wire.Record) wire.DirectoryRequest {
	return wire.DirectoryRequest{Action: wire.DirectoryCreate, Key: key, Next: next, Registration: c.getRegistration()}
}

func (c *testClient) createRecord(key string, next wire.Record) wire.DirectoryResult {
	c.t.Helper()
	return c.callUntilSuccess(c.newCreate(key, next))[0]
}

func (c *testClient) readRecord(key string) wire.DirectoryResult {
	c.t.Helper()
	return c.callUntilSuccess(wire.DirectoryRequest{Action: wire.DirectoryRead, Key: key})[0]
}

func (c *testClient) swapRecord(key, version string, next wire.Record) wire.DirectoryResult {
	c.t.Helper()
	return c.callUntilSuccess(wire.DirectoryRequest{Action: wire.DirectorySwap, Key: key, Version: version, Next: next})[0]
}

// proxy forwards TCP connections. While isFrozen is set it holds their bytes,
// as the kernel does for a paused process.
type proxy struct {
	address  string
	isFrozen atomic.Bool
	// An increase of generation freezes the open connections until the test ends.
	generation atomic.Int64
}

func startProxy(t *testing.T, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assertNoError(t, err)
	p := &proxy{address: listener.Addr().String()}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go p.forwardBytes(t.Context(), client, server)
			go p.forwardBytes(t.Context(), server, client)
		}
	}()
	return p
}

func (p *proxy) forwardBytes(ctx context.Context, destination io.WriteCloser, source io.Reader) {
	defer destination.Close()
	generation := p.generation.Load()
	for buffer := make([]byte, 32<<10); ; {
		byteCount, readErr := source.Read(buffer)
		for (p.isFrozen.Load() || p.generation.Load() != generation) && ctx.Err() == nil {
			time.Sleep(5 * time.Millisecond)
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}
