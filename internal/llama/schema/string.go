package schema

import (
	"fmt"
	"strings"

	"github.com/caldera-inference/tandem/internal/llama/grammar"
)

const (
	datePattern = `\d{4}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31)|` +
		`(\d\d(0[48]|[2468][048]|[13579][26])|([02468][048]|[13579][26])00)-02-29`
	timePattern         = `([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,12})?([Zz]|[+-]([01]\d|2[0-3]):[0-5]\d)|23:59:60Z`
	durationTimePattern = `T(\d{1,12}H(\d{1,12}M)?(\d{1,12}S)?|\d{1,12}M(\d{1,12}S)?|\d{1,12}S)`
	durationDatePattern = `\d{1,12}Y(\d{1,12}M)?(\d{1,12}D)?|\d{1,12}M(\d{1,12}D)?|\d{1,12}D`
	labelPattern        = `[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?`
	octetPattern        = `(25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)`
	ipv4Pattern         = octetPattern + `(\.` + octetPattern + `){3}`
	atomPattern         = "[\\w!#$%&'*+/=?^`{|}~-]"
	uriCharacterPattern = `([\w.~!$&'()*+,;=:@-]|%[0-9a-fA-F]{2})`
)

// stringFormat is a pattern for whole strings, and their largest length.
type stringFormat struct {
	source    string
	maxLength int
}

// stringFormats follows the RFCs that JSON Schema cites.
var stringFormats = map[string]stringFormat{
	"date":      {datePattern, grammar.Unbounded},
	"time":      {timePattern, grammar.Unbounded},
	"date-time": {"(" + datePattern + ")[Tt](" + timePattern + ")", grammar.Unbounded},
	"duration":  {`P(\d{1,12}W|(` + durationDatePattern + `)(` + durationTimePattern + `)?|` + durationTimePattern + `)`, grammar.Unbounded},
	"hostname":  {labelPattern + `(\.` + labelPattern + `)*`, 253},
	"email":     {formatMailboxPattern() + `@` + labelPattern + `(\.` + labelPattern + `)*`, 254},
	"uri":       {formatURIPattern(), grammar.Unbounded},
	"ipv4":      {ipv4Pattern, grammar.Unbounded},
	"ipv6":      {formatIPv6Pattern(), grammar.Unbounded},
	"uuid":      {`[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}`, grammar.Unbounded},
}

// formatMailboxPattern has at most 64 characters, among which no dot is first, last or repeated.
func formatMailboxPattern() string {
	return fmt.Sprintf(`(%s{1,64}|%[1]s(\.?%[1]s){0,31}|%[1]s{1,20}(\.%[1]s{1,21}){1,2})`, atomPattern)
}

// formatIPv6Pattern has an option without "::", and one for each number of groups before it.
func formatIPv6Pattern() string {
	const group = `[0-9a-fA-F]{1,4}`
	options := []string{fmt.Sprintf(`(%s:){6}(%[1]s:%[1]s|%s)`, group, ipv4Pattern)}
	for count := range 8 {
		before := strings.TrimSuffix(strings.Repeat(group+":", count), ":")
		after := ""
		if count < 7 {
			after += fmt.Sprintf(`|(%s:){0,%d}%[1]s`, group, 6-count)
		}
		if count < 6 {
			after += fmt.Sprintf(`|(%s:){0,%d}%s`, group, 5-count, ipv4Pattern)
		}
		options = append(options, before+"::("+after+")")
	}
	return strings.Join(options, "|")
}

func formatURIPattern() string {
	const segments = `(/` + uriCharacterPattern + `*)*`
	const text = `(` + uriCharacterPattern + `|[/?])*`
	authority := `(([\w.~!$&'()*+,;=:-]|%[0-9a-fA-F]{2}){0,256}@)?([\w.~!$&'()*+,;=-]*|\[(` + formatIPv6Pattern() + `)])(:\d{0,5})?`
	return `[a-zA-Z][a-zA-Z0-9+.-]{0,31}:(//` + authority + segments + `|/?(` + uriCharacterPattern + `+` + segments + `)?)(\?` + text + `)?(#` + text + `)?`
}

func (c *compiler) compileString(schema object) expression {
	minLength := c.getCount(schema, "minLength", 0)
	maxLength := c.getCount(schema, "maxLength", grammar.Unbounded)
	if source := getKeyword[string](c, schema, "pattern"); source != "" && c.consumeParseSteps(source) {
		parsed, err := parsePattern(source)
		if err == nil {
			return c.compileMatches(parsed, minLength, maxLength)
		}
		c.reportUnenforceable(fmt.Sprintf("the pattern %.80q: %v", source, err))
	}
	// A format is an annotation, so it yields to the lengths.
	if format, isKnown := stringFormats[getKeyword[string](c, schema, "format")]; isKnown && c.isStrict {
		if result := c.compileFormat(format, minLength, min(maxLength, format.maxLength)); result != grammar.Nothing {
			return result
		}
	}
	return c.quoted(c.Repeat(c.character, minLength, maxLength))
}

func (c *compiler) compileFormat(format stringFormat, minLength, maxLength int) expression {
	return compileCached(c.formats, fmt.Sprint(minLength, maxLength, format.source), func() expression {
		parsed, err := parsePattern("^(?:" + format.source + ")$")
		if err != nil {
			panic(fmt.Sprintf("parse the format pattern %q: %v", format.source, err))
		}
		return c.compileMatches(parsed, minLength, maxLength)
	})
}
