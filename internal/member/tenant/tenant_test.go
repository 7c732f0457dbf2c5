package tenant

import (
	"log/slog"
	"strings"
	"testing"
)

func TestKeyIsLoggedAsSessionAndTenant(t *testing.T) {
	for key, expected := range map[string]string{
		Tenant{Name: "acme"}.MakeKey("a"): `,"session":"a","tenant":"acme"}`,
		Tenant{}.MakeKey("a"):             `,"session":"a"}`,
		"":                                `}`,
	} {
		var line strings.Builder
		slog.New(slog.NewJSONHandler(&line, nil)).Info("event", DescribeKey(key))
		if !strings.HasSuffix(line.String(), `"msg":"event"`+expected+"\n") {
			t.Errorf("key %q is logged as %s, expected the suffix %s", key, line.String(), expected)
		}
	}
}
