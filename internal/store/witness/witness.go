package witness

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

const (
	// An unfinished round is repeated after a delay that grows by half from minRetryDelay.
	minRetryDelay, maxRetryDelay = 5 * time.Millisecond, time.Second
	requestTimeout               = 2 * time.Second
	lookupConcurrency            = 32
	// A renewal keeps a witness from the sweep of old probes, and replaces one from a backup.
	gatewayRenewalInterval, nodeRenewalInterval = time.Minute, time.Hour
	// These delays let the registration of a member end that has crashed before it could give the proof. A gateway's
	// problem lasts, so it waits longer.
	nodeProblemDelay, gatewayProblemDelay = wire.RegistrationTTL, wire.RegistrationTTL + 2*time.Second
	// A node reads nodeSampleSize witnesses at a time, because all nodes may start at once.
	nodeSampleSize = 3
)

// witness is the object of one member.
type witness struct {
	// IsProven reports that the member has had a proof.
	IsProven bool `cbor:"1,keyasint,omitempty"`
	// Members is sorted.
	Members []wire.MemberID `cbor:"2,keyasint,omitempty"`
}

func (w *witness) hasMember(id wire.MemberID) bool {
	_, isListed := slices.BinarySearch(w.Members, id)
	return isListed
}

func formatKey(member wire.MemberID) string {
	return fmt.Sprintf("%smembers/%016x", objectstore.ProbePrefix, uint64(member))
}

// publisher holds the member's own witness.
type publisher struct {
	*Guard
	published   witness
	publishedAt time.Time
}

// Run returns when ctx ends.
func (g *Guard) Run(ctx context.Context) {
	p, renewalInterval := publisher{Guard: g}, nodeRenewalInterval
	if isGateway(&g.self) {
		renewalInterval = gatewayRenewalInterval
	}
	for retryDelay, delay := minRetryDelay, time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-g.signal:
			retryDelay = minRetryDelay
		case <-time.After(delay):
		}
		if isDone := p.runRound(ctx, renewalInterval); isDone {
			retryDelay, delay = minRetryDelay, renewalInterval
		} else {
			retryDelay, delay = min(retryDelay*3/2, maxRetryDelay), retryDelay
		}
	}
}

// runRound reports whether nothing is left to do until the members change.
func (p *publisher) runRound(ctx context.Context, renewalInterval time.Duration) (isDone bool) {
	p.mutex.Lock()
	current, searchStart, hasProof := p.view, p.searchStart, p.hasProof()
	p.mutex.Unlock()
	if time.Since(p.publishedAt) >= renewalInterval || !hasProof && p.publishedAt.Before(searchStart) {
		if p.publishWitness(ctx, p.published) != nil {
			return false
		}
	}
	hasProof = hasProof || p.searchProof(ctx, &current, searchStart)
	var candidates []*wire.Member
	if isGateway(&p.self) {
		candidates = current.others
	} else if current.isAnchor {
		candidates = current.gateways
	}
	next := witness{IsProven: p.published.IsProven || hasProof, Members: p.findWitnesses(ctx, candidates)}
	isNew := func(id wire.MemberID) bool { return !p.published.hasMember(id) }
	if (next.IsProven != p.published.IsProven || slices.ContainsFunc(next.Members, isNew)) && p.publishWitness(ctx, next) != nil {
		return false
	}
	return len(next.Members) == len(candidates) && (hasProof || len(p.listProvers(&current)) == 0)
}

func (p *publisher) publishWitness(parent context.Context, next witness) error {
	ctx, cancel := context.WithTimeout(parent, requestTimeout)
	defer cancel()
	data, err := cbor.Marshal(&next)
	if err == nil {
		err = p.bucket.Put(ctx, formatKey(p.self.ID), data)
	}
	if err == nil {
		p.published, p.publishedAt = next, time.Now()
	}
	p.changeState(func() { p.isFull = objectstore.IsOutOfSpace(err) })
	return err
}

// findWitnesses returns the IDs of the candidates whose witnesses the member has seen.
func (p *publisher) findWitnesses(parent context.Context, candidates []*wire.Member) []wire.MemberID {
	ctx, cancel := context.WithTimeout(parent, requestTimeout)
	defer cancel()
	ids := make([]wire.MemberID, len(candidates))
	var lookups errgroup.Group
	lookups.SetLimit(lookupConcurrency)
	for index, member := range candidates {
		if p.published.hasMember(member.ID) {
			ids[index] = member.ID
			continue
		}
		lookups.Go(func() error {
			if p.bucket.CheckExistence(ctx, formatKey(member.ID)) == nil {
				ids[index] = member.ID
			}
			return nil
		})
	}
	_ = lookups.Wait() // The next round repeats those that have failed.
	return slices.DeleteFunc(ids, func(id wire.MemberID) bool { return id == 0 })
}

// searchProof looks for the member's ID in a witness with IsProven. After a start of all members or a move of the store
// there is none. A gateway then needs all anchors, or most of them and all other gateways.
func (g *Guard) searchProof(ctx context.Context, current *view, searchStart time.Time) (isProven bool) {
	provers, problemDelay := g.listProvers(current), gatewayProblemDelay
	if !isGateway(&g.self) {
		rand.Shuffle(len(provers), func(a, b int) { provers[a], provers[b] = provers[b], provers[a] })
		provers, problemDelay = provers[:min(len(provers), nodeSampleSize)], nodeProblemDelay
	}
	var prover, absent *wire.Member
	confirmationCount, hasAbsentGateway := 0, false
	for _, member := range provers {
		found, err := g.readWitness(ctx, member.ID)
		switch {
		case err != nil:
			return false
		case !found.hasMember(g.self.ID):
			absent, hasAbsentGateway = member, hasAbsentGateway || isGateway(member)
		case found.IsProven:
			prover = member
		case !isGateway(member):
			if confirmationCount++; confirmationCount == len(current.anchors) {
				prover = member
			}
		}
		if prover != nil {
			break
		}
	}
	if prover == nil && !hasAbsentGateway && 2*confirmationCount > len(current.anchors) {
		prover = provers[0]
	}
	g.changeState(func() {
		if prover != nil {
			g.prover = prover.ID
		} else if absent != nil && !g.hasAccess() && g.searchStart.Equal(searchStart) && time.Since(searchStart) >= problemDelay {
			g.problem = fmt.Errorf("its --store shares no writes with that of %s %s, so it serves only requests that are not stored; one of the two is a copy or on another server", absent.Kind, absent.Name)
		}
	})
	return prover != nil
}

// readWitness returns an empty witness if the store has none.
func (g *Guard) readWitness(parent context.Context, member wire.MemberID) (found witness, err error) {
	ctx, cancel := context.WithTimeout(parent, requestTimeout)
	defer cancel()
	data, err := g.bucket.Get(ctx, formatKey(member))
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && cbor.Unmarshal(data, &found) != nil {
		return witness{}, nil
	}
	return found, err
}
