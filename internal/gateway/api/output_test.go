package api

import (
	"net/http"
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestOutputIsLimitedForEachRequestAndTenant(t *testing.T) {
	shares := newShareTable()
	newCharge := func(tenantName string) *outputCharge {
		return &outputCharge{account: &shares.getShare(tenantName).outputMemory}
	}
	first, second := newCharge("acme"), newCharge("acme")
	if err := first.addBytes(MaxOutputSize); err != nil {
		t.Fatalf("the largest output gets %v", err)
	}
	if err := first.addBytes(1); err == nil || err.Status != http.StatusBadRequest {
		t.Errorf("a larger output gets %v, expected status 400", err)
	}
	if err := second.addBytes(100 << 20); err == nil || err.Code != wire.CodeNoCapacity {
		t.Errorf("the tenant's second request gets %v, expected no_capacity", err)
	}
	if err := newCharge("other").addBytes(10 << 20); err != nil {
		t.Errorf("another tenant's request gets %v", err)
	}
	first.release()
	if err := second.addBytes(100 << 20); err != nil {
		t.Errorf("after the first has ended, the second request gets %v", err)
	}
}

func TestBodyIsChargedAgainAfterItsWait(t *testing.T) {
	charge := bodyCharge{account: &newShareTable().getShare("acme").bodyMemory}
	_ = charge.addBytes(largeBodySize)
	expected := charge.account.held
	charge.limitBytes(0)
	if charge.restoreBytes(largeBodySize); charge.account.held != expected {
		t.Errorf("the account holds %d bytes, expected %d", charge.account.held, expected)
	}
	if charge.release(); charge.account.held != 0 {
		t.Errorf("after the release, the account holds %d bytes", charge.account.held)
	}
}
