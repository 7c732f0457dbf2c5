// Package witness proves that a member's store is the gateways' one, and not a copy of it or a bucket of the same name
// on another server (rule S6 of internal/README.md).
//
// Each gateway keeps a witness in the store: an object with the IDs of the members that it has seen. An ID is drawn at
// its member's start, so a member that finds its own has seen a write that followed the start of both.
package witness

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// protocolVersion is the first whose gateways write a witness. Beside an earlier one, the store's name decides.
const protocolVersion = 6

// Guard is a bucket whose requests wait for the proof. It is safe for concurrent use.
type Guard struct {
	bucket   objectstore.Bucket
	self     wire.Member
	onChange func()
	// The tasks of Run wait for these signals.
	searchSignal, publishSignal chan struct{}

	mutex sync.Mutex
	// members are the registered ones whose store has the same name, sorted by ID, and gateways those of them that are other gateways.
	members, gateways []*wire.Member
	// proven is closed while requests may pass.
	proven chan struct{}
	// prover is the gateway whose witness has a node's ID. The proof ends with its registration.
	prover wire.MemberID
	// searchStart is when gateways last changed.
	searchStart time.Time
	problem     error
}

// New returns the Guard of bucket for self. onChange follows each change of GetProblem. The caller must call Run.
func New(bucket objectstore.Bucket, self wire.Member, onChange func()) *Guard {
	return &Guard{
		bucket: bucket, self: self, onChange: onChange, proven: make(chan struct{}),
		searchSignal: make(chan struct{}, 1), publishSignal: make(chan struct{}, 1),
	}
}

// SetMembers takes the registered members.
func (g *Guard) SetMembers(all []*wire.Member) {
	members := slices.DeleteFunc(slices.Clone(all), func(member *wire.Member) bool { return member.Store != g.self.Store })
	slices.SortFunc(members, func(a, b *wire.Member) int { return cmp.Compare(a.ID, b.ID) })
	members = slices.CompactFunc(members, hasSameID) // A gateway registers in each cell.
	gateways := slices.DeleteFunc(slices.Clone(members), func(member *wire.Member) bool { return !isGateway(member) || member.ID == g.self.ID })
	isOutdated := func(member *wire.Member) bool { return !member.Speaks(protocolVersion) }
	g.changeState(func() {
		if !slices.EqualFunc(gateways, g.gateways, hasSameID) {
			g.searchStart, g.problem = time.Now(), nil
			sendSignal(g.searchSignal)
		}
		g.members, g.gateways = members, gateways
		needsNoProof := len(gateways) == 0 || isOutdated(&g.self) || slices.ContainsFunc(gateways, isOutdated)
		switch {
		case isGateway(&g.self): // Only a list with this gateway is certain to have all earlier ones.
			g.setProven(g.isProven() || needsNoProof && hasMember(members, g.self.ID))
		case len(gateways) > 0:
			g.setProven(needsNoProof || hasMember(gateways, g.prover))
		case slices.ContainsFunc(all, isGateway): // While the store is turned on or off, no gateway looks at any.
			g.setProven(!slices.ContainsFunc(all, func(member *wire.Member) bool { return isGateway(member) && member.Store != "" }))
		}
	})
	sendSignal(g.publishSignal)
}

func isGateway(member *wire.Member) bool { return member.Kind == wire.KindGateway }

func hasSameID(a, b *wire.Member) bool { return a.ID == b.ID }

func hasMember(members []*wire.Member, id wire.MemberID) bool {
	return slices.ContainsFunc(members, func(member *wire.Member) bool { return member.ID == id })
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// changeState calls change under the lock.
func (g *Guard) changeState(change func()) {
	g.mutex.Lock()
	hadProblem := g.problem != nil
	change()
	hasChanged := hadProblem != (g.problem != nil)
	g.mutex.Unlock()
	if hasChanged {
		g.onChange()
	}
}

func (g *Guard) isProven() bool {
	select {
	case <-g.proven:
		return true
	default:
		return false
	}
}

func (g *Guard) setProven(isProven bool) {
	switch {
	case isProven == g.isProven():
	case isProven:
		close(g.proven)
		g.problem = nil
		sendSignal(g.publishSignal)
	default:
		g.proven = make(chan struct{})
	}
}

// GetProblem returns an error once the store has answered for some time without a proof.
func (g *Guard) GetProblem() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.problem
}

func (g *Guard) waitForProof(ctx context.Context) error {
	g.mutex.Lock()
	proven, problem := g.proven, g.problem
	g.mutex.Unlock()
	if problem != nil {
		return problem
	}
	select {
	case <-proven:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for a gateway's write to appear in the store: %w", ctx.Err())
	}
}

func (g *Guard) sendRequest(ctx context.Context, request func() error) error {
	if err := g.waitForProof(ctx); err != nil {
		return err
	}
	return request()
}

// Get implements objectstore.Bucket.
func (g *Guard) Get(ctx context.Context, key string) ([]byte, error) {
	if err := g.waitForProof(ctx); err != nil {
		return nil, err
	}
	return g.bucket.Get(ctx, key)
}

// CheckExistence implements objectstore.Bucket.
func (g *Guard) CheckExistence(ctx context.Context, key string) error {
	return g.sendRequest(ctx, func() error { return g.bucket.CheckExistence(ctx, key) })
}

// Create implements objectstore.Bucket.
func (g *Guard) Create(ctx context.Context, key string, data []byte) error {
	return g.sendRequest(ctx, func() error { return g.bucket.Create(ctx, key, data) })
}

// Put implements objectstore.Bucket.
func (g *Guard) Put(ctx context.Context, key string, data []byte) error {
	return g.sendRequest(ctx, func() error { return g.bucket.Put(ctx, key, data) })
}

// Delete implements objectstore.Bucket.
func (g *Guard) Delete(ctx context.Context, key string) error {
	return g.sendRequest(ctx, func() error { return g.bucket.Delete(ctx, key) })
}

// List implements objectstore.Bucket.
func (g *Guard) List(ctx context.Context, prefix string) iter.Seq2[objectstore.Object, error] {
	if err := g.waitForProof(ctx); err != nil {
		return func(yield func(objectstore.Object, error) bool) { yield(objectstore.Object{}, err) }
	}
	return g.bucket.List(ctx, prefix)
}

// CheckSpace implements objectstore.Bucket.
func (g *Guard) CheckSpace(ctx context.Context, size int64) error {
	return g.bucket.CheckSpace(ctx, size)
}

// Close implements objectstore.Bucket.
func (g *Guard) Close() error { return g.bucket.Close() }
