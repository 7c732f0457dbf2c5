package cellsim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/gateway/cellrouter"
	"github.com/caldera-inference/tandem/internal/gateway/router"
	"github.com/caldera-inference/tandem/internal/protocol/cell"
	"github.com/caldera-inference/tandem/internal/protocol/prefix"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
	"github.com/caldera-inference/tandem/internal/testtools/longtest"
)

const nodesPerCell, conversationsPerCell, turnsPerConversation = 2, 300, 4

var fleetCellCount = flag.Int("cells", 16, "number of cells under load")

// fleet is a cellrouter.Environment without delays, in which each cell has a real prefix index.
type fleet struct {
	cellrouter.Environment
	random                         *rand.Rand
	indexes                        []*prefix.Index
	searchCount, continuationCount int
}

func (f *fleet) DrawRandom() uint64 { return f.random.Uint64() }

func (f *fleet) SearchCells(_ context.Context, ids []wire.CellID, key string, signature wire.Signature) (searches []*prefix.Search) {
	for _, id := range ids {
		search := prefix.NewSearch(key, signature)
		search.AddMatches(f.indexes[id].FindMatches(search.NewLookup(0)))
		searches = append(searches, &search)
		f.searchCount++
	}
	return searches
}

func (f *fleet) SendAttempt(_ context.Context, attempt cellrouter.Attempt) *wire.Reply {
	record := wire.Record{UID: wire.UID(f.random.Uint64()), Epoch: 1, Owner: 1, Buddies: []wire.MemberID{2}}
	if attempt.Search != nil && attempt.Search.HasLastTurn() {
		record = attempt.Search.Candidates[0].Record
		f.continuationCount++
	}
	if err := f.indexes[attempt.Cell].ApplyHint(&wire.Hint{Key: attempt.Request.Key, Record: record, Signature: attempt.Request.Signature}); err != nil {
		panic(err)
	}
	return &wire.Reply{Cell: attempt.Cell}
}

func TestOneTenantFillsAllCellsEvenly(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	system := engine.Message{Role: engine.RoleSystem, Text: strings.Repeat("system ", 100)}
	examples := []engine.Message{system, {Role: engine.RoleUser, Text: "example"}, {Role: engine.RoleAssistant, Text: "answer"}}
	t.Run("3 cells", func(t *testing.T) { runConversations(t, 3, examples[:1]) })
	t.Run("many cells", func(t *testing.T) { runConversations(t, *fleetCellCount, examples[:1]) })
	t.Run("equal first turns", func(t *testing.T) { runConversations(t, *fleetCellCount, examples) })
}

// runConversations keeps conversationsPerCell turns running for each cell. All start with start.
func runConversations(t *testing.T, cellCount int, start []engine.Message) {
	f, gateway, table := &fleet{random: rand.New(rand.NewPCG(1, 0))}, cellrouter.New(), &cell.Table{}
	loads := make([]int, cellCount)
	addLoad := func(id wire.CellID, turnCount int) {
		loads[id] += turnCount
		gateway.Balancer.SetHealth(id, router.Health{NodeCount: nodesPerCell, TurnCount: loads[id], HasFreeCapacity: true})
	}
	for id := range wire.CellID(cellCount) {
		table = table.WithEntries(cell.Entry{ID: id, State: cell.Active})
		f.indexes = append(f.indexes, prefix.NewIndex())
		addLoad(id, 0)
	}
	gateway.SetTable(table)
	conversations := make([]struct {
		messages []engine.Message
		cell     wire.CellID
	}, cellCount*conversationsPerCell)
	requestCount, laterTurnCount, routeTime := 6*len(conversations), 0, time.Duration(0)
	for index := range requestCount {
		current := &conversations[f.random.IntN(len(conversations))]
		if current.messages != nil {
			addLoad(current.cell, -1)
		}
		if current.messages == nil || f.random.IntN(turnsPerConversation) == 0 {
			current.messages = slices.Clone(start)
		} else {
			current.messages = append(current.messages, engine.Message{Role: engine.RoleAssistant, Text: "answer"})
			laterTurnCount++
		}
		current.messages = append(current.messages, engine.Message{Role: engine.RoleUser, Text: fmt.Sprint("question ", index, "?")})
		request := wire.Request{Operation: wire.OperationCreate, Key: "t/", KeyIsNew: true, Nonce: 1, IsConversation: true, Messages: current.messages}
		request.Signature = prefix.ComputeSignature(&request)
		startTime := time.Now()
		current.cell = gateway.Route(t.Context(), f, request).Cell
		routeTime += time.Since(startTime)
		addLoad(current.cell, 1)
	}
	ratio := float64(slices.Max(loads)) / float64(slices.Min(loads))
	t.Logf("load ratio %.3f, %.1f cells searched for a later turn, %v for a request", ratio, float64(f.searchCount)/float64(laterTurnCount), routeTime/time.Duration(requestCount))
	if ratio > 1.1 {
		t.Errorf("the loads %v differ by more than a tenth", loads)
	}
	if f.continuationCount != laterTurnCount {
		t.Errorf("%d of %d later turns have found their conversation", f.continuationCount, laterTurnCount)
	}
}
