package flags

import "strings"

// List is a flag value: words that commas or white space separate.
type List []string

// Set implements pflag.Value. It appends, so the flag may be repeated.
func (l *List) Set(text string) error {
	*l = append(*l, strings.Fields(strings.ReplaceAll(text, ",", " "))...)
	return nil
}

func (l *List) String() string { return strings.Join(*l, ",") }

// Type implements pflag.Value.
func (*List) Type() string { return "list" }
