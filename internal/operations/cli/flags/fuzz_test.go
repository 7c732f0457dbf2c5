package flags

import (
	"testing"

	"github.com/spf13/pflag"
)

func FuzzSet(f *testing.F) {
	for _, text := range []string{" 1.5 GiB", "1e30", "NaN", "http://a:1/, [::1]"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, value := range []pflag.Value{new(Size), new(Endpoints)} {
			if value.Set(text) != nil {
				continue
			}
			if expected := value.String(); value.Set(expected) != nil || value.String() != expected {
				t.Fatalf("%q is parsed as the %s %q, and that as %q", text, value.Type(), expected, value)
			}
		}
	})
}
