package completion

// argumentsScanner follows the JSON arguments of one tool call, to tell whether more must follow.
type argumentsScanner struct {
	depth                           int
	hasValue, isInString, isEscaped bool
}

func (s *argumentsScanner) scanText(text []byte) {
	for _, character := range text {
		switch {
		case s.isEscaped:
			s.isEscaped = false
		case s.isInString:
			s.isEscaped, s.isInString = character == '\\', character != '"'
		case character == '"':
			s.isInString = true
		case character == '{' || character == '[':
			s.depth++
		case character == '}' || character == ']':
			s.depth--
		}
		s.hasValue = s.hasValue || character > ' '
	}
}

func (s *argumentsScanner) isComplete() bool { return s.hasValue && s.depth <= 0 && !s.isInString }
