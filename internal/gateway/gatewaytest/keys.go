package gatewaytest

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// GetAPIKey returns the key that WriteKeyFile gives to tenantName.
func GetAPIKey(tenantName string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(tenantName))) }

// WriteKeyFile returns the path of a new key file. Each of tenants is a name, which
// quotas may follow.
func WriteKeyFile(t testing.TB, tenants ...string) string {
	var content []byte
	for _, description := range tenants {
		content = fmt.Appendln(content, GetAPIKey(strings.Fields(description)[0]), description)
	}
	path := filepath.Join(t.TempDir(), "keys")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
