package witness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	// A search or a failed write is repeated after a delay that doubles from minRetryDelay.
	minRetryDelay, maxRetryDelay = 10 * time.Millisecond, time.Second
	requestTimeout               = 2 * time.Second
	// renewalInterval keeps a witness from the sweep of old probes, and replaces one from a backup.
	renewalInterval = time.Minute
	// problemDelay lets the registration of a gateway end that has crashed before it could see the member.
	problemDelay = wire.RegistrationTTL
	// A node reads nodeSampleSize witnesses at a time, because all nodes may start at once.
	nodeSampleSize = 3
)

// witness is the object of one gateway.
type witness struct {
	// IsProven reports that the gateway uses the store.
	IsProven bool `cbor:"1,keyasint,omitempty"`
	// Members is sorted.
	Members []wire.MemberID `cbor:"2,keyasint,omitempty"`
}

func (w *witness) hasMember(id wire.MemberID) bool {
	_, isListed := slices.BinarySearch(w.Members, id)
	return isListed
}

func formatKey(gateway wire.MemberID) string {
	return fmt.Sprintf("%sgateways/%016x", objectstore.ProbePrefix, uint64(gateway))
}

// Run returns when ctx ends.
func (g *Guard) Run(ctx context.Context) {
	var group sync.WaitGroup
	if isGateway(&g.self) {
		var published witness
		var publishedAt time.Time
		group.Go(func() {
			repeatTask(ctx, g.publishSignal, func() bool { return g.publishWitness(ctx, &published, &publishedAt) })
		})
	}
	repeatTask(ctx, g.searchSignal, func() bool { return g.searchProof(ctx) })
	group.Wait()
}

// repeatTask calls task after each signal and each renewalInterval, and then until it reports success.
func repeatTask(ctx context.Context, signal chan struct{}, task func() (isDone bool)) {
	for retryDelay, delay := minRetryDelay, renewalInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-signal:
			retryDelay = minRetryDelay
		case <-time.After(delay):
		}
		if isDone := task(); isDone {
			retryDelay, delay = minRetryDelay, renewalInterval
		} else {
			retryDelay, delay = min(2*retryDelay, maxRetryDelay), retryDelay
		}
	}
}

// publishWitness writes the gateway's witness unless published, which the store has had since publishedAt, suffices.
func (g *Guard) publishWitness(parent context.Context, published *witness, publishedAt *time.Time) (isDone bool) {
	g.mutex.Lock()
	current := witness{IsProven: g.isProven()}
	for _, member := range g.members {
		current.Members = append(current.Members, member.ID)
	}
	g.mutex.Unlock()
	isNew := func(id wire.MemberID) bool { return !published.hasMember(id) }
	if current.IsProven == published.IsProven && !slices.ContainsFunc(current.Members, isNew) && time.Since(*publishedAt) < renewalInterval {
		return true
	}
	ctx, cancel := context.WithTimeout(parent, requestTimeout)
	defer cancel()
	data, err := cbor.Marshal(&current)
	if err == nil {
		err = g.bucket.Put(ctx, formatKey(g.self.ID), data)
	}
	if err == nil {
		*published, *publishedAt = current, time.Now()
	}
	return err == nil
}

// searchProof reads the other gateways' witnesses. One with IsProven suffices. Gateways that start together have none
// yet, so a gateway also accepts the store if all others see it there.
func (g *Guard) searchProof(ctx context.Context) (isDone bool) {
	g.mutex.Lock()
	gateways, searchStart, isProven := slices.Clone(g.gateways), g.searchStart, g.isProven()
	isUnanimous := isGateway(&g.self) && hasMember(g.members, g.self.ID)
	g.mutex.Unlock()
	if isProven || len(gateways) == 0 {
		return true
	}
	rand.Shuffle(len(gateways), func(a, b int) { gateways[a], gateways[b] = gateways[b], gateways[a] })
	if !isGateway(&g.self) {
		gateways = gateways[:min(len(gateways), nodeSampleSize)]
	}
	var prover, absent *wire.Member
	for _, gateway := range gateways {
		found, err := g.readWitness(ctx, gateway.ID)
		if err != nil {
			return false
		}
		if !found.hasMember(g.self.ID) {
			absent = gateway
		} else if found.IsProven {
			prover = gateway
			break
		}
	}
	g.changeState(func() {
		switch {
		case g.searchStart != searchStart || g.isProven(): // The signal of that change starts the next search.
		case prover != nil:
			g.prover = prover.ID
			g.setProven(true)
		case absent == nil:
			g.setProven(isUnanimous)
		case time.Since(searchStart) >= problemDelay:
			g.problem = fmt.Errorf("its --store lacks the recent writes of gateway %s, so it serves only requests that are not stored; one of the two has a copy or another server", absent.Name)
		}
		isDone = g.isProven()
	})
	return isDone
}

// readWitness returns an empty witness if the store has none.
func (g *Guard) readWitness(parent context.Context, gateway wire.MemberID) (found witness, err error) {
	ctx, cancel := context.WithTimeout(parent, requestTimeout)
	defer cancel()
	data, err := g.bucket.Get(ctx, formatKey(gateway))
	if errors.Is(err, objectstore.ErrNotFound) {
		return witness{}, nil
	}
	if err == nil {
		err = cbor.Unmarshal(data, &found)
	}
	return found, err
}
