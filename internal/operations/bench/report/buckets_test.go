package report

import "testing"

func TestFormatQuantile(t *testing.T) {
	buckets := Buckets{500: 50, 1250: 95, 2000: 98, Unbounded: 100}
	for quantile, expected := range map[float64]string{0.5: "≤ 0.5 ms", 0.9: "≤ 1.25 ms", 0.99: "> 2 ms"} {
		if actual := buckets.FormatQuantile(quantile); actual != expected {
			t.Errorf("quantile %v is %q, expected %q", quantile, actual, expected)
		}
	}
}
