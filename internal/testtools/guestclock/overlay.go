//go:build linux

package main

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed overlay/clock.go.txt
var clockSource string

// runtimeEdits connect the package runtime to clockSource.
var runtimeEdits = []struct{ fileName, oldText, newText string }{
	{"time.go", "\treturn time_now()\n}\n", "\tsec, nsec, mono = time_now()\n\treturn sec, nsec, toGuestTime(mono)\n}\n\n" + clockSource},
	{"time_nofake.go", "\treturn nanotime1()\n", "\treturn toGuestTime(nanotime1())\n"},
	{"netpoll_epoll.go", "\tvar waitms int32\n", "\tdelay = toHostDelay(delay)\n\tvar waitms int32\n"},
}

// writeOverlay writes the edited files to directory, and returns the absolute path of their index.
func writeOverlay(directory string) (string, error) {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return "", err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for _, edit := range runtimeEdits {
		path := filepath.Join(strings.TrimSpace(string(output)), "src/runtime", edit.fileName)
		source, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		if count := bytes.Count(source, []byte(edit.oldText)); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once", path, edit.oldText, count)
		}
		replacements[path] = filepath.Join(directory, edit.fileName+".txt")
		if err := os.WriteFile(replacements[path], bytes.Replace(source, []byte(edit.oldText), []byte(edit.newText), 1), 0o644); err != nil {
			return "", err
		}
	}
	index, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings cannot fail.
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, index, 0o644)
}
