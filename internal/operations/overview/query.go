package overview

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

const (
	// memberTimeout is the silence after which a member counts as unreachable.
	memberTimeout = time.Second
	// slotTimeout is the time after which a query no longer counts as concurrent. The limit saves
	// CPU, which a query to a frozen member does not use.
	slotTimeout = 100 * time.Millisecond
)

// AdminClient is the part of admin.Client that a Collector uses.
type AdminClient interface {
	GetJSON(ctx context.Context, url string, target any) error
}

// runQueries calls query for each index below count, concurrency at a time, and waits for the calls.
func runQueries(count, concurrency int, query func(index int)) {
	slots := make(chan struct{}, concurrency)
	var group sync.WaitGroup
	for index := range count {
		slots <- struct{}{}
		group.Go(func() {
			releaseSlot := sync.OnceFunc(func() { <-slots })
			timer := time.AfterFunc(slotTimeout, releaseSlot)
			query(index)
			timer.Stop()
			releaseSlot()
		})
	}
	group.Wait()
}

func queryMember(ctx context.Context, client AdminClient, adminURL, path string, target any) error {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	err := client.GetJSON(ctx, adminURL+path, target)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("no response from %s within %v", adminURL, memberTimeout)
	}
	return err
}
