package sessionstore

import (
	"encoding/base32"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/caldera-inference/tandem/internal/member/tenant"
)

// RootPrefix starts the key of every object of a session.
const RootPrefix = "sessions/"

// ShardCount is the number of prefixes among which a tenant's sessions are divided.
const ShardCount = 256

// nameEncoding has one case, because some file systems ignore case.
var nameEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// encodeName returns a segment for a tenant's name or a session ID. A short lowercase name stays
// readable. No two names have the same segment, and none has a slash or a dot.
func encodeName(name string) string {
	if name != "" && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_-") == "" {
		return name
	}
	return "=" + nameEncoding.EncodeToString([]byte(name))
}

func decodeName(segment string) string {
	encoded, isEncoded := strings.CutPrefix(segment, "=")
	if !isEncoded {
		return segment
	}
	name, _ := nameEncoding.DecodeString(encoded) // ParseObjectKey encodes the result again.
	return string(name)
}

// FormatTenantPrefix returns the prefix of all objects of the tenant's sessions.
func FormatTenantPrefix(tenantName string) string { return RootPrefix + encodeName(tenantName) + "/" }

// FormatShardPrefix returns the prefix of one of the tenant's ShardCount shards.
func FormatShardPrefix(tenantName string, shard int) string {
	return fmt.Sprintf("%s%02x/", FormatTenantPrefix(tenantName), shard)
}

// FormatSessionPrefix returns the prefix of the objects for the session key, which is a wire.Request.Key.
func FormatSessionPrefix(key string) string {
	tenantName, sessionID := tenant.SplitKey(key)
	return FormatShardPrefix(tenantName, int(crc32.ChecksumIEEE([]byte(sessionID))%ShardCount)) + encodeName(sessionID) + "/"
}

// FormatObjectKey returns the key of the object with sequence. The keys of a session sort by that number.
func FormatObjectKey(key string, sequence uint64) string {
	return fmt.Sprintf("%s%010d", FormatSessionPrefix(key), sequence)
}

// ParseObjectKey is the inverse of FormatObjectKey.
func ParseObjectKey(objectKey string) (key string, sequence uint64, isValid bool) {
	segments := strings.Split(objectKey, "/")
	if len(segments) != 5 {
		return "", 0, false
	}
	key = tenant.Tenant{Name: decodeName(segments[1])}.MakeKey(decodeName(segments[3]))
	sequence, _ = strconv.ParseUint(segments[4], 10, 64)
	return key, sequence, sequence > 0 && FormatObjectKey(key, sequence) == objectKey
}
