package enginetest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caldera-inference/tandem/engine"
)

type loadingEngine struct{ engine.Engine }

func (loadingEngine) Info() engine.Info { return engine.Info{BlockSize: 64, TokensPerBlock: 16} }

func (loadingEngine) Run(ctx context.Context, emit func([]engine.Event)) error {
	time.Sleep(time.Hour)
	emit([]engine.Event{{Kind: engine.EventReady}})
	<-ctx.Done()
	return ctx.Err()
}

func TestEngineMayLoadForAnyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := runEngine(t.Context(), loadingEngine{}, func(*driver) error { return nil }); err != nil {
			t.Error(err)
		}
	})
}
