package nodeserver

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/dilworth-freight/keelson/internal/node/tuning"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	"github.com/dilworth-freight/keelson/internal/storage/restart"
)

// Defaults of Config.
const (
	DefaultLogRetentionBytes = 4 << 30
)

// fallbackMemoryBytes is the default budget of a process without a memory limit.
const fallbackMemoryBytes = 2 << 30

// ComputeDefaultMemoryBytes returns the default of Config.MemoryBytes.
func ComputeDefaultMemoryBytes() int64 {
	return deriveMemoryBytes(memlimit.FromCgroup, memlimit.FromSystem)
}

// deriveMemoryBytes leaves a quarter of a cgroup's limit to the kernel's socket buffers and page cache, which count too.
func deriveMemoryBytes(getCgroupLimit, getSystemBytes memlimit.Provider) int64 {
	budgetBytes := uint64(fallbackMemoryBytes)
	if limitBytes, err := getCgroupLimit(); err == nil {
		budgetBytes = limitBytes / 4 * 3
	}
	if systemBytes, err := getSystemBytes(); err == nil {
		budgetBytes = min(budgetBytes, systemBytes/4*3)
	}
	return max(int64(budgetBytes), minMemoryBytes)
}

// Lower limits of Config.
const (
	minMemoryBytes       = 64 << 20
	minLogRetentionBytes = 1 << 20
)

// baseMemoryBytes is the memory of the runtime, the replicas and the connections, which a small budget must leave free.
const baseMemoryBytes = 48 << 20

// executableBytes is the size of the executable's mapped pages.
const executableBytes = 32 << 20

// Config configures a node.
type Config struct {
	// Name identifies the node across restarts and disk replacements.
	Name, Zone, Rack string
	DataDirectory    string
	// ClusterID, if not 0, is the only cluster that the node joins.
	ClusterID uint64
	Restart   restart.Config
	// ListenAddress serves the native protocol and HTTPListenAddress the gateway.
	ListenAddress, HTTPListenAddress string
	// Address and HTTPAddress are the addresses that others dial. They default to the listen addresses.
	Address, HTTPAddress string
	ManagerAddresses     []string
	// AllowedHosts lists further host names under which the gateway may be called.
	AllowedHosts []string

	// MemoryBytes is the budget of the process.
	MemoryBytes int64
	// CopyBytesPerSecond limits the data that all copies to this node transfer. 0 leaves that to the clients' latency.
	CopyBytesPerSecond int64
	// ScrubBytesPerSecond limits the rows that this node's primaries have compared. 0 selects one pass in 14 days.
	ScrubBytesPerSecond int64
	// ErasureDelay is the time after a purge at which the node rewrites the files that hold its bytes.
	ErasureDelay time.Duration
	// LogRetentionBytes is the size of the WAL up to which entries are kept for replicas that are down. At most a
	// quarter of the disk is used.
	LogRetentionBytes int64

	// QuorumWait is the time for which a stopping node waits while a quorum depends on it, even for voters that are down.
	QuorumWait time.Duration

	// Security is nil for plaintext.
	Security *security.Config
	Logger   *slog.Logger
	// FlushLog writes the lines that Logger has queued, before the process replaces itself.
	FlushLog func()
}

func (c *Config) validateFields() error {
	switch {
	case c.Name == "":
		return errors.New("the node name is empty")
	case len(c.ManagerAddresses) == 0:
		return errors.New("no manager address is configured")
	case c.MemoryBytes < minMemoryBytes:
		return fmt.Errorf("the memory budget is %d bytes; the minimum is %d bytes", c.MemoryBytes, minMemoryBytes)
	case c.LogRetentionBytes < minLogRetentionBytes:
		return fmt.Errorf("the log retention is %d bytes; the minimum is %d bytes", c.LogRetentionBytes, minLogRetentionBytes)
	case c.CopyBytesPerSecond < 0:
		return fmt.Errorf("the copy rate is %d bytes per second; it must not be negative", c.CopyBytesPerSecond)
	case c.ErasureDelay < time.Second:
		return fmt.Errorf("the erasure delay is %v; the minimum is 1s", c.ErasureDelay)
	case c.ScrubBytesPerSecond < 0:
		return fmt.Errorf("the scrub rate is %d bytes per second; it must not be negative", c.ScrubBytesPerSecond)
	default:
		return nil
	}
}

// getClientBytes returns the memory of each buffer pool for clients: native input, native output, and HTTP bodies.
func (c *Config) getClientBytes() int64 {
	return max(c.MemoryBytes/16, 2*transport.MaxClientFrameBytes)
}

// getStoreBytes returns the store's part of the memory. The rest is for queues, logs, workflows and garbage.
func (c *Config) getStoreBytes() int64 {
	return min((c.MemoryBytes-baseMemoryBytes)/2, c.getAllocatedBytes()-baseMemoryBytes)
}

// getAllocatedBytes returns the budget of the heap and the arena. The rest is for the collector's overshoot, and for the
// mapped pages of the executable. A budget below minAllocatedBytes would keep the collector running.
func (c *Config) getAllocatedBytes() int64 {
	const minAllocatedBytes = 56 << 20
	return max(c.MemoryBytes*7/8-executableBytes, minAllocatedBytes)
}

func (c *Config) getMemoryBudget() tuning.MemoryBudget {
	return tuning.MemoryBudget{
		TotalBytes: c.getAllocatedBytes(),
		ArenaBytes: c.getStoreBytes(),
		SpareBytes: max(min(c.MemoryBytes/12, c.MemoryBytes-executableBytes-c.getAllocatedBytes()), 0),
		// A collection starts well below the heap's limit. On a machine that is short of CPU time, large values allocate
		// 50 MiB during one. Without the minimum, one rack's failover would start several collections in a small heap.
		GarbageBytes: max(c.getSpareBytes()/5, c.MemoryBytes/24),
	}
}

// getSpareBytes returns the part of the budget above that at which a smaller heap would keep the collector running.
func (c *Config) getSpareBytes() int64 { return max(c.MemoryBytes-128<<20, 0) }
