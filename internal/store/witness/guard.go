// Package witness proves that a member's store is the cluster's, and not a copy of it or a bucket of the same name on
// another server (rule S6 of internal/README.md).
//
// Each member keeps a witness in the store: an object with the IDs of the members whose witnesses it has seen there. An
// ID is drawn at its member's start. So a member that finds its own in another's witness knows that writes pass in both
// directions, which they do not between a store and its copy, even one that is refreshed.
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

const (
	// protocolVersion is the first whose members write a witness. Beside an earlier gateway, the store's name decides.
	protocolVersion = 6
	// The anchorCount nodes with the lowest IDs look for the gateways' witnesses. All gateways look for all members'.
	anchorCount = 8
)

// Guard is a bucket whose requests wait for the proof. It is safe for concurrent use.
type Guard struct {
	bucket   objectstore.Bucket
	self     wire.Member
	onChange func()
	// signal wakes Run.
	signal chan struct{}

	mutex sync.Mutex
	view  view
	// access is closed while requests may pass.
	access chan struct{}
	// prover is the member that has given the last proof, or 0. A node's ends with that gateway's registration.
	prover wire.MemberID
	// searchStart is when the members that can give a proof last changed.
	searchStart time.Time
	problem     error
	// isFull reports that the witness does not fit into the store.
	isFull bool
}

// view is what a Guard needs of the registered members.
type view struct {
	// others are the members besides the Guard's own that write a witness into a store of the same name, sorted by ID.
	// gateways and anchors are among them.
	others, gateways, anchors []*wire.Member
	isRegistered, isAnchor    bool
	// An outdated gateway has a store of the same name, and writes no witness.
	hasGateway, hasGatewayWithStore, hasOutdatedGateway bool
}

func newView(self *wire.Member, all []*wire.Member) (v view) {
	all = slices.SortedFunc(slices.Values(all), func(a, b *wire.Member) int { return cmp.Compare(a.ID, b.ID) })
	nodeCount := 0
	for _, member := range slices.CompactFunc(all, hasSameID) { // A gateway registers in each cell.
		isSelf, isShared, hasWitness := member.ID == self.ID, member.Store == self.Store, member.Speaks(protocolVersion)
		v.isRegistered = v.isRegistered || isSelf
		if isGateway(member) {
			v.hasGateway, v.hasGatewayWithStore = true, v.hasGatewayWithStore || member.Store != ""
			v.hasOutdatedGateway = v.hasOutdatedGateway || isShared && !hasWitness
		}
		if !isShared || !hasWitness {
			continue
		}
		isAnchor := !isGateway(member) && nodeCount < anchorCount
		if isAnchor {
			nodeCount++
		}
		switch {
		case isSelf:
			v.isAnchor = isAnchor
			continue
		case isGateway(member):
			v.gateways = append(v.gateways, member)
		case isAnchor:
			v.anchors = append(v.anchors, member)
		}
		v.others = append(v.others, member)
	}
	return v
}

// New returns the Guard of bucket for self. onChange follows each change of GetProblem. The caller must call Run.
func New(bucket objectstore.Bucket, self wire.Member, onChange func()) *Guard {
	return &Guard{bucket: bucket, self: self, onChange: onChange, access: make(chan struct{}), signal: make(chan struct{}, 1)}
}

// SetMembers takes the registered members.
func (g *Guard) SetMembers(members []*wire.Member) {
	next := newView(&g.self, members)
	g.changeState(func() {
		if !slices.EqualFunc(g.listProvers(&next), g.listProvers(&g.view), hasSameID) {
			g.searchStart = time.Now()
			if !isGateway(&g.self) { // The new gateways may have its store. A refused gateway stays so until it has a proof.
				g.problem = nil
			}
		}
		g.view = next
	})
	select {
	case g.signal <- struct{}{}:
	default:
	}
}

// listProvers returns the members of v whose witnesses can give the proof.
func (g *Guard) listProvers(v *view) []*wire.Member {
	if isGateway(&g.self) {
		return slices.Concat(v.anchors, v.gateways)
	}
	return slices.Clone(v.gateways)
}

func (g *Guard) hasProof() bool {
	return g.prover != 0 && (isGateway(&g.self) || hasMember(g.view.gateways, g.prover))
}

// permitsAccess also holds while nobody can give a proof.
func (g *Guard) permitsAccess() bool {
	switch v := &g.view; {
	case g.hasProof() || v.hasOutdatedGateway || !g.self.Speaks(protocolVersion) && v.hasGateway:
		return true
	case isGateway(&g.self): // Only a list with this gateway is certain to have the nodes.
		return g.problem == nil && (v.isRegistered && len(v.anchors) == 0 || g.isFull)
	case !v.hasGateway: // A drain of all nodes still evicts its sessions.
		return g.hasAccess() || g.prover != 0
	default: // While the store is turned on or off, no gateway looks at any.
		return !v.hasGatewayWithStore
	}
}

func isGateway(member *wire.Member) bool { return member.Kind == wire.KindGateway }

func hasSameID(a, b *wire.Member) bool { return a.ID == b.ID }

func hasMember(members []*wire.Member, id wire.MemberID) bool {
	return slices.ContainsFunc(members, func(member *wire.Member) bool { return member.ID == id })
}

// changeState calls change under the lock, and applies the result.
func (g *Guard) changeState(change func()) {
	g.mutex.Lock()
	hadProblem := g.problem != nil
	change()
	switch isPermitted := g.permitsAccess(); {
	case isPermitted == g.hasAccess():
	case isPermitted:
		close(g.access)
		g.problem = nil
	default:
		g.access = make(chan struct{})
	}
	hasChanged := hadProblem != (g.problem != nil)
	g.mutex.Unlock()
	if hasChanged {
		g.onChange()
	}
}

func (g *Guard) hasAccess() bool {
	select {
	case <-g.access:
		return true
	default:
		return false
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
	access, problem := g.access, g.problem
	g.mutex.Unlock()
	if problem != nil {
		return problem
	}
	select {
	case <-access:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for another member to see this one's write in the store: %w", ctx.Err())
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
