package engine

import "strings"

// TruncateError returns an error that wraps err and has at most MaxErrorSize bytes of its text, or nil for nil.
func TruncateError(err error) error {
	if err == nil {
		return nil
	}
	text := err.Error()
	return truncatedError{text: strings.Clone(strings.ToValidUTF8(text[:min(len(text), MaxErrorSize)], "")), cause: err}
}

type truncatedError struct {
	text  string
	cause error
}

func (e truncatedError) Error() string { return e.text }

func (e truncatedError) Unwrap() error { return e.cause }
