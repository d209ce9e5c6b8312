package staging

import (
	"bytes"
	"encoding/binary"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/record"
)

// owner tells which children of a split get an own record.
type owner int

const (
	// ownerByKey is the child that holds the hash of rule.findHash.
	ownerByKey owner = iota
	ownerBoth
	ownerLeft
	ownerNeither
	// ownerNone refuses the split while the record exists.
	ownerNone
)

// rule is the owner of the own records whose kind and suffix start with prefix.
type rule struct {
	prefix []byte
	owner  owner
	// findHash takes the part of the key that follows prefix.
	findHash func(rest []byte) uint64
	// convertValue, unless it is nil, returns the value of the children's record.
	convertValue func(value []byte) []byte
	// refusal belongs to ownerNone.
	refusal string
}

// rules has a row for every own record. No prefix starts with another.
var rules = []rule{
	{prefix: matchKind(keys.KindSession), owner: ownerBoth},
	{prefix: matchKind(keys.KindSessionBounds), owner: ownerBoth},
	{prefix: matchKind(keys.KindRequestExpiry), owner: ownerByKey, findHash: findRequestHash},
	{prefix: matchKind(keys.KindBackupControl), owner: ownerLeft},
	{prefix: matchKind(keys.KindRestoreProgress), owner: ownerNeither},
	{prefix: matchKind(keys.KindChange), owner: ownerByKey, findHash: findChangeHash},
	{prefix: matchKind(keys.KindFeedState), owner: ownerBoth},

	{prefix: matchKind(record.KindListing), owner: ownerByKey, findHash: findListingHash},
	{prefix: matchKind(record.KindNumberLimit), owner: ownerBoth},
	{prefix: matchKind(record.KindEffectCount), owner: ownerBoth, convertValue: record.MakeChildEffectCount},
	{prefix: matchKind(record.KindTimeOffset), owner: ownerBoth},
	{prefix: matchKind(record.KindCutMark), owner: ownerBoth},

	{prefix: matchPool(record.PoolOfType), owner: ownerByKey, findHash: findEntryHash},
	{prefix: matchPool(record.PoolOfSink), owner: ownerByKey, findHash: findEntryHash},
	{prefix: matchPool(record.PoolOfTransfers), owner: ownerByKey, findHash: findEntryHash},
	{prefix: matchPool(record.MarkerOfFeed), owner: ownerBoth},
	{prefix: matchPool(record.MarkerOfSplit), owner: ownerNeither},
	{prefix: matchPool(record.MarkerOfStuckWork), owner: ownerBoth},
	{prefix: matchPool(record.MarkerOfRepair), owner: ownerNone, refusal: "it is rebuilding its indexes after a discard"},

	{prefix: matchJob(record.JobOfSenderList), owner: ownerByKey, findHash: hashPartitionKey},
	{prefix: matchJob(record.JobOfEarlierRequests), owner: ownerByKey, findHash: hashPartitionKey},
	{prefix: matchJob(record.JobOfRequests), owner: ownerByKey, findHash: hashPartitionKey},
	{prefix: matchJob(record.JobOfSessions), owner: ownerBoth},
	{prefix: matchJob(record.JobOfSender), owner: ownerByKey, findHash: findSenderJobHash},
}

var unknownRule = rule{owner: ownerNone, refusal: "it has a record of an unknown kind"}

// SessionJobName is the kind and suffix of the record.JobOfSessions with the bound 0, which each child gets. The child's
// sessions hold replies for its sibling's keys, which no purge in the sibling reaches.
var SessionJobName = string(binary.BigEndian.AppendUint64(matchJob(record.JobOfSessions), 0))

// sessionJobRule keeps the end of the parent's own job from deleting those of its children.
var sessionJobRule = rule{owner: ownerNeither}

// findRule takes the kind and the suffix of an own record.
func findRule(name []byte) *rule {
	if string(name) == SessionJobName {
		return &sessionJobRule
	}
	for index := range rules {
		if bytes.HasPrefix(name, rules[index].prefix) {
			return &rules[index]
		}
	}
	return &unknownRule
}

func matchKind(kind keys.Kind) []byte { return []byte{byte(kind)} }
func matchPool(kind record.PoolKind) []byte {
	return append(matchKind(record.KindSchedule), byte(kind))
}
func matchJob(kind record.JobKind) []byte {
	return append(matchPool(record.MarkerOfErasure), byte(kind))
}

// numberBytes is the size of a time or a version in a key.
const numberBytes = 8

func hashPartitionKey(partitionKey []byte) uint64 { return layout.HashKey(string(partitionKey)) }

func findRequestHash(rest []byte) uint64 { return keys.GetHash(rest[numberBytes:]) }

func findChangeHash(rest []byte) uint64 { return binary.BigEndian.Uint64(rest[numberBytes:]) }

func findListingHash(rest []byte) uint64 {
	_, workflowID := record.SplitName(rest)
	return hashPartitionKey(workflowID)
}

func findEntryHash(rest []byte) uint64 {
	_, position := record.SplitName(rest)
	return layout.HashKey(record.DecodePosition(record.PoolKey{}, position).WorkflowID)
}

func findSenderJobHash(rest []byte) uint64 {
	purgedID, _ := record.SplitID(rest[numberBytes:])
	return layout.HashKey(purgedID)
}
