package transcript

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/caldera-inference/tandem/internal/protocol/wire"
)

// UID is the session of the scripts that have only one. FormatValue omits it, and shows any other.
const UID wire.UID = 99

// FormatValue returns the type and the non-zero fields of a struct, or of a pointer to one.
func FormatValue(value any) string {
	structure := reflect.Indirect(reflect.ValueOf(value))
	return strings.TrimSpace(structure.Type().Name() + " " + formatFields(structure))
}

func formatFields(structure reflect.Value) string {
	var parts []string
	for field, value := range structure.Fields() {
		text := formatField(field.Name, value)
		if text != "" {
			parts = append(parts, field.Name+"="+text)
		}
	}
	return strings.Join(parts, " ")
}

// formatField returns "" for a field that is omitted.
func formatField(name string, value reflect.Value) string {
	if !value.CanInterface() || value.Interface() == any(UID) || (name == "StoredUID" && value.IsZero()) {
		return ""
	}
	switch typed := value.Interface().(type) {
	case wire.UID:
		return fmt.Sprint(typed)
	case wire.DirectoryAction:
		return [...]string{"read", "read-stale", "create", "swap", "revoke"}[typed]
	case wire.Role:
		return [...]string{"", "standby", "learner", "buddy", "owner"}[typed]
	case wire.Object:
		return [...]string{"log", "blocks"}[typed]
	case wire.TransferPriority:
		if typed != 0 || name == "Priority" {
			return PriorityNames[typed]
		}
	}
	switch {
	case value.IsZero() || (value.Kind() == reflect.Slice && value.Len() == 0):
		return ""
	case value.Kind() == reflect.Struct:
		return "{" + formatFields(value) + "}"
	case name == "Entries":
		return formatEntries(value.Bytes())
	case value.Type() == reflect.TypeFor[[]byte]():
		return formatText(value.Bytes())
	}
	return fmt.Sprint(value)
}

// PriorityNames has the name of each wire.TransferPriority.
var PriorityNames = [wire.TransferPriorityCount]string{"tail", "live", "log", "input", "repair", "standby"}

func formatText(text []byte) string {
	if len(text) > 16 {
		return fmt.Sprintf("(%d bytes)", len(text))
	}
	return string(text)
}

// formatEntries is the inverse of Command.ListEntries.
func formatEntries(data []byte) string {
	var names []string
	for len(data) > 0 {
		var entry wire.Entry
		rest, err := entry.Decode(data)
		if err != nil {
			return err.Error()
		}
		data = rest
		names = append(names, map[wire.EntryKind]string{
			wire.EntryTurn: "turn", wire.EntryDone: "done", wire.EntryToken: formatText(entry.Text),
			wire.EntryCached: "cached", wire.EntryChecksums: "checksums",
		}[entry.Kind])
	}
	return fmt.Sprint(names)
}
