package cli

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

var powerCutCount = flag.Int("power-cuts", 0, "number of power cuts for each file system; needs root, loop devices, mkfs.ext4 and mkfs.xfs")

// The request and its flag are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, which have the same values for XFS.
const shutdownRequest, noLogFlush = 0x8004587d, 2

// volume is a file system in an image file.
type volume struct {
	t                     *testing.T
	imagePath, mountPoint string
}

func mountNewVolume(t *testing.T, fileSystem string) volume {
	v := volume{t, filepath.Join(t.TempDir(), "image"), t.TempDir()}
	v.runCommand("truncate", "--size=2G", v.imagePath)
	v.runCommand("mkfs."+fileSystem, "-q", v.imagePath)
	v.runCommand("mount", "-o", "loop", v.imagePath, v.mountPoint)
	t.Cleanup(v.unmount)
	return v
}

func (v volume) runCommand(name string, arguments ...string) string {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		v.t.Fatalf("%s %q: %v: %s", name, arguments, err, output)
	}
	return string(output)
}

// cutPower discards the page cache and the uncommitted part of the journal, and fails every later call.
func (v volume) cutPower() {
	root, err := os.Open(v.mountPoint)
	requireNoError(v.t, err)
	defer root.Close()
	requireNoError(v.t, unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, noLogFlush))
}

func (v volume) unmount() {
	waitUntil(v.t, "no killed member uses the volume", func() bool { return unix.Unmount(v.mountPoint, 0) == nil })
	// Until then, another mount namespace has the file system, and a new mount would share its state in the kernel.
	waitUntil(v.t, "the loop device is detached", func() bool { return v.runCommand("losetup", "--associated", v.imagePath) == "" })
}

// remount replays the journal, as a boot does.
func (v volume) remount() {
	v.unmount()
	v.runCommand("mount", "-o", "loop", v.imagePath, v.mountPoint)
}

// Only the store is on the volume, because a call of fsync by etcd would commit the store's changes too.
func TestConfirmedTurnsSurvivePowerCuts(t *testing.T) {
	if *powerCutCount == 0 {
		t.Skip("needs -power-cuts")
	}
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			v := mountNewVolume(t, fileSystem)
			test := survivalTest{restartCount: *powerCutCount, agentCount: 24, beforeKill: v.cutPower, afterKill: v.remount}
			test.run(t, "--nodes=3", "--store", filepath.Join(v.mountPoint, "store"))
		})
	}
}
