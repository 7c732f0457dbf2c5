package upstream_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/engine"
	"github.com/caldera-inference/tandem/internal/upstream"
	"github.com/caldera-inference/tandem/internal/upstream/mockserver"
)

// hasProgress reports whether the sequence id gets an event within the next seconds.
func (n *testNode) hasProgress(id engine.SequenceID) bool {
	count := len(n.listEvents(id, engine.EventProgress))
	time.Sleep(2 * time.Second)
	return len(n.listEvents(id, engine.EventProgress)) > count
}

func TestPlaceholdersDoNotShortenThePrefillTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, func(ctx context.Context, _ *upstream.Request, _ func(upstream.Chunk)) error {
			<-ctx.Done()
			return ctx.Err()
		})
		turn := newTurn(6400, 99)
		turn.Blocks = new(blockCounter(100))
		id := node.startSequence(turn, make([]engine.Event, 1))
		if time.Sleep(5 * time.Minute); !node.hasProgress(id) {
			t.Error("no progress after 300 s, expected it for 320 s")
		}
	})
}

func TestOvertakenRequestGetsNoProgress(t *testing.T) {
	const hungLength = 200
	synctest.Test(t, func(t *testing.T) {
		node := startStubNode(t, 0, func(ctx context.Context, request *upstream.Request, emit func(upstream.Chunk)) error {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				if len(request.Tokens) != hungLength {
					emit(upstream.Chunk{Tokens: []uint32{1}, Text: []byte("a")})
				}
			}
			return ctx.Err()
		})
		node.startSequence(newTurn(10, 9999), nil)
		time.Sleep(time.Second)
		id := node.startSequence(newTurn(hungLength, 99), nil)
		if time.Sleep(time.Minute); !node.hasProgress(id) {
			t.Error("no progress for a request that may wait in the server's queue")
		}
		node.startSequence(newTurn(10, 9999), nil)
		if time.Sleep(time.Minute); node.hasProgress(id) {
			t.Error("progress for a request that a later one has overtaken a minute ago")
		}
	})
}

func TestBusyServerMakesTheTurnWait(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, "ab")
	node := startNode(t, newConfig(server.URL))
	server.RefuseCompletions(http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusTooManyRequests)
	if log, err := node.finishTurn(node.renderTurn(engine.Parameters{}, 99), nil); err != nil || len(log) != 3 {
		t.Errorf("got %d tokens and error %v, expected the whole answer", len(log), err)
	}
}

func TestTurnLeavesAServerThatStaysBusy(t *testing.T) {
	t.Parallel()
	server := startAnsweringServer(t, "ab")
	config := newConfig(server.URL)
	config.ProgressTimeout = time.Millisecond
	node := startNode(t, config)
	server.RefuseCompletions(slices.Repeat([]int{http.StatusServiceUnavailable}, 1000)...)
	if _, err := node.finishTurn(node.renderTurn(engine.Parameters{}, 99), nil); !errors.Is(err, engine.ErrUnavailable) || len(node.failure) > 0 {
		t.Errorf("got the error %v, expected engine.ErrUnavailable from a running engine", err)
	}
}

type crashedDriver struct {
	stubDriver
	crash chan struct{}
}

func (d crashedDriver) CheckHealth(context.Context) error {
	select {
	case <-d.crash:
		return errors.New("connection refused")
	default:
		return nil
	}
}

func TestEarlierCrashIsNotTheTurnsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := crashedDriver{crash: make(chan struct{})}
		driver.generate = func(ctx context.Context, _ *upstream.Request, _ func(upstream.Chunk)) error {
			return driver.CheckHealth(ctx)
		}
		node := runEngine(t, upstream.NewWithDriver(t, mockserver.Model, driver))
		close(driver.crash)
		turn := newTurn(10, 99)
		turn.FollowsFailure = true
		if _, err := node.finishTurn(turn, nil); !errors.Is(err, engine.ErrUnavailable) || !errors.Is(<-node.failure, engine.ErrExternalFailure) {
			t.Errorf("got the error %v, expected engine.ErrUnavailable and a failure of the server", err)
		}
	})
}
