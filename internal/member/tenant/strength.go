package tenant

import (
	"crypto/rand"
	"encoding/hex"
	"regexp"
	"strings"
	"unicode"
)

// The lower limits on an API key. 16 random hexadecimal digits meet them.
const (
	minKeySize          = 16
	minKeyBits          = 48
	minUnpredictedCount = 10
)

// The estimated entropy of a key's parts.
const (
	digitBits     = 3.3
	letterBits    = 4.7
	symbolBits    = 5
	separatorBits = 2
	wordBits      = 14
	// textLetterBits applies to a run of letters that could be several words.
	textLetterBits = 2
)

var (
	// predictablePattern matches what titles, comments and placeholders consist of.
	predictablePattern = regexp.MustCompile(`^\$[A-Z_0-9]+$|^[A-Z_]+=|(?i)` + strings.Join([]string{
		`^\$?[<{(\[%][a-z_.-]+\d?[>})\]%]$`, `^[a-z]+://.*`, `^[\w.+-]+@[\w-]+\.[a-z.]+$`, `\d{4}-\d\d-\d\d(t[\d:.]+z?)?`,
		`api|keys|prod(uction)?|staging|tenants?|customers?|gateways?|tandem|bearer|authorization`,
		`your|here|example|sample|change|replace|insert|placeholder|password|qwerty(uiop)?|asdf(ghjkl)?`,
	}, "|"))
	// segmentPattern matches a number, a run of letters that could be one word, or a symbol.
	segmentPattern         = regexp.MustCompile(`[0-9]+|[A-Z]?[a-z]+|[A-Z]+|[^ ]`)
	unpronounceablePattern = regexp.MustCompile(`(?i)[^aeiouy]{5}|^[^aeiouy]{4}|q[^u]|[jvz][^aeiouy]|[^aeiouyn][jxz]|^[a-f]+$|.{24}`)
)

// GenerateKey returns an API key with 192 random bits.
func GenerateKey() string {
	secret := make([]byte, 24)
	rand.Read(secret)
	return "sk-" + hex.EncodeToString(secret)
}

// isGuessable reports whether key is short, repetitive, a placeholder or a few
// words. It detects text that was never meant as a secret, and cannot prove that a
// key is random.
func isGuessable(key string) bool {
	return len(key) < minKeySize || countUnpredicted(key) < minUnpredictedCount || estimateBits(key) < minKeyBits
}

// countUnpredicted counts the characters that continue neither a run, such as "aaa"
// or "123", nor a repetition of an earlier part.
func countUnpredicted(key string) int {
	count := 1
	for index := 1; index < len(key); index++ {
		step := int(key[index]) - int(key[index-1])
		continuesRun := index > 1 && step == int(key[index-1])-int(key[index-2])
		if !continuesRun && !strings.Contains(key[:index], key[index-1:index+1]) {
			count++
		}
	}
	return count
}

func estimateBits(key string) (bits float64) {
	for _, segment := range segmentPattern.FindAllString(predictablePattern.ReplaceAllString(key, " "), -1) {
		size := float64(len(segment))
		switch {
		case unicode.IsDigit(rune(segment[0])):
			bits += size * digitBits
		case strings.ContainsAny(segment, "._-"):
			bits += separatorBits
		case !unicode.IsLetter(rune(segment[0])):
			bits += symbolBits
		case unpronounceablePattern.MatchString(segment):
			bits += size * letterBits
		default:
			bits += min(size*letterBits, max(wordBits, size*textLetterBits))
		}
	}
	return bits
}
