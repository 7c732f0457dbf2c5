package directory

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/internal/directory/coordinator/coordinatortest"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestRegistrationOutlastsReportedValidity(t *testing.T) {
	t.Parallel()
	endpoints := coordinatortest.Start(t)
	link := startProxy(t, endpoints[0])
	member, observer := openClient(t, link.address), openClient(t, endpoints...)
	observer.startWatch()
	var validUntil atomic.Pointer[time.Time]
	deregister := runInBackground(t, func(ctx context.Context) {
		member.Register(ctx, wire.Member{ID: 1, Kind: wire.KindNode, Name: "a"}, func(_ wire.Registration, end time.Time) { validUntil.Store(&end) })
	})
	waitUntil(t, "the grant is reported", func() bool { return validUntil.Load() != nil })
	first := *validUntil.Load()
	waitUntil(t, "a renewal is reported", func() bool { return validUntil.Load().After(first) })
	observer.waitForMembers(1)

	link.isFrozen.Store(true)
	observer.waitForMembers()
	if remaining := time.Until(*validUntil.Load()); remaining > 0 {
		t.Fatalf("the registration expired %v before validUntil", remaining)
	}
	link.isFrozen.Store(false)
	observer.waitForMembers(1)
	deregister()
	assertEqual(t, time.Time{}, *validUntil.Load())
}
