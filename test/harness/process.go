package harness

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/test/harness/faultfs"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// StoreQuarantineLogText is in the line that a node logs when it quarantines its store.
const StoreQuarantineLogText = "the store and restarting with an empty one"

// Process is a manager member, node or worker across its restarts. Start and stop it through its Cluster.
type Process struct {
	*devcluster.Process
	// Disk injects disk faults. It is nil without Options.DiskFaults, and for workers.
	Disk *faultfs.Disk
	// BackingDirectory holds the files of DataDirectory on the real disk.
	BackingDirectory string

	name          string
	host          *sandbox.Host
	credentials   credentials
	isExitAllowed atomic.Bool
	isPaused      atomic.Bool
	// bootOffsets holds the offset in seconds of the time namespace of each reboot.
	bootOffsets []int
}

func (p *Process) String() string { return p.name }

// AllowExit accepts that the current run of the process exits by itself.
func (p *Process) AllowExit() { p.isExitAllowed.Store(true) }

// ReadLog returns the output of all runs of the process.
func (p *Process) ReadLog() []byte {
	// The file is missing only before the first run.
	content, _ := os.ReadFile(p.LogPath)
	return content
}

func (p *Process) findFatalLogLine() error {
	const maxTraceLength = 4000
	log := append([]byte{'\n'}, p.ReadLog()...)
	for _, marker := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
		if index := bytes.Index(log, []byte(marker)); index >= 0 {
			return fmt.Errorf("%s crashed:%s", p, log[index:min(len(log), index+maxTraceLength)])
		}
	}
	if bytes.Contains(log, []byte("a quorum of replicas holds other data")) {
		return fmt.Errorf("a scrub found that %s diverged from the other replicas", p)
	}
	return nil
}
