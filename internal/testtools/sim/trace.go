package sim

import (
	"fmt"
	"reflect"
	"strings"
)

func (w *world) writeTrace(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.6f %s\n", w.now.Seconds(), formatText(format, arguments...))
	}
}

// formatText is fmt.Sprintf, with formatValue for structs and pointers.
func formatText(format string, arguments ...any) string {
	for index, argument := range arguments {
		_, isError := argument.(error)
		value := reflect.ValueOf(argument)
		if !isError && reflect.Indirect(value).Kind() == reflect.Struct {
			arguments[index] = reflect.Indirect(value).Type().Name() + formatValue(value)
		}
	}
	return fmt.Sprintf(format, arguments...)
}

// formatValue omits zero fields, follows pointers, and shows byte slices as their lengths.
func formatValue(value reflect.Value) string {
	value = reflect.Indirect(value)
	if value.Type() == reflect.TypeFor[[]byte]() {
		return fmt.Sprint(value.Len(), "B")
	}
	if value.Kind() != reflect.Struct {
		return fmt.Sprint(value)
	}
	var fields []string
	for index := range value.NumField() {
		if field := value.Field(index); !field.IsZero() {
			fields = append(fields, value.Type().Field(index).Name+":"+formatValue(field))
		}
	}
	return "{" + strings.Join(fields, " ") + "}"
}
