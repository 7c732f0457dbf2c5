package tenant

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestGuessableKeysDoNotLoad(t *testing.T) {
	for _, line := range []string{
		"// production", "Production keys", "; comment", "-- comment", "KEY TENANT", "Bearer k7Qa91xxTest0001",
		"acme k7Qa91xxTest0001", "acme-research-eu-west-1 5f1c9a07d2b84e63a1c0",
		"Internationalization team", "Production-API-keys-2027 file", "ProductionGatewayKeys below", "TANDEM_PRODUCTION_KEYS v2",
		"//////////////////// production", "==================== production", "-=-=-=-=-=-=-=-=-=-= production",
		"[internal-research-team-eu] keys", "2027-01-08T12:34:56Z rotated", "jane.doe42@caldera-inference.com owns",
		"https://wiki.caldera.com/x/8f3a documents", "OPENAI_API_KEY=test acme",
		"YOUR_API_KEY_HERE acme", "<put-the-secret-of-acme> acme", "${SECRET_TOKEN_FOR_ACME} acme", "$SECRET_TOKEN_FOR_ACME acme",
		"sk-xxxxxxxxxxxxxxxxxxxxxxxx acme", "0123456789abcdef acme", "1234567890123456 acme", "abcdefghijklmnopqrstuvwxyz acme",
		"deadbeefdeadbeefdeadbeef acme", "00000000-0000-0000-0000-000000000000 acme", "password12345678 acme", "qwertyuiopasdfghjkl acme",
	} {
		_, err := ParseKeys([]byte("k7Qa91xxTest0002 first\n" + line))
		if message := fmt.Sprint(err); !strings.HasPrefix(message, "line 2: ") || !strings.Contains(message, "KEY TENANT") {
			t.Errorf("line %q: error is %q, expected line 2 and the format", line, message)
		}
	}
}

func TestRandomKeysLoad(t *testing.T) {
	for index := range 2000 {
		secret := sha256.Sum256(fmt.Append(nil, index))
		for _, key := range []string{
			GenerateKey(), hex.EncodeToString(secret[:10]), hex.EncodeToString(secret[:24]),
			base64.StdEncoding.EncodeToString(secret[:16]), base64.RawURLEncoding.EncodeToString(secret[:]),
			base32.StdEncoding.EncodeToString(secret[:20]),
			fmt.Sprintf("%x-%x-%x-%x-%x", secret[:4], secret[4:6], secret[6:8], secret[8:10], secret[10:16]),
		} {
			if _, err := ParseKeys([]byte(key + " 3f2b8c1e-7a4d-4e9b-b6c5-0d1e2f3a4b5c")); err != nil {
				t.Errorf("key %s: %v", key, err)
			}
		}
	}
}

func TestDigestOfGuessableKeyAdmitsNobody(t *testing.T) {
	for _, key := range []string{"", "test"} {
		keys, err := ParseKeys(fmt.Appendf(nil, "sha256:%x acme", sha256.Sum256([]byte(key))))
		if err != nil {
			t.Fatal(err)
		}
		if _, found := keys.FindTenant(key); found {
			t.Errorf("key %q was accepted", key)
		}
	}
}

func TestShortestRandomKeysLoad(t *testing.T) {
	const alphanumerics = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	const keyCount = 5000
	random := rand.New(rand.NewPCG(1, 1))
	for _, symbols := range []string{"", "-_", "+/", "!@#$%^&*", "!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"} {
		alphabet, key, refusedCount := alphanumerics+symbols, make([]byte, minKeySize), 0
		for range keyCount {
			for index := range key {
				key[index] = alphabet[random.IntN(len(alphabet))]
			}
			if _, err := ParseKeys(append(key, " acme"...)); err != nil {
				refusedCount++
			}
		}
		// A random key can resemble text by chance.
		t.Logf("%d of %d keys with the symbols %q were refused", refusedCount, keyCount, symbols)
		if refusedCount > keyCount/1000 {
			t.Error("expected at most one refusal in a thousand")
		}
	}
}
