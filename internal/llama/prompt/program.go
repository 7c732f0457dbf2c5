package prompt

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"

	"github.com/ardanlabs/jinja"
)

// maxMacroDepth exceeds the nesting of real schemas. Go cannot recover from the stack overflow of an endless recursion.
const maxMacroDepth = 200

const quotedPattern = `'(?:\\.|[^\\'])*'|"(?:\\.|[^\\"])*"`

var (
	tagPattern = regexp.MustCompile(`(?s)\{#.*?#\}|\{\{(?:` + quotedPattern + `|[^'"])*?\}\}|\{%(?:` + quotedPattern + `|[^'"])*?%\}`)
	// rawEndPattern ends a raw block, in which no other tag counts.
	rawStartPattern, rawEndPattern = regexp.MustCompile(`^\{%[-+]?\s*raw\s*[-+]?%\}$`), regexp.MustCompile(`\{%[-+]?\s*endraw\s*[-+]?%\}`)
	// toJSONPattern also matches strings, so that their content is skipped.
	toJSONPattern = regexp.MustCompile(`(?s)` + quotedPattern + `|\|\s*tojson\b`)
)

// program is a template that renders as in Jinja2 with transformers' settings. The library alone trims whitespace
// across expressions, has another tojson and does not limit recursion. So it gets a source in which
// each text is an element of a list, and which calls functions of this package.
type program struct {
	compiled *jinja.Template
	texts    []jinja.Value
}

func compileProgram(source string) (*program, error) {
	p := &program{}
	var rewritten strings.Builder
	source = strings.TrimSuffix(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(source), "\n")
	previous, textStart := "", 0
	addText := func(text, next string) {
		if text = trimText(previous, text, next); text != "" {
			fmt.Fprintf(&rewritten, "{{ tandem_texts[%d] }}", len(p.texts))
			p.texts = append(p.texts, jinja.NewString(text))
		}
	}
	for pattern := tagPattern; ; {
		rest := source[textStart:]
		bounds := pattern.FindStringIndex(rest)
		if bounds == nil {
			break
		}
		tag := rest[bounds[0]:bounds[1]]
		addText(rest[:bounds[0]], tag)
		previous, textStart = tag, textStart+bounds[1]
		switch {
		case pattern == rawEndPattern:
			pattern = tagPattern
		case rawStartPattern.MatchString(tag):
			pattern, previous = rawEndPattern, strings.Replace(strings.Replace(tag, "%}", "+%}", 1), "-+%}", "-%}", 1) // trim_blocks does not apply.
		default:
			rewritten.WriteString(rewriteTag(tag))
		}
	}
	if rest := source[textStart:]; strings.Contains(rest, "{{") || strings.Contains(rest, "{%") {
		return nil, fmt.Errorf("a tag after byte %d is not closed", textStart)
	}
	addText(source[textStart:], "")
	var err error
	p.compiled, err = jinja.Compile(rewritten.String())
	return p, err
}

// trimText applies the whitespace control of the tags around text, with trim_blocks and lstrip_blocks. They are empty at the template's ends.
func trimText(previous, text, next string) string {
	switch {
	case next == "":
	case next[2] == '-':
		text = strings.TrimRightFunc(text, unicode.IsSpace)
	case next[1] != '{' && next[2] != '+':
		if line := strings.LastIndexByte(text, '\n') + 1; (line > 0 || previous == "") && strings.TrimSpace(text[line:]) == "" {
			text = text[:line]
		}
	}
	switch {
	case previous == "":
	case previous[len(previous)-3] == '-':
		text = strings.TrimLeftFunc(text, unicode.IsSpace)
	case previous[1] != '{' && previous[len(previous)-3] != '+':
		text = strings.TrimPrefix(text, "\n")
	}
	return text
}

func rewriteTag(tag string) string {
	body := toJSONPattern.ReplaceAllStringFunc(tag[2:len(tag)-2], func(match string) string {
		if match[0] == '|' {
			return "| tandem_tojson"
		}
		return match
	})
	switch keywords := strings.Fields(strings.Trim(body, "-+")); {
	case tag[1] == '#':
		return ""
	case tag[1] == '{':
		return "{{" + body + "}}"
	case len(keywords) > 0 && keywords[0] == "macro":
		return "{%" + strings.Trim(body, "-+") + "%}{{ tandem_add_depth(1) }}"
	case len(keywords) > 0 && keywords[0] == "endmacro":
		return "{{ tandem_add_depth(-1) }}{% endmacro %}"
	default:
		return "{%" + strings.Trim(body, "-+") + "%}"
	}
}

// render adds to variables.
func (p *program) render(variables map[string]jinja.Value) (string, error) {
	var depth int64
	variables["tandem_texts"], variables["tandem_tojson"] = jinja.NewList(p.texts), jinja.NewCallable("tojson", formatJSON)
	variables["tandem_add_depth"] = jinja.NewCallable("macro", func(arguments []jinja.Value, _ map[string]jinja.Value) (jinja.Value, error) {
		if depth += arguments[0].AsInt(); depth > maxMacroDepth {
			panic(fmt.Sprintf("its macros are nested over %d deep", maxMacroDepth)) // An error would get a prefix at each level.
		}
		return jinja.NewString(""), nil
	})
	return p.compiled.RenderValues(variables)
}
