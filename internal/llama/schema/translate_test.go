package schema

import "testing"

func TestTranslatePattern(t *testing.T) {
	for source, expected := range map[string]string{
		`\u0041\d`:     `\x{41}\d`,
		`\\u0041`:      `\\u0041`,
		`\\\u0041`:     `\\\x{41}`,
		`\uD83D\ude00`: `\x{1f600}`,
		`\u0041\u0042`: `\x{41}\x{42}`,
	} {
		if actual := translatePattern(source); actual != expected {
			t.Errorf("%s becomes %s, expected %s", source, actual, expected)
		}
	}
}
