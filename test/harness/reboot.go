package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/monotonic"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// getRuntimeDirectory returns the --runtime-dir of a server. Each has its own, as each machine does.
func (c *Cluster) getRuntimeDirectory(name string) string {
	return filepath.Join(c.Directory, name+".runtime")
}

// Reboot kills processes and discards what their machines hold in memory. It does not start them. Unsynced writes survive.
// Each machine gets a new boot ID, and an uptime after which its wall clock votes without NTP.
func (c *Cluster) Reboot(processes ...*Process) {
	c.t.Helper()
	c.RebootWithUptime(time.Hour, processes...)
}

// RebootWithUptime is Reboot for machines that seem to have booted uptime ago. Their wall clocks are not synchronized,
// whatever the host's is.
func (c *Cluster) RebootWithUptime(uptime time.Duration, processes ...*Process) {
	c.t.Helper()
	RequireFeature(c.t, "time namespaces", probeTimeNamespace())
	c.Logf("reboot the machines of %v", processes)
	c.killProcesses(processes)
	_, hostUptime := monotonic.ReadWallClockState()
	for _, process := range processes {
		c.requireNoError(os.RemoveAll(c.getRuntimeDirectory(process.name)))
		index := process.findBinaryIndex()
		if index < 0 {
			continue
		}
		// The offsets of a time namespace are part of the boot ID, so each boot needs its own.
		offset := int((uptime - hostUptime + monotonic.ReadSuspendedTime()) / time.Second)
		for slices.Contains(process.bootOffsets, offset) || offset == 0 {
			offset++
		}
		start := index
		if process.bootOffsets = append(process.bootOffsets, offset); len(process.bootOffsets) > 1 {
			start -= len(makeBootPrefix(0))
		}
		process.Argv = slices.Concat(process.Argv[:start], makeBootPrefix(offset), process.Argv[index:])
	}
}

func makeBootPrefix(offsetSeconds int) []string {
	return append(sandbox.GetUnsynchronizedPrefix(),
		"unshare", "--time", fmt.Sprint("--monotonic=", offsetSeconds), fmt.Sprint("--boottime=", offsetSeconds))
}

var probeTimeNamespace = sync.OnceValue(func() error {
	// On an old kernel, only the children of unshare enter the namespace.
	argv := append(makeBootPrefix(1), "readlink", "/proc/self/ns/time")
	inner, err := exec.CommandContext(context.Background(), argv[0], argv[1:]...).CombinedOutput()
	if outer, _ := os.Readlink("/proc/self/ns/time"); err == nil && outer == strings.TrimSpace(string(inner)) {
		err = errors.New("the command has kept the namespace of its parent")
	}
	if err != nil {
		return fmt.Errorf("%v: %w: %s", argv, err, inner)
	}
	return nil
})
