package demo

import (
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

const lineWidth = 72

// lineBreakEscaper keeps tokens that contain line breaks on one line.
var lineBreakEscaper = strings.NewReplacer("\n", `\n`, "\r", `\r`)

// textWriter prints tokens as they arrive, and breaks lines between words near lineWidth.
type textWriter struct {
	output io.Writer
	column int
	// escapesLineBreaks is set for the fake model, whose line breaks are random.
	escapesLineBreaks bool
}

func (w *textWriter) writeToken(text string) {
	if w.escapesLineBreaks {
		text = lineBreakEscaper.Replace(text)
	}
	width := utf8.RuneCountInString(text)
	if w.column+width > lineWidth && strings.HasPrefix(text, " ") {
		fmt.Fprintln(w.output)
		w.column = 0
	}
	fmt.Fprint(w.output, text)
	w.column += width
	if index := strings.LastIndexByte(text, '\n'); index >= 0 {
		w.column = utf8.RuneCountInString(text[index+1:])
	}
}

func (w *textWriter) writeNotice(notice string) {
	fmt.Fprintf(w.output, "\n\n>>> %s\n\n", notice)
	w.column = 0
}
