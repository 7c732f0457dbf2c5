package api

import (
	"time"

	"github.com/caldera-inference/tandem/internal/member/tenant"
	"github.com/caldera-inference/tandem/internal/store/sessionstore"
)

func (e storeEnvironment) GetIdleTimeout(head *sessionstore.Header) (timeout time.Duration, isKnown bool) {
	tenantName, _ := tenant.SplitKey(head.Key)
	policy, isComplete := e.service.config.Retention.GetPolicy(sessionstore.IsDocument(head.Key))
	return policy.GetIdleTimeout(tenantName, head.IdleTimeout), isComplete
}

func (e storeEnvironment) ListPendingSessions(head *sessionstore.Header) []string {
	if !sessionstore.IsDocument(head.Key) {
		return nil
	}
	tenantName, _ := tenant.SplitKey(head.Key)
	return e.service.config.ListPendingSessions(tenant.Tenant{Name: tenantName}, head.State)
}
