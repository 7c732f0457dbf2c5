package tenant

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestReservationOutlastsItsTurn(t *testing.T) {
	for _, endsBeforeReservation := range []bool{false, true} {
		ledger, owner := NewLedger(1), Tenant{Name: "acme", Quota: Usage{Streams: 1}}
		expectAdmission := func(turn Turn, expected bool) {
			t.Helper()
			admission, err := ledger.AdmitTurn(owner, turn)
			if (err == nil) != expected {
				t.Fatalf("with endsBeforeReservation %t, the error for %+v is %v", endsBeforeReservation, turn, err)
			}
			if expected {
				admission.Release()
			}
		}
		first, _ := ledger.AdmitTurn(owner, Turn{Key: "acme/first"})
		first.Accept(&wire.Reply{Key: "acme/first"})
		if endsBeforeReservation {
			ledger.FinishTurn("acme/first", 0, 1)
		}
		reservation := first.ReserveStream()
		ledger.FinishTurn("acme/first", 0, 1)
		first.Release()
		expectAdmission(Turn{Key: "acme/other"}, false)
		expectAdmission(Turn{Key: "acme/second", HasStream: true}, true)
		reservation.Release()
		reservation.Release()
		if remaining := ledger.GetRemaining(owner).Streams; remaining != 1 {
			t.Errorf("%d streams remain, expected 1", remaining)
		}
	}
}
