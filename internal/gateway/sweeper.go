package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/directory"
	"github.com/caldera-inference/tandem/internal/gateway/api"
	"github.com/caldera-inference/tandem/internal/gateway/cellpool"
	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	// sweepDelay keeps a scan away from the failovers that follow a node's loss,
	// and lets one scan cover a whole rack.
	sweepDelay    = 2 * time.Second
	sweepInterval = 15 * time.Minute
	// leaseCheckInterval is how long an election of etcd can postpone the expiry of a failed record.
	leaseCheckInterval = 5 * time.Second
	// sweepConcurrency limits the status calls in progress.
	sweepConcurrency = 64
)

// sweeper collects the records of sessions whose replicas have all died, which
// no node would ever delete. It only asks for their status: the router then
// marks them as lost, and the directory expires failed records. So a sweep is
// harmless if its view is outdated or if two gateways sweep at once. It also
// deletes the cell's pointers to sessions that have ended.
type sweeper struct {
	self        wire.MemberID
	cell        *cellpool.Cell
	directories *directory.CellSet
	logger      *slog.Logger
	view        atomic.Pointer[membershipView]
	requested   chan struct{}
	lostCount   *atomic.Uint64
	// isKeptInStore is that of Gateway.
	isKeptInStore func(ctx context.Context, key string) bool
}

// membershipView is an immutable summary of the membership.
type membershipView struct {
	nodes map[wire.MemberID]bool
	// isElected reports that this gateway has the lowest rank of all gateways.
	isElected bool
}

func newSweeper(g *Gateway, cell *cellpool.Cell) *sweeper {
	s := &sweeper{
		self: g.config.Self.ID, cell: cell, directories: g.config.Cells, logger: g.config.Logger,
		lostCount: &g.sweptLossCount, isKeptInStore: g.isKeptInStore, requested: make(chan struct{}, 1),
	}
	s.view.Store(&membershipView{})
	return s
}

// rankGateway permutes the random IDs, so that different gateways sweep different cells.
func (s *sweeper) rankGateway(id wire.MemberID) uint64 { return uint64(id) * (2*uint64(s.cell.ID) + 1) }

// setMembers requests a sweep if a node has left, or if this gateway succeeds
// one whose sweep may be unfinished.
func (s *sweeper) setMembers(members []*wire.Member) {
	next := &membershipView{nodes: map[wire.MemberID]bool{}, isElected: true}
	for _, member := range members {
		if member.Kind == wire.KindNode {
			next.nodes[member.ID] = true
		} else if s.rankGateway(member.ID) < s.rankGateway(s.self) {
			next.isElected = false
		}
	}
	previous := s.view.Swap(next)
	isNeeded := !previous.isElected
	for id := range previous.nodes {
		isNeeded = isNeeded || !next.nodes[id]
	}
	if next.isElected && isNeeded {
		s.requestSweep()
	}
}

func (s *sweeper) requestSweep() {
	select {
	case s.requested <- struct{}{}:
	default:
	}
}

func (s *sweeper) run(ctx context.Context, client *directory.Client) {
	nextSweep, leaseChecks := time.Now().Add(sweepInterval), time.Tick(leaseCheckInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-leaseChecks:
			if s.view.Load().isElected {
				_ = client.RevokeOverdueLeases(ctx) // The next check repeats it.
			}
		case <-s.requested:
			nextSweep = time.Now().Add(min(time.Until(nextSweep), sweepDelay))
		case <-time.After(time.Until(nextSweep)):
			if s.view.Load().isElected {
				s.sweepRecords(ctx, client)
			}
			nextSweep = time.Now().Add(sweepInterval)
		}
	}
}

func (s *sweeper) sweepRecords(ctx context.Context, client *directory.Client) {
	var calls errgroup.Group
	calls.SetLimit(sweepConcurrency)
	isRegistered := func(id wire.MemberID) bool { return s.view.Load().nodes[id] }
	table, _ := s.directories.GetTable()
	pointers := cellrouter.Pointers{Directories: s.directories, Table: table}
	scanError := client.SweepRecords(ctx, func(key string, record wire.Record) {
		if record.Pointer != nil {
			calls.Go(func() error { return pointers.CollectPointer(ctx, s.cell.ID, key, record) })
		} else if record.Failure == wire.CodeOK && !slices.ContainsFunc(record.ListMembers(), isRegistered) {
			calls.Go(func() error { return s.checkSession(ctx, key) })
		}
	})
	if err := errors.Join(scanError, calls.Wait()); err != nil && ctx.Err() == nil {
		s.logger.Warn("sweep of lost sessions is incomplete and will be repeated", "error", err)
		s.requestSweep()
	}
}

func (s *sweeper) checkSession(ctx context.Context, key string) error {
	reply := s.cell.Call(ctx, wire.Request{Operation: wire.OperationStatus, Key: key, IsSweep: true})
	switch err := api.NewError(reply.Code, reply.Message); {
	case err.Retryable:
		return fmt.Errorf("session %s: %w", key, err)
	case err.Code == wire.CodeSessionLost && !wire.IsEphemeralKey(key) && !s.isKeptInStore(ctx, key):
		s.lostCount.Add(1)
		s.logger.Warn("session lost with all its replicas", tenant.DescribeKey(key))
	}
	return nil
}
