package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/protocol/reconfig"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// createdSession holds what the deletion of a session needs.
type createdSession struct {
	owner    *member
	deletion wire.DirectoryRequest
}

// measureOverload creates sessions from clients that repeat each failure at once, and
// then deletes them all at once. Nodes fail over during both phases.
func (b *benchmark) measureOverload(context.Context) error {
	sessionsByClient := make([][]createdSession, b.overloadClientCount)
	deadline := time.Now().Add(observationTime)
	err := b.repeatNodeFailover(fmt.Sprintf("%d clients create sessions", b.overloadClientCount), func() error {
		var group errgroup.Group
		for index := range sessionsByClient {
			group.Go(func() (err error) {
				sessionsByClient[index], err = b.fleet.createSessionsUntil(deadline)
				return err
			})
		}
		return group.Wait()
	})
	if err != nil {
		return err
	}
	sessions := slices.Concat(sessionsByClient...)
	fmt.Printf("  goodput: %.0f creates a second\n", float64(len(sessions))/(observationTime+time.Since(deadline)).Seconds())
	return b.repeatNodeFailover(fmt.Sprintf("delete %d sessions at once", len(sessions)), func() error {
		var pending sync.WaitGroup
		pending.Add(len(sessions))
		for _, session := range sessions {
			b.fleet.startDeletion(session, pending.Done)
		}
		pending.Wait()
		return nil
	})
}

// startDeletion uses no goroutine, because so many would delay the failovers in this process.
func (f *fleet) startDeletion(session createdSession, done func()) {
	session.owner.client.Call(session.deletion, func(result wire.DirectoryResult) {
		if result.Err != nil && f.lifetime.Err() == nil {
			f.errorCount.Add(1)
			time.AfterFunc(reconfig.RetryInterval, func() { f.startDeletion(session, done) })
			return
		}
		if result.Record.Exists() {
			f.fail(fmt.Errorf("record %s remains after its deletion", session.deletion.Key))
		}
		done()
	})
}

func (f *fleet) createSessionsUntil(deadline time.Time) (sessions []createdSession, err error) {
	results := make(chan wire.DirectoryResult, 1)
	for err == nil && time.Now().Before(deadline) {
		owner := f.members[rand.N(len(f.members))]
		create := wire.DirectoryRequest{
			Action: wire.DirectoryCreate, Key: f.allocateKey(), Next: newRecord(wire.UID(rand.Uint64()), 1),
			Registration: wire.Registration(owner.registration.Load()),
		}
		owner.client.Call(create, func(result wire.DirectoryResult) { results <- result })
		result := <-results
		if result.Err == nil {
			sessions = append(sessions, createdSession{owner, wire.DirectoryRequest{Action: wire.DirectorySwap, Key: create.Key, Version: result.Version}})
			continue
		}
		f.errorCount.Add(1)
		if !result.Refused {
			err = f.revertCreate(owner, create)
		}
	}
	return sessions, err
}

// revertCreate does what a node does after a create with an unknown outcome, whose
// client it has refused.
func (f *fleet) revertCreate(owner *member, create wire.DirectoryRequest) error {
	create.Registration = 0
	result, err := f.callUntilSuccess(owner, create)
	if err != nil || !result.Record.Exists() {
		return err
	}
	return f.swapRecord(owner, wire.DirectoryRequest{Key: create.Key, Version: result.Version})
}
