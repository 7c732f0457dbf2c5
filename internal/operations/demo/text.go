package demo

import (
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

const lineWidth = 76

// lineBreakEscaper keeps tokens that contain line breaks on one line.
var lineBreakEscaper = strings.NewReplacer("\n", `\n`, "\r", `\r`)

// textWriter prints tokens as they arrive, in lines of at most lineWidth.
type textWriter struct {
	output io.Writer
	column int
}

func (w *textWriter) writeToken(text string) {
	text = lineBreakEscaper.Replace(text)
	width := utf8.RuneCountInString(text)
	if w.column+width > lineWidth {
		fmt.Fprintln(w.output)
		w.column = 0
	}
	fmt.Fprint(w.output, text)
	w.column += width
}

func (w *textWriter) writeNotice(notice string) {
	fmt.Fprintf(w.output, "\n\n>>> %s\n\n", notice)
	w.column = 0
}
