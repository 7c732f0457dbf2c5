package sim

import (
	"fmt"
	"reflect"
	"strings"
)

// writeTrace formats structs and pointers among arguments with formatValue.
func (w *world) writeTrace(format string, arguments ...any) {
	if w.trace == nil {
		return
	}
	for index, argument := range arguments {
		if value := reflect.ValueOf(argument); value.Kind() == reflect.Struct || value.Kind() == reflect.Pointer {
			arguments[index] = reflect.Indirect(value).Type().Name() + formatValue(value)
		}
	}
	fmt.Fprintf(w.trace, "%9.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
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
