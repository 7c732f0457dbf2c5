package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	pollInterval      = 10 * time.Millisecond
	membersPerGateway = 10
	joinConcurrency   = 32
	// createRecords keeps fillConcurrency creates pending, fillChunkSize a member.
	fillConcurrency = 2000
	fillChunkSize   = 125
)

// fleet is a set of members, each with its own directory client and connections.
type fleet struct {
	lifetime context.Context
	fail     context.CancelCauseFunc
	workers  sync.WaitGroup

	members []*member
	// Sessions with an index below recordCount are idle and never end.
	recordCount     int
	records         []wire.Record
	isFailureSilent bool
	// prepareTime bounds the random time after which a failover may swap.
	prepareTime time.Duration

	startCount, errorCount, expiryCount atomic.Int64
	mutex                               sync.Mutex
	startLatency                        *hdrhistogram.Histogram // in microseconds
}

type member struct {
	client       *directory.Client
	registration atomic.Int64
	visibleCount atomic.Int64 // size of the latest membership
}

func newFleet(ctx context.Context) *fleet {
	f := &fleet{startLatency: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
	f.lifetime, f.fail = context.WithCancelCause(ctx)
	return f
}

func (f *fleet) stop() {
	f.fail(nil)
	for _, m := range f.members {
		m.client.Close()
	}
	f.workers.Wait()
}

// measurePhase runs phase and prints its duration, the latency of the concurrent
// session starts, and the failures since the previous phase.
func (f *fleet) measurePhase(label string, phase func() error) error {
	f.mutex.Lock()
	f.startLatency.Reset()
	f.mutex.Unlock()
	start := time.Now()
	if err := cmp.Or(phase(), context.Cause(f.lifetime)); err != nil {
		return fmt.Errorf("%s: %w", label, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	getMilliseconds := func(percentile float64) float64 { return float64(f.startLatency.ValueAtPercentile(percentile)) / 1e3 }
	fmt.Printf("%-50s %7d ms | session start p50 %6.1f p99 %6.1f max %6.1f ms | %d failed requests, %d expired registrations\n",
		label, time.Since(start).Milliseconds(), getMilliseconds(50), getMilliseconds(99), getMilliseconds(100),
		f.errorCount.Swap(0), f.expiryCount.Swap(0))
	return nil
}

func (f *fleet) startMembers(config directory.Config, memberCount, rackNodeCount int) error {
	for index := range memberCount {
		client, err := directory.Open(config)
		if err != nil {
			return err
		}
		m := &member{client: client}
		f.members = append(f.members, m)
		host := fmt.Sprintf("node-%d.example", index)
		self := wire.Member{
			ID: newMemberID(), Kind: wire.KindNode, Name: host, Rack: fmt.Sprintf("rack-%d", index/rackNodeCount),
			Address: host + ":7000", AdminURL: "https://" + host + ":7001", Fingerprint: "fake/65536", Models: []string{"fake", "fake-random"},
		}
		f.workers.Go(func() {
			client.Register(f.lifetime, self, func(registration wire.Registration, _ time.Time) {
				if m.registration.Store(int64(registration)); registration == 0 {
					f.expiryCount.Add(1)
				}
			})
		})
		// Thousands of simultaneous TLS handshakes would exceed the timeouts on few cores.
		if err := f.waitUntil(func() bool { return f.members[max(index-joinConcurrency, 0)].registration.Load() != 0 }); err != nil {
			return err
		}
	}
	for index, m := range f.members {
		f.workers.Go(func() {
			m.client.WatchMembers(f.lifetime, func(members []*wire.Member) { m.visibleCount.Store(int64(len(members))) })
		})
		if err := f.waitUntil(func() bool { return f.members[max(index-joinConcurrency, 0)].visibleCount.Load() != 0 }); err != nil {
			return err
		}
	}
	return f.waitUntil(func() bool {
		return !slices.ContainsFunc(f.members, func(m *member) bool { return m.visibleCount.Load() < int64(memberCount) })
	})
}

func (f *fleet) waitUntil(condition func() bool) error {
	for !condition() {
		if err := sleepFor(f.lifetime, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) createRecords(recordCount int) error {
	f.recordCount = recordCount
	f.records = make([]wire.Record, recordCount)
	var group errgroup.Group
	group.SetLimit(fillConcurrency)
	for index := 0; index < recordCount && f.lifetime.Err() == nil; index++ {
		group.Go(func() error {
			created, err := f.createSession(f.members[index/fillChunkSize%len(f.members)], formatKey(index))
			f.records[index] = created.Record
			return err
		})
	}
	return group.Wait()
}

// startAndEndSessions creates and deletes records at startRate, whatever their
// latency, until the fleet stops.
func (f *fleet) startAndEndSessions(startRate int) {
	limiter := rate.NewLimiter(rate.Limit(startRate), 1+startRate/10)
	for limiter.Wait(f.lifetime) == nil {
		f.workers.Go(func() {
			if err := f.runSession(); err != nil {
				f.fail(err)
			}
		})
	}
}

// runSession makes the requests of a session that a client creates and deletes.
func (f *fleet) runSession() error {
	gateway := f.members[rand.N(1+len(f.members)/membersPerGateway)]
	owner := f.members[rand.N(len(f.members))]
	read := wire.DirectoryRequest{Action: wire.DirectoryRead, Key: f.allocateKey()}
	start := time.Now()
	created, err := f.createSession(owner, read.Key)
	f.mutex.Lock()
	err = cmp.Or(err, f.startLatency.RecordValue(time.Since(start).Microseconds()))
	f.mutex.Unlock()
	if err != nil {
		return err
	}
	if _, err := f.callUntilSuccess(gateway, read); err != nil {
		return err
	}
	return f.swapRecord(owner, wire.DirectoryRequest{Key: read.Key, Base: created.Record})
}

func (f *fleet) allocateKey() string { return formatKey(f.recordCount + int(f.startCount.Add(1))) }

func (f *fleet) createSession(m *member, key string) (wire.DirectoryResult, error) {
	request := wire.DirectoryRequest{Action: wire.DirectoryCreate, Key: key, Next: newRecord(wire.UID(rand.Uint64()), 1)}
	for {
		request.Registration = wire.Registration(m.registration.Load())
		switch result, err := f.callUntilSuccess(m, request); {
		case err != nil || result.Record.UID == request.Next.UID:
			return result, err
		case !result.RegistrationEnded:
			return result, fmt.Errorf("create of %s returned %+v, expected %+v", key, result.Record, request.Next)
		}
	}
}

func (f *fleet) swapRecord(m *member, request wire.DirectoryRequest) error {
	request.Action = wire.DirectorySwap
	result, err := f.callUntilSuccess(m, request)
	if err == nil && (result.Record.Epoch != request.Next.Epoch || result.Record.Owner != request.Next.Owner) {
		return fmt.Errorf("swap of %s returned %+v, expected %+v", request.Key, result.Record, request.Next)
	}
	return err
}

func (f *fleet) callUntilSuccess(m *member, request wire.DirectoryRequest) (wire.DirectoryResult, error) {
	results := make(chan wire.DirectoryResult, 1)
	for {
		m.client.Call(request, func(result wire.DirectoryResult) { results <- result })
		if result := <-results; result.Err == nil {
			return result, nil
		}
		f.errorCount.Add(1)
		if err := sleepFor(f.lifetime, pollInterval); err != nil {
			return wire.DirectoryResult{}, err
		}
	}
}

// formatKey scatters session indexes over the key space, as random IDs do.
func formatKey(sessionIndex int) string {
	hash := sha256.Sum256(binary.AppendUvarint(nil, uint64(sessionIndex)))
	return fmt.Sprintf("default/%x", hash[:16])
}

func newMemberID() wire.MemberID { return wire.MemberID(rand.Uint64() | 1) }

func newRecord(uid wire.UID, epoch uint64) wire.Record {
	owner := newMemberID()
	return wire.Record{UID: uid, Epoch: epoch, Owner: owner, Buddies: []wire.MemberID{newMemberID()}, Proposer: owner, Attempt: epoch}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return context.Cause(ctx)
}
