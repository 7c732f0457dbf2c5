package api

import (
	"cmp"

	"github.com/caldera-inference/tandem/internal/member/usage"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

// RecordUsage writes what the nodes would have. Its time is the object's, so that both belong to one period.
func (e storeEnvironment) RecordUsage(session *sessionstore.Session) {
	turn := session.Log.GetLastTurn()
	request, done := session.Log.ReadRequest(turn), session.Log.ReadDone(turn)
	if !done.IsBilled() {
		return
	}
	e.service.config.Usage.AddRecord(usage.Record{
		Time: session.UsedAt, UID: cmp.Or(request.KeyedBillID, session.Head.Writer), After: turn.After, Key: session.Head.Key,
		Model: session.Log.GetModel(), RequestID: request.Trace.RequestID, Tier: turn.Tier, Outcome: cmp.Or(string(done.GetErrorCode()), done.Reason.String()),
		InputTokens: done.InputTokens, CachedTokens: done.CachedTokens, OutputTokens: done.OutputTokens, IsCopy: true,
	})
}
