package record

import (
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
)

// The key of an entry of the schedule is
//
//	pool kind | pool name | due time | workflow ID | rest
//
// For a workflow type, rest is a timer name, or empty for the workflow's wake entry, which stands for its inbox, its Run
// function or the end of a backoff. For the other pools, rest names an outbox. The due time of a timer is in the cluster's
// time. All other due times are ages, so that no step of the cluster's time delays a message or an effect.

// PoolKind is the first byte of a key of the schedule.
type PoolKind byte

// The kinds of pools.
const (
	PoolOfType PoolKind = 'w'
	PoolOfSink PoolKind = 's'
	// PoolOfTransfers carries messages to workflows of one type. It needs no worker.
	PoolOfTransfers PoolKind = 'm'
	// PoolOfSubscription has no entries. It consumes the change feed.
	PoolOfSubscription PoolKind = 'f'
)

// Markers follow the entries, where every new primary finds them without an additional read.
const (
	// MarkerOfFeed shows that the partition has rows of the change feed.
	MarkerOfFeed PoolKind = 0xfa
	// MarkerOfSplit shows that the areas of the partition's children may hold staged records.
	MarkerOfSplit PoolKind = 0xfb
	// MarkerOfStuckWork + cause shows that the partition may have stuck work.
	MarkerOfStuckWork PoolKind = 0xfc
	// MarkerOfErasure + job type + subject is a job that a purge has left.
	MarkerOfErasure PoolKind = 0xfd
	// MarkerOfRepair holds the cursor of the reindexing after a discard. With the suffix 'p', it holds that of the pruning.
	MarkerOfRepair PoolKind = 0xfe
)

// IsMarker reports whether k starts a marker and no entry.
func (k PoolKind) IsMarker() bool { return k >= 0xf0 }

// JobKind follows MarkerOfErasure in the key of a job.
type JobKind byte

// The kinds of jobs, in the order in which they run.
const (
	// JobOfSenderList + partition key holds the suffix of the first KindSender record that has no JobOfSender.
	JobOfSenderList JobKind = 'p'
	// JobOfEarlierRequests + partition key holds the version of the purge, and the first request ID whose reply is not
	// erased.
	JobOfEarlierRequests JobKind = 'q'
	// JobOfRequests is the same without the version. Only format 3 has it.
	JobOfRequests JobKind = 'r'
	// JobOfSessions + the bound of kv.EraseSessions has no value. From id.ClusterVersion6 on, that key + the version of a
	// purge holds the cursor of kv.EraseLaterSessions, which thus starts once the retention of that purge's time has ended.
	// A split stores the bound 0, which the child replaces with the jobs of a purge.
	JobOfSessions JobKind = 's'
	// JobOfSender + version + partition key + suffix of a KindSender record has no value. These run beside the others.
	JobOfSender JobKind = 't'
)

// DueTimeBytes is the size of the due time in an entry.
const DueTimeBytes = 8

// PoolKey names a workflow type or a sink.
type PoolKey struct {
	Kind PoolKind
	Name string
}

// MakeSchedulePrefix returns the prefix of the entries or markers of kind.
func (p *Partition) MakeSchedulePrefix(kind PoolKind) []byte {
	return append(p.MakePrefix(KindSchedule), byte(kind))
}

// MakeQueuePrefix returns the prefix of a pool's entries.
func (p *Partition) MakeQueuePrefix(key PoolKey) []byte { return p.appendQueuePrefix(nil, key) }

func (p *Partition) appendQueuePrefix(buffer []byte, key PoolKey) []byte {
	return AppendName(append(keys.AppendPartitionPrefix(buffer, p.GetOwnArea(), KindSchedule), byte(key.Kind)), key.Name)
}

// MakeOutboxEntryRange returns the range of the entries of all outboxes.
func (p *Partition) MakeOutboxEntryRange() keys.Range {
	return keys.Range{Start: p.MakeSchedulePrefix(PoolOfTransfers), End: p.MakeSchedulePrefix(PoolOfSink + 1)}
}

func (p *Partition) makeEntry(key PoolKey, dueTime id.Time, workflowID, rest string) []byte {
	const fixedBytes = 32
	entry := p.appendQueuePrefix(make([]byte, 0, fixedBytes+len(key.Name)+len(workflowID)+len(rest)), key)
	return append(AppendID(binary.BigEndian.AppendUint64(entry, uint64(dueTime)), workflowID), rest...)
}

// Entry is a decoded key of the schedule. Rest aliases the key.
type Entry struct {
	Pool       PoolKey
	DueTime    id.Time
	WorkflowID string
	Rest       []byte
}

// DecodeEntry takes a key of the schedule that is no marker.
func DecodeEntry(key []byte) Entry {
	suffix := key[keys.MeasurePrefix(key):]
	name, position := SplitName(suffix[1:])
	return DecodePosition(PoolKey{PoolKind(suffix[0]), name}, position)
}

// DecodePosition is DecodeEntry for the part of a key that follows the pool's name.
func DecodePosition(pool PoolKey, position []byte) Entry {
	workflowID, rest := SplitID(position[DueTimeBytes:])
	return Entry{pool, id.Time(binary.BigEndian.Uint64(position)), workflowID, rest}
}

// IsTimerEntry reports whether key, an entry of pool, has a timer name.
func IsTimerEntry(pool PoolKey, key []byte) bool {
	const idLengthBytes = 2
	subject := key[keys.MeasurePrefix(key)+2+len(pool.Name)+DueTimeBytes:]
	return pool.Kind == PoolOfType && len(subject) > idLengthBytes+int(binary.BigEndian.Uint16(subject))
}

// GetWorkflowKey applies to an entry of a workflow type.
func (e Entry) GetWorkflowKey() Key { return Key{e.Pool.Name, e.WorkflowID} }

// GetTimer applies to an entry of a workflow type. The result for a wake entry has no name.
func (e Entry) GetTimer() Timer { return Timer{e.DueTime, string(e.Rest)} }

// GetOutboxKey applies to the entries of the other pools.
func (e Entry) GetOutboxKey() OutboxKey {
	workflowType, destinationID := SplitName(e.Rest)
	return OutboxKey{Key{workflowType, e.WorkflowID}, e.Pool, string(destinationID)}
}
