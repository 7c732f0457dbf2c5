package overview

import (
	"cmp"
	"context"
	"net/url"
	"slices"

	"github.com/caldera-inference/tandem/internal/member/history"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// collectSessionEvents asks all of members, because the directory names neither a
// session's former nodes nor its gateways.
func (c *Collector) collectSessionEvents(ctx context.Context, members []*wire.Member, key string) []history.Event {
	lists := make([][]history.Event, len(members))
	runQueries(len(members), c.concurrency, func(index int) {
		_ = queryMember(ctx, c.client, members[index].AdminURL, EventsPath+"?key="+url.QueryEscape(key), &lists[index]) // See Session.Events.
	})
	events := append([]history.Event{}, slices.Concat(lists...)...)
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Epoch, b.Epoch)) })
	for index := range events {
		if events[index].Kind == history.Pause {
			explainPause(&events[index], events)
		}
	}
	return events
}

// explainPause gives a gateway's pause the cause and peer of the first reconfiguration
// that happened during it or started its epoch.
func explainPause(pause *history.Event, events []history.Event) {
	pause.Cause = "unknown"
	for _, event := range events {
		isReconfiguration := event.Kind == history.Failover || event.Kind == history.Move
		isDuringPause := event.Epoch < pause.Epoch && pause.Time.Sub(event.Time).Seconds() <= pause.Seconds
		if isReconfiguration && (isDuringPause || event.Epoch == pause.Epoch) {
			pause.Cause, pause.Peer = event.Cause, event.Peer
			return
		}
	}
}
