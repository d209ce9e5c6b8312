package record

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/cluster/clustertime"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// A history record is in the log entry of its step, and nothing else refers to it. Its key has that entry's version, which
// rises across a deletion, a restore and a split, so a step reads nothing for it. Its value has the header of an item, so the
// store removes it when it has expired, without a delete.

const (
	// MaxHistoryInputBytes bounds the part of an input that a history record holds.
	MaxHistoryInputBytes = 1 << 10
	// MaxHistoryPageSteps bounds a page, which also ends after historyPageBytes.
	MaxHistoryPageSteps = 1000
	historyPageBytes    = 1 << 20
)

// GetHistoryRetention returns 0 if steps leave no history.
func (p *Partition) GetHistoryRetention() id.Time {
	retention := p.GetTable().GetSettings().GetHistoryRetention()
	if retention == nil {
		return 0
	}
	return clustertime.ConvertDuration(retention.AsDuration())
}

func (p *Partition) makeHistoryKey(workflow Key, version uint64) []byte {
	return binary.BigEndian.AppendUint64(p.MakeKey(workflow, keys.KindHistory), version)
}

// PutHistory appends the record of the step that batch holds.
func (w *Workflow) PutHistory(batch *partition.Batch, step *keelsonv1.HistoryStep, expireTime id.Time) {
	var buffer [partition.MaxItemHeaderBytes]byte
	header := partition.ItemHeader{Version: w.Partition.GetNextVersion(), ExpireTime: expireTime}
	header.ExpireAge = partition.ComputeExpireAge(w.Partition, w.Partition.GetHistoryRetention())
	batch.Put(w.Partition.makeHistoryKey(w.Key, header.Version), header.AppendTo(buffer[:0]), w.Partition.EncodeRecord(step))
}

// ReadHistory returns one page, ErrNotLoaded, or the reason why request is invalid. A token is the version of the first record
// of its page. The page omits the records for which expireRecord returns true.
func (p *Partition) ReadHistory(request *keelsonv1.GetHistoryRequest, expireRecord func(partition.ItemHeader) bool,
) (*keelsonv1.GetHistoryResponse, error) {
	if request.Limit > MaxHistoryPageSteps {
		return nil, fmt.Errorf("limit is %d; it must be at most %d", request.Limit, MaxHistoryPageSteps)
	}
	limit := int(cmp.Or(request.Limit, MaxHistoryPageSteps))
	firstVersion, endVersion := uint64(0), uint64(math.MaxUint64)
	if request.PageToken != "" {
		version, err := strconv.ParseUint(request.PageToken, 10, 63)
		if err != nil {
			return nil, fmt.Errorf("page token %.64q did not come from a history", request.PageToken)
		}
		if request.Reverse {
			endVersion = version + 1
		} else {
			firstVersion = version
		}
	}
	workflow := Key{request.Type, request.Id}
	query := partition.Query{Reverse: request.Reverse, RowLimit: limit + 1, ByteLimit: historyPageBytes}
	query.Start = slices.Clone(p.makeHistoryKey(workflow, firstVersion))
	query.End = slices.Clone(p.makeHistoryKey(workflow, endVersion))
	page := &keelsonv1.GetHistoryResponse{IsRecording: p.GetHistoryRetention() != 0}
	rowCount, byteCount := 0, 0
	isLoaded := p.TryScan(query, func(_, stored []byte) bool {
		header, value := partition.DecodeItem(stored)
		if rowCount == limit || byteCount >= historyPageBytes {
			page.NextPageToken = strconv.FormatUint(header.Version, 10)
			return false
		}
		if rowCount, byteCount = rowCount+1, byteCount+len(stored); !expireRecord(header) {
			step := &keelsonv1.HistoryStep{}
			DecodeRecord(value, step)
			page.Steps = append(page.Steps, step)
		}
		return true
	})
	if !isLoaded {
		return nil, ErrNotLoaded
	}
	return page, nil
}
