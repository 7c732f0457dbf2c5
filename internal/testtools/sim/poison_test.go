package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/caldera-inference/tandem/engine/fake"
	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

func TestRepeatedInputCrashesTwoTokenizers(t *testing.T) {
	for _, operation := range []wire.Operation{wire.OperationCreate, wire.OperationTurn} {
		w := newSpaciousWorld(0, 8)
		w.mode = modeMultiple
		result := w.execute(func() {
			w.startCluster()
			w.startCallAt(w.gateways[0], wire.Request{Operation: wire.OperationCreate, Key: "key", Model: fake.Model, MaxTokens: 1})
			w.runFor(time.Second)
			w.faults.count++
			for index := range 5 {
				request := wire.Request{Operation: operation, Key: "key", After: 2, Input: []byte(tokenizerPoison), MaxTokens: 1}
				if operation == wire.OperationCreate {
					request.Key, request.Model = formatKey(0, fmt.Sprint(index)), fake.Model
				}
				w.startCallAt(w.gateways[0], request)
				w.runFor(2 * time.Second)
			}
			if crashCount, refusalCount := w.counts["engine crashes"], w.counts["reply invalid_request"]; crashCount != 2 || refusalCount < 4 {
				t.Errorf("operation %d crashed %d engines and got %d final refusals, expected 2 and at least 4", operation, crashCount, refusalCount)
			}
		})
		if result.Violation != nil {
			t.Fatal(result.Violation)
		}
	}
}
