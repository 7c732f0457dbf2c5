package tenant

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/docker/go-units"
	"github.com/xhit/go-str2duration/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

const (
	digestPrefix = "sha256:"
	maxNameSize  = 128
	// maxQuota keeps sums of usage far from overflow.
	maxQuota = 1 << 60
)

var (
	keyPattern  = regexp.MustCompile(`^[!-~]+$`)
	namePattern = regexp.MustCompile(`^[A-Za-z0-9._@-]+$`)
	// punctuatedPattern matches a key in quotes or before a separator. These habits from
	// other formats would silently become part of the key.
	punctuatedPattern = regexp.MustCompile(`^((".{16,}"|'.{16,}')[,;:]?|["'][\w+/=.-]{16,}|[\w+/=.-]{16,}["',;:])$`)
	// wordsPattern matches a name such as acme-research-eu-west-1.
	wordsPattern = regexp.MustCompile(`^[A-Z]?[a-z]+([._@-]([A-Z]?[a-z]+|[0-9]{1,4}))+$`)
)

type digest = [sha256.Size]byte

// Keys is an immutable set of API keys. It holds only their digests, so the
// duration of a lookup reveals nothing about a key.
type Keys struct {
	tenants       map[digest]*Tenant
	tenantsByName map[string]*Tenant
	// isUnchecked marks the keys that the file gave as digests. FindTenant is the first
	// to see them, and refuses the guessable ones.
	isUnchecked map[digest]bool
	// listedKeys holds what may be a key on each line, even on an invalid one.
	listedKeys []listedKey
	// hasKeyLine reports that some line starts with a valid key and tenant name.
	hasKeyLine bool
	// invalidLineCount counts the invalid lines. optionErrors has the tenant's name and the key of those whose only fault
	// is an option.
	invalidLineCount int
	optionErrors     []optionError
}

type optionError struct {
	name   string
	digest digest
}

type listedKey struct {
	digest digest
	// precedingField is set for a second field, which is a key only after the name of its tenant.
	precedingField string
}

// ParseKeys reads lines of the form
//
//	KEY TENANT [streams=N] [context-bytes=SIZE] [stored-bytes=SIZE] [idle-timeout=DURATION] [protection=full|log]
//		[tier=flex|default|priority] [# comment]
//
// where KEY is an API key, or "sha256:" and its digest in hexadecimal. It returns the
// keys of all valid lines, and the error of the first other line. An error names a line
// and a field but never quotes them, because they may hold a key.
func ParseKeys(content []byte) (keys *Keys, firstError error) {
	keys = &Keys{tenants: map[digest]*Tenant{}, tenantsByName: map[string]*Tenant{}, isUnchecked: map[digest]bool{}}
	// The decoder replaces invalid bytes instead of failing.
	text, _, _ := transform.String(unicode.BOMOverride(unicode.UTF8.NewDecoder()), string(content))
	text = strings.NewReplacer("\ufeff", "", "\r\n", "\n", "\r", "\n").Replace(text)
	for index, line := range strings.Split(text, "\n") {
		if err := keys.parseLine(line); err != nil {
			keys.invalidLineCount++
			firstError = cmp.Or(firstError, fmt.Errorf("line %d: %w", index+1, err))
		}
	}
	return keys, firstError
}

// inheritKeys gives each key on an invalid line its tenant from previous.
func (k *Keys) inheritKeys(previous *Keys) {
	for _, listed := range k.listedKeys {
		earlier := previous.tenants[listed.digest]
		if earlier != nil && k.tenants[listed.digest] == nil && cmp.Or(listed.precedingField, earlier.Name) == earlier.Name {
			k.addKey(listed.digest, cmp.Or(k.tenantsByName[earlier.Name], &Tenant{Name: earlier.Name}), previous.isUnchecked[listed.digest])
		}
	}
}

// recordListedKey adds field to listedKeys, as it is and without the punctuation of punctuatedPattern.
func (k *Keys) recordListedKey(field, precedingField string) {
	for _, text := range []string{field, strings.Trim(strings.TrimRight(field, ",;:"), `"'`)} {
		if keyDigest, err := parseKey(text); err == nil {
			k.listedKeys = append(k.listedKeys, listedKey{keyDigest, precedingField})
		}
	}
}

func (k *Keys) addKey(keyDigest digest, tenant *Tenant, isUnchecked bool) {
	k.tenantsByName[tenant.Name] = tenant
	k.tenants[keyDigest] = tenant
	k.isUnchecked[keyDigest] = isUnchecked
}

// inheritQuotas fills each omitted quota, and an omitted protection or tier, from previous. It skips the tenants to
// which no invalid line can belong.
func (k *Keys) inheritQuotas(previous *Keys) {
	hasInvalidLine := map[string]bool{}
	for _, line := range k.optionErrors {
		hasInvalidLine[line.name], hasInvalidLine[cmp.Or(previous.tenants[line.digest], &Tenant{}).Name] = true, true
	}
	hasUnknownLine := k.invalidLineCount > len(k.optionErrors)
	for name, tenant := range k.tenantsByName {
		if earlier := previous.tenantsByName[name]; earlier != nil && (hasInvalidLine[name] || hasUnknownLine) {
			tenant.Quota.Streams = cmp.Or(tenant.Quota.Streams, earlier.Quota.Streams)
			tenant.Quota.ContextBytes = cmp.Or(tenant.Quota.ContextBytes, earlier.Quota.ContextBytes)
			tenant.StoredBytes = cmp.Or(tenant.StoredBytes, earlier.StoredBytes)
			tenant.IdleTimeout = cmp.Or(tenant.IdleTimeout, earlier.IdleTimeout)
			tenant.Protection = cmp.Or(tenant.Protection, earlier.Protection)
			if !tenant.hasTier {
				tenant.Tier, tenant.hasTier = earlier.Tier, earlier.hasTier
			}
		}
	}
}

// GetIdleTimeout returns the Tenant.IdleTimeout of the tenant with name, or 0 if that has no key or k is nil.
func (k *Keys) GetIdleTimeout(name string) time.Duration {
	if k == nil || k.tenantsByName[name] == nil {
		return 0
	}
	return k.tenantsByName[name].IdleTimeout
}

// GetIdleTimeouts returns the Tenant.IdleTimeout of each tenant that has a key. k may be nil.
func (k *Keys) GetIdleTimeouts() map[string]time.Duration {
	timeouts := map[string]time.Duration{}
	if k != nil {
		for name, tenant := range k.tenantsByName {
			timeouts[name] = tenant.IdleTimeout
		}
	}
	return timeouts
}

// FindTenant returns the tenant that apiKey belongs to.
func (k *Keys) FindTenant(apiKey string) (Tenant, bool) {
	keyDigest := sha256.Sum256([]byte(apiKey))
	tenant, found := k.tenants[keyDigest]
	if !found || k.isUnchecked[keyDigest] && isGuessable(apiKey) {
		return Tenant{}, false
	}
	return *tenant, true
}

func (k *Keys) parseLine(line string) error {
	var fields []string
	for field := range strings.FieldsSeq(line) {
		if strings.HasPrefix(field, "#") {
			break
		}
		fields = append(fields, field)
	}
	if len(fields) == 0 {
		return nil
	}
	k.recordListedKey(fields[0], "")
	if len(fields) == 1 {
		return errors.New("expected a key and a tenant name, separated by white space; a comment starts with #")
	}
	k.recordListedKey(fields[1], fields[0])
	keyDigest, err := parseKey(fields[0])
	if err != nil {
		return err
	}
	name := fields[1]
	if len(name) > maxNameSize || !namePattern.MatchString(name) {
		return fmt.Errorf("the tenant name (field 2) must be 1 to %d of the characters A-Z a-z 0-9 . _ @ -", maxNameSize)
	}
	isDigest := strings.HasPrefix(strings.ToLower(fields[0]), digestPrefix)
	if !isDigest && isGuessable(fields[0]) {
		return fmt.Errorf("the key (field 1) could be guessed: a line is KEY TENANT, a key has at least %d random characters "+
			"('tandem keygen' prints one), and a comment starts with #", minKeySize)
	}
	if wordsPattern.MatchString(fields[0]) && !wordsPattern.MatchString(name) && !isGuessable(name) {
		return errors.New("field 1 looks like a tenant name and field 2 like a key, but the order is KEY TENANT")
	}
	k.hasKeyLine = true
	if earlier := k.tenants[keyDigest]; earlier != nil && earlier.Name != name {
		return errors.New("an earlier line gives the same key to another tenant")
	}
	tenant := cmp.Or(k.tenantsByName[name], &Tenant{Name: strings.Clone(name)})
	parsed := *tenant
	for index, field := range fields[2:] {
		if err := parseOption(field, &parsed); err != nil {
			k.optionErrors = append(k.optionErrors, optionError{name, keyDigest})
			return fmt.Errorf("field %d: %w", index+3, err)
		}
	}
	*tenant = parsed
	k.addKey(keyDigest, tenant, isDigest)
	return nil
}

func parseKey(field string) (digest, error) {
	if encoded, found := strings.CutPrefix(strings.ToLower(field), digestPrefix); found {
		decoded, err := hex.DecodeString(encoded)
		if err != nil || len(decoded) != sha256.Size {
			return digest{}, fmt.Errorf("%q must be followed by 64 hexadecimal digits", digestPrefix)
		}
		return digest(decoded), nil
	}
	if !keyPattern.MatchString(field) || punctuatedPattern.MatchString(field) {
		return digest{}, errors.New("the key (field 1) must be printable ASCII, without quotes or a trailing comma, semicolon or colon; a line is KEY TENANT")
	}
	return sha256.Sum256([]byte(field)), nil
}

func parseOption(field string, tenant *Tenant) error {
	name, text, _ := strings.Cut(strings.ToLower(field), "=")
	if name == "tier" {
		return parseTier(text, tenant)
	}
	if _, unchanged, _ := strings.Cut(field, "="); (name == "idle-timeout" || name == "idle_timeout") && strings.Contains(unchanged, "M") {
		return errors.New("idle-timeout has the ambiguous unit M; write months in days, as in idle-timeout=180d, or minutes as m")
	}
	if name != "protection" {
		return parseQuota(name, text, tenant)
	}
	earlier := tenant.Protection
	if err := tenant.Protection.Set(text); err != nil || earlier == "" || earlier == tenant.Protection {
		return err
	}
	return fmt.Errorf("protection differs from the tenant's earlier value %s", earlier)
}

func parseTier(text string, tenant *Tenant) error {
	tier, isValid := wire.ParseTier(text)
	if !isValid {
		return errors.New("tier must be flex, default or priority")
	}
	if tenant.hasTier && tenant.Tier != tier {
		return fmt.Errorf("tier differs from the tenant's earlier value %v", tenant.Tier)
	}
	tenant.Tier, tenant.hasTier = tier, true
	return nil
}

func parseQuota(name, text string, tenant *Tenant) error {
	var (
		limit    *int64
		value    int64
		err      error
		expected string
	)
	switch name {
	case "streams":
		limit, expected = &tenant.Quota.Streams, "integer, as in streams=100"
		value, err = strconv.ParseInt(text, 10, 64)
	case "context-bytes", "context_bytes":
		limit, expected = &tenant.Quota.ContextBytes, "size, as in context-bytes=4GiB"
		value, err = units.RAMInBytes(text)
	case "stored-bytes", "stored_bytes":
		limit, expected = &tenant.StoredBytes, "size, as in stored-bytes=100GiB"
		value, err = units.RAMInBytes(text)
	case "idle-timeout", "idle_timeout":
		return parseIdleTimeout(text, &tenant.IdleTimeout)
	default:
		return errors.New("expected streams=N, context-bytes=SIZE, stored-bytes=SIZE, idle-timeout=DURATION, protection=full|log or tier=flex|default|priority, without white space inside")
	}
	if err != nil || value <= 0 || value > maxQuota {
		return fmt.Errorf("%s must be a positive %s; omit it for no limit", name, expected)
	}
	if *limit != 0 && *limit != value {
		return fmt.Errorf("%s differs from the tenant's earlier value %d", name, *limit)
	}
	*limit = value
	return nil
}

func parseIdleTimeout(text string, timeout *time.Duration) error {
	value, err := str2duration.ParseDuration(text)
	if err != nil || value <= 0 || value > maxQuota {
		return errors.New("idle-timeout must be a positive duration of at most 36 years, as in idle-timeout=90d or idle-timeout=12h")
	}
	if *timeout != 0 && *timeout != value {
		return fmt.Errorf("idle-timeout differs from the tenant's earlier value %v", *timeout)
	}
	*timeout = value
	return nil
}
