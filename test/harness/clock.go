package harness

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/caldera-inference/tandem/internal/operations/cluster"
)

// Linux has one wall clock for all processes, and Go reads it without libc. So a
// build overlay makes time.Now add an offset, in seconds, from a mapped file.
const (
	clockReading      = "sec, nsec, mono := runtimeNow()"
	clockOffsetSource = `package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

var wallClockOffset = func() *atomic.Int64 {
	path, _ := syscall.Getenv("WALL_CLOCK_OFFSET_FILE")
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	memory, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("cannot map WALL_CLOCK_OFFSET_FILE " + path + ": " + err.Error())
	}
	return (*atomic.Int64)(unsafe.Pointer(&memory[0]))
}()
`
)

// buildAdjustableClockBinary returns the path of the binary.
var buildAdjustableClockBinary = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "list", "-f", "{{.Dir}}", "time").Output()
	if err != nil {
		return "", fmt.Errorf("go list time: %w", err)
	}
	sourceDirectory := strings.TrimSpace(string(output))
	source, err := os.ReadFile(filepath.Join(sourceDirectory, "time.go"))
	if err != nil {
		return "", err
	}
	replacements, err := readInheritedOverlay()
	if err != nil {
		return "", err
	}
	for name, content := range map[string]string{
		"time.go":   strings.Replace(string(source), clockReading, clockReading+"; sec += wallClockOffset.Load()", 1),
		"offset.go": clockOffsetSource,
	} {
		replacements[filepath.Join(sourceDirectory, name)] = filepath.Join(binaryDirectory, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(binaryDirectory, name), []byte(content), 0o600))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings cannot fail.
	overlayPath, executable := filepath.Join(binaryDirectory, "overlay.json"), filepath.Join(binaryDirectory, "tandem-adjustable-clock")
	if err := errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	return executable, runGoBuild("-overlay", overlayPath, "-o", executable, module+"/cmd/tandem")
})

// readInheritedOverlay returns the replacements of the overlay in GOFLAGS, which the flag -overlay would override.
func readInheritedOverlay() (map[string]string, error) {
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	_, path, hasOverlay := strings.Cut(os.Getenv("GOFLAGS"), "'-overlay=")
	if !hasOverlay {
		return overlay.Replace, nil
	}
	path, _, _ = strings.Cut(path, "'")
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return overlay.Replace, json.Unmarshal(content, &overlay)
}

func getClockPath(outputDirectory string, member *cluster.Member) string {
	return filepath.Join(outputDirectory, member.Name+".clock")
}

func attachClockFile(outputDirectory string, member *cluster.Member) error {
	path := getClockPath(outputDirectory, member)
	member.Command = append([]string{"env", "WALL_CLOCK_OFFSET_FILE=" + path}, member.Command...)
	return os.WriteFile(path, make([]byte, 8), 0o600)
}

// SetClockOffset sets the wall clock of the running member to the real time plus
// offset. It needs Config.AdjustableClocks. The history records no fault, so the
// jump justifies nothing.
func (s *Scenario) SetClockOffset(member *cluster.Member, offset time.Duration) {
	s.T.Helper()
	file, err := os.OpenFile(getClockPath(s.Directory, member), os.O_WRONLY, 0)
	s.Require(err)
	s.Require(errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close()))

	response, err := adminClient.Get(member.AdminURL + "/healthz")
	s.Require(err)
	defer response.Body.Close()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil || (time.Until(date)-offset).Abs() > waitTimeout {
		s.T.Fatalf("the Date header of %s is %v (error %v), expected an offset of %v", member.Name, date, err, offset)
	}
}
