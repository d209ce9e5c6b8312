package nodecore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/node/agent"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// maxSuffixPageFiles bounds the files in one response.
	maxSuffixPageFiles = 2048
	// maxSuffixPageBytes is the size after which a response takes no further entry.
	maxSuffixPageBytes = 256 << 10
)

// SuffixDirectory is the part of a Directory that holds the saved suffixes of logs.
type SuffixDirectory interface {
	SaveSuffix(suffix *wire.Suffix) error
	ListSuffixes() ([]*wire.SuffixFile, error)
	ReadSuffix(name string) (*wire.Suffix, error)
	DeleteSuffix(name string) error
}

func (e replicaEnvironment) SaveSuffix(suffix *wire.Suffix) (isSaved bool) {
	n := e.shard.node
	attributes := []any{"partition", id.Partition(suffix.Partition).String(), "entry_count", len(suffix.Entries)}
	if err := n.directory.SaveSuffix(suffix); err != nil {
		n.logger.Error("a replica cannot rejoin until its discarded log suffix is saved", append(attributes, "error", err)...)
		return false
	}
	n.hasSuffixes.Store(true)
	n.logger.Info("saved a log suffix that a failover has discarded", attributes...)
	return true
}

func (n *Node) scheduleSuffixRequest(request *wire.SuffixRequest) {
	n.driver.ScheduleTask(QueueCleanup, 0, func() error {
		response := &wire.SuffixResponse{Id: request.Id}
		if err := n.executeSuffixRequest(request, response); errors.Is(err, fs.ErrNotExist) {
			response.NotFound = true
		} else if err != nil {
			response.Error = err.Error()
		}
		n.RunOnAgent(func(a *agent.Agent, now time.Duration) { a.SendSuffixResponse(now, response) })
		return nil
	})
}

func (n *Node) executeSuffixRequest(request *wire.SuffixRequest, response *wire.SuffixResponse) error {
	switch request.Operation {
	case wire.SuffixOperation_SUFFIX_OPERATION_LIST:
		files, err := n.directory.ListSuffixes()
		files = slices.DeleteFunc(files, func(file *wire.SuffixFile) bool { return file.Name <= request.Name })
		response.Files = files[:min(len(files), maxSuffixPageFiles)]
		response.HasMore = len(files) > maxSuffixPageFiles
		return err
	case wire.SuffixOperation_SUFFIX_OPERATION_READ:
		suffix, err := n.directory.ReadSuffix(request.Name)
		byteCount := 0
		for _, entry := range suffix.GetEntries() {
			if response.HasMore = byteCount >= maxSuffixPageBytes; response.HasMore {
				break
			}
			if entry.Index >= request.StartIndex {
				response.Entries = append(response.Entries, entry)
				byteCount += entry.SizeVT()
			}
		}
		return err
	case wire.SuffixOperation_SUFFIX_OPERATION_DELETE:
		return n.directory.DeleteSuffix(request.Name)
	default:
		return fmt.Errorf("unknown suffix operation %d", request.Operation)
	}
}
