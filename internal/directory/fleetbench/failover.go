package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// maxPendingRequests is how many failovers one member runs at once.
const maxPendingRequests = 1024

// failOverRandom fails over sessionCount running sessions to clientCount members.
func (f *fleet) failOverRandom(sessionCount, clientCount int) error {
	var members []*member
	for _, index := range rand.Perm(len(f.members))[:clientCount] {
		members = append(members, f.members[index])
	}
	return f.failOverRange(members, rand.N(f.recordCount-sessionCount+1), sessionCount, true)
}

// failOverRange divides sessionCount sessions from firstIndex on among members.
func (f *fleet) failOverRange(members []*member, firstIndex, sessionCount int, isUrgent bool) error {
	var group errgroup.Group
	for index, m := range members {
		start := firstIndex + sessionCount*index/len(members)
		end := firstIndex + sessionCount*(index+1)/len(members)
		group.Go(func() error { return f.takeOverSessions(m, start, end, isUrgent) })
	}
	return group.Wait()
}

// takeOverSessions swaps the records from nextIndex to endIndex. Like a node, it first
// waits for one read unless a peer has crashed, and swaps each when its candidate is prepared.
func (f *fleet) takeOverSessions(m *member, nextIndex, endIndex int, isUrgent bool) error {
	type completion struct {
		request wire.DirectoryRequest
		result  wire.DirectoryResult
	}
	completions := make(chan completion, min(maxPendingRequests, endIndex-nextIndex))
	sendRequest := func(request wire.DirectoryRequest) {
		m.client.Call(request, func(result wire.DirectoryResult) { completions <- completion{request, result} })
	}
	start := time.Now()
	if f.isFailureSilent {
		if _, err := f.callUntilSuccess(m, wire.DirectoryRequest{Action: wire.DirectoryRead, Key: formatKey(nextIndex), Urgent: isUrgent}); err != nil {
			return err
		}
	}
	for pendingCount := 0; (pendingCount > 0 || nextIndex < endIndex) && f.lifetime.Err() == nil; {
		for ; nextIndex < endIndex && pendingCount < maxPendingRequests; nextIndex++ {
			base := f.records[nextIndex]
			request := wire.DirectoryRequest{
				ID: uint64(nextIndex), Action: wire.DirectorySwap, Key: formatKey(nextIndex), Base: base, Next: newRecord(base.UID, base.Epoch+1), Urgent: isUrgent,
			}
			if delay := rand.N(f.prepareTime+1) - time.Since(start); delay > 0 {
				time.AfterFunc(delay, func() { sendRequest(request) })
			} else {
				sendRequest(request)
			}
			pendingCount++
		}
		completed := <-completions
		request, record := completed.request, completed.result.Record
		switch {
		case completed.result.Err != nil:
			f.errorCount.Add(1)
			sendRequest(request)
		case !record.Exists():
			return fmt.Errorf("record %s is absent", request.Key)
		case record.Epoch != request.Next.Epoch || record.Owner != request.Next.Owner:
			return fmt.Errorf("swap of %s returned %+v, expected %+v", request.Key, record, request.Next)
		default:
			f.records[request.ID] = record
			pendingCount--
		}
	}
	return context.Cause(f.lifetime)
}
