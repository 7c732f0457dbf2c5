package cellrouter

import "testing"

func TestNoModelIsUnknownBeforeTheFirstTable(t *testing.T) {
	if New().IsModelUnknown("any") {
		t.Error("a router without cells knows that no node serves the model")
	}
}
