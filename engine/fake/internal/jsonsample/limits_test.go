package jsonsample

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestLongLocationsAreRefused(t *testing.T) {
	text := fmt.Sprintf(`{"properties":{%q:{"allOf":[%s{}]}}}`, strings.Repeat("a", 30_000), strings.Repeat(`{"type":5},`, 200))
	if _, err := Compile([]byte(text)); err == nil || len(err.Error()) > 200 {
		t.Errorf("error is %.200v, expected a short refusal", err)
	}
}

func TestPropertyPatternsCountAsSteps(t *testing.T) {
	patterns := make([]string, 1000)
	for index := range patterns {
		patterns[index] = fmt.Sprintf(`"^%d[a-z]{8}$":true`, index)
	}
	result := make(chan error, 1)
	go func() {
		_, err := Compile([]byte(`{"type":"object","minProperties":40000,"patternProperties":{` + strings.Join(patterns, ",") + `}}`))
		result <- err
	}()
	select {
	case err := <-result:
		if err == nil {
			t.Error("Compile found a value with 40,000 properties")
		}
	case <-time.After(20 * time.Second):
		t.Error("Compile has not returned after 20 s")
	}
}
