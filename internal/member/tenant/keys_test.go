package tenant

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestParseKeysAcceptsCommonForms(t *testing.T) {
	expected := Tenant{Name: "acme", Quota: Usage{Streams: 3, ContextBytes: 4 << 30}}
	for name, content := range map[string]string{
		"plain":           "sk-secret-7f3a9c1e5b82d4 acme streams=3 context-bytes=4GiB\n",
		"windows":         "\ufeff# keys\r\n\r\nsk-secret-7f3a9c1e5b82d4 acme streams=3 context-bytes=4G\r\n",
		"latin-1 comment": "# caf\xe9\nsk-secret-7f3a9c1e5b82d4 acme streams=3 context-bytes=4G",
		"utf-16":          "\xfe\xff\x00" + strings.Join(strings.Split("sk-secret-7f3a9c1e5b82d4 acme streams=3 context-bytes=4G", ""), "\x00"),
		"tabs and case":   "\tsk-secret-7f3a9c1e5b82d4\tacme  Context_Bytes=4gb STREAMS=3 # production",
		"digest":          fmt.Sprintf("SHA256:%X acme streams=3 context-bytes=4294967296", sha256.Sum256([]byte("sk-secret-7f3a9c1e5b82d4"))),
		"quota elsewhere": "sk-secret-7f3a9c1e5b82d4 acme streams=3\nsk-other-7f3a9c1e5b82d4 acme streams=3 context-bytes=4096M\n",
	} {
		t.Run(name, func(t *testing.T) {
			keys, err := ParseKeys([]byte(content))
			if err != nil {
				t.Fatal(err)
			}
			if actual, _ := keys.FindTenant("sk-secret-7f3a9c1e5b82d4"); actual != expected {
				t.Errorf("tenant is %+v, expected %+v", actual, expected)
			}
			for _, invalidKey := range []string{"", "acme", "SK-SECRET-7F3A9C1E5B82D4", strings.Fields(content)[0] + "x"} {
				if _, found := keys.FindTenant(invalidKey); found {
					t.Errorf("key %q was accepted", invalidKey)
				}
			}
		})
	}
}

func TestParseKeysNamesLineButNotKey(t *testing.T) {
	for line, expected := range map[string]string{
		"secret-7f3a9c1e5b82d4":                                     "a key and a tenant name",
		"secret-7f3a9c1e5b82d4,acme":                                "a key and a tenant name",
		"secret-7f3a9c1e5b82d4, acme":                               "field 1",
		`"secret-7f3a9c1e5b82d4" acme`:                              "field 1",
		"acme secret-7f3a9c1e5b82d4/1":                              "field 2",
		"secret-7f3a9c1e5b82d4 streams=3":                           "field 2",
		"sha256:secret-7f3a9c1e5b82d4 acme":                         "64 hexadecimal digits",
		"key-7f3a9c1e5b82d4 acme secret-7f3a9c1e5b82d4":             "field 3",
		"secret-7f3a9c1e5b82d4 acme streams=0":                      "positive integer",
		"secret-7f3a9c1e5b82d4 acme streams=secret-7f3a9c1e5b82d4":  "positive integer",
		"secret-7f3a9c1e5b82d4 acme context-bytes=4 GiB":            "field 4",
		"secret-7f3a9c1e5b82d4 acme context-bytes=9999999PB":        "positive size",
		"secret-7f3a9c1e5b82d4 first streams=2":                     "earlier value 1",
		"secret-7f3a9c1e5b82d4 acme protection=secret":              "full or log",
		"secret-7f3a9c1e5b82d4 acme protection=log Protection=FULL": "earlier value log",
		"secret-7f3a9c1e5b82d4 acme tier=secret":                    "flex, default or priority",
		"secret-7f3a9c1e5b82d4 acme tier=default Tier=FLEX":         "earlier value default",
		"first-secret-7f3a9c1e5b82d4 acme":                          "another tenant",
	} {
		_, err := ParseKeys([]byte("first-secret-7f3a9c1e5b82d4 first streams=1\r\n" + line))
		message := fmt.Sprint(err)
		if !strings.HasPrefix(message, "line 2: ") || !strings.Contains(message, expected) || strings.Contains(message, "secret") {
			t.Errorf("line %q: error is %q, expected line 2 and %q", line, message, expected)
		}
	}
}

func FuzzParseKeys(f *testing.F) {
	f.Add([]byte("key-7f3a9c1e5b82d4 acme streams=3 context-bytes=1.5G # comment\r\nsha256:00 b"))
	f.Fuzz(func(t *testing.T, content []byte) {
		keys, err := ParseKeys(content)
		if err != nil {
			return
		}
		for _, tenant := range keys.tenants {
			name, sessionID := SplitKey(tenant.MakeKey("id"))
			if name == "" || sessionID != "id" || tenant.Quota.Streams < 0 || tenant.Quota.ContextBytes < 0 {
				t.Fatalf("invalid tenant %+v", tenant)
			}
		}
	})
}

func TestKeyFileReload(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	writeFile := func(content string) {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, nil))
	writeFile("# no keys\n")
	if _, err := LoadKeyFile(path, logger); err == nil {
		t.Fatal("a file without keys was accepted at startup")
	}
	writeFile("old-secret-7f3a9c1e5b82d4 acme streams=3\n")
	file, err := LoadKeyFile(path, logger)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		name, content string
		pollCount     int
		validKey      string
	}{
		{"being overwritten", "", 1, "old-secret-7f3a9c1e5b82d4"},
		{"malformed", "\nthird-secret-7f3a9c1e5b82d4 acme streams=x\nnew-secret-7f3a9c1e5b82d4 acme\n", 5, "new-secret-7f3a9c1e5b82d4"},
		{"rotated", "new-secret-7f3a9c1e5b82d4 acme\n", 2, "new-secret-7f3a9c1e5b82d4"},
		{"last key revoked", "", 2, ""},
	} {
		writeFile(step.content)
		for range step.pollCount {
			file.pollFile()
		}
		tenant, _ := file.FindTenant("new-secret-7f3a9c1e5b82d4")
		if isMalformed := step.name == "malformed"; (file.GetError() != "") != isMalformed || (tenant.Quota.Streams == 3) != isMalformed {
			t.Errorf("%s: error is %q and quota is %+v", step.name, file.GetError(), tenant.Quota)
		}
		for _, key := range []string{"old-secret-7f3a9c1e5b82d4", "new-secret-7f3a9c1e5b82d4"} {
			if _, found := file.FindTenant(key); found != (key == step.validKey) {
				t.Errorf("%s: validity of %s is %t", step.name, key, found)
			}
		}
	}
	if text := log.String(); strings.Count(text, "line 2") != 1 || strings.Contains(text, "secret") {
		t.Errorf("expected one error for line 2 and no key in the log:\n%s", text)
	}
}

func TestInvalidOptionKeepsOnlyItsTenantsSettings(t *testing.T) {
	const acmeLine, betaLine = "first-7f3a9c1e5b82d4 acme", "\nsecond-7f3a9c1e5b82d4 beta"
	previous, _ := ParseKeys([]byte(acmeLine + " idle-timeout=1h" + betaLine + " idle-timeout=2h"))
	keys, _ := ParseKeys([]byte(acmeLine + betaLine + " stream=5"))
	keys.inheritKeys(previous)
	keys.inheritQuotas(previous)
	if actual := fmt.Sprint(keys.GetIdleTimeouts()); actual != "map[acme:0s beta:2h0m0s]" {
		t.Errorf("the timeouts are %s, expected none for acme and 2h for beta", actual)
	}
}

func TestKeyOnInvalidLineStaysValid(t *testing.T) {
	const key, otherLine = "secret-7f3a9c1e5b82d4", "other-7f3a9c1e5b82d4 other\n"
	for content, isValid := range map[string]bool{
		key + " acme streams=1,000":                   true,
		otherLine + key:                               true,
		"other-7f3a9c1e5b82d4, other":                 false,
		key:                                           true,
		otherLine + key + ", acme":                    true,
		otherLine + `"` + key + `" acme`:              true,
		otherLine + "acme " + key:                     true,
		"<html>502 Bad Gateway</html>":                true,
		"\x00\x00\x00":                                true,
		otherLine + "// " + key + " acme":             false,
		otherLine + "revoked " + key:                  false,
		"rotated-7f3a9c1e5b82d4 acme streams=1,000\n": false,
	} {
		file := &KeyFile{path: filepath.Join(t.TempDir(), "keys"), logger: slog.New(slog.DiscardHandler)}
		for _, version := range []string{otherLine + key + " acme streams=200", content, content + "\n"} {
			if err := os.WriteFile(file.path, []byte(version), 0o600); err != nil {
				t.Fatal(err)
			}
			file.pollFile()
			file.pollFile()
		}
		tenant, isFound := file.FindTenant(key)
		if isFound != isValid || file.GetError() == "" || isFound && (tenant.Name != "acme" || tenant.Quota.Streams != 200) {
			t.Errorf("with %q, the tenant is %+v and the error %q, expected an error and validity %t", content, tenant, file.GetError(), isValid)
		}
	}
}

func TestParseKeysReadsRetentionAndStoredBytes(t *testing.T) {
	const key = "4f1c9e0b7a2d48c3b5e6"
	keys, err := ParseKeys([]byte(key + " acme idle-timeout=1d12h stored-bytes=2GiB"))
	if owner, _ := keys.FindTenant(key); err != nil || owner.IdleTimeout != 36*time.Hour || owner.StoredBytes != 2<<30 {
		t.Errorf("tenant is %+v, and the error %v", owner, err)
	}
	for _, options := range []string{"idle-timeout=30", "idle-timeout=6M", "idle-timeout=-1h", "idle-timeout=999999d", "idle-timeout=1h idle-timeout=2h", "stored-bytes=0"} {
		if _, err := ParseKeys([]byte(key + " acme " + options)); err == nil {
			t.Errorf("%s was accepted", options)
		}
	}
}
