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

// takeOverSessions swaps the records from nextIndex to endIndex. Like a node, it reads
// them first unless a peer has crashed, and swaps each when its candidate is prepared.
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
	for pendingCount := 0; (pendingCount > 0 || nextIndex < endIndex) && f.lifetime.Err() == nil; {
		for ; nextIndex < endIndex && pendingCount < maxPendingRequests; nextIndex++ {
			request := wire.DirectoryRequest{ID: uint64(nextIndex), Action: wire.DirectoryRead, Key: formatKey(nextIndex), Urgent: isUrgent}
			if f.isFailureSilent {
				sendRequest(request)
			} else {
				request.Base = f.records[nextIndex]
				completions <- completion{request, wire.DirectoryResult{Record: request.Base}}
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
		case request.Action == wire.DirectoryRead:
			request.Action = wire.DirectorySwap
			request.Version = completed.result.Version
			request.Next = newRecord(record.UID, record.Epoch+1)
			time.AfterFunc(rand.N(f.prepareTime+1)-time.Since(start), func() { sendRequest(request) })
		case record.Epoch != request.Next.Epoch || record.Owner != request.Next.Owner:
			return fmt.Errorf("swap of %s returned %+v, expected %+v", request.Key, record, request.Next)
		default:
			f.records[request.ID] = record
			pendingCount--
		}
	}
	return context.Cause(f.lifetime)
}
