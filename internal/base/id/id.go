// Package id defines the identifiers and counters that the protocols share.
package id

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// Node identifies a machine across restarts and disk replacements.
type Node uint64

// HashNodeName returns the ID of the node with the given name.
func HashNodeName(name string) Node { return Node(xxh3.HashString(name)) }

// Store identifies one continuous disk history. It is random and never reused.
type Store uint64

// Table identifies a table. It is random, not 0, below 1<<TableBits, and never reused.
type Table uint64

// Bit widths of the two parts of a Partition.
const (
	TableBits          = 40
	PartitionIndexBits = 24
)

// Partition is a table ID followed by the index of a hash range in that table.
type Partition uint64

// MakePartition returns the ID of the partition with the given index in table.
func MakePartition(table Table, index uint32) Partition {
	return Partition(uint64(table)<<PartitionIndexBits | uint64(index))
}

// GetTable returns the partition's table.
func (p Partition) GetTable() Table { return Table(p >> PartitionIndexBits) }

// GetIndex returns the index of the partition in its table.
func (p Partition) GetIndex() uint32 { return uint32(p & (1<<PartitionIndexBits - 1)) }

func (p Partition) String() string {
	return fmt.Sprintf("%010x/%d", uint64(p.GetTable()), p.GetIndex())
}

// Bit widths of the three parts of a ConfigurationNumber.
const (
	EpochBits   = 10
	NonceBits   = 26
	CounterBits = 28
)

// Generation identifies one lifetime of the manager's state: an epoch followed by a random nonce.
type Generation uint64

// MakeNext returns a generation with a higher epoch than g. It uses the low NonceBits of nonce.
func (g Generation) MakeNext(nonce uint64) Generation {
	return (g>>NonceBits+1)<<NonceBits | Generation(nonce&(1<<NonceBits-1))
}

// ConfigurationNumber is a configuration number: a generation followed by a counter of the partition. Numbers are ordered as
// integers.
type ConfigurationNumber uint64

// InitialNumber is the number of the implicit ConfigFinal entry at index 1 of every log.
const InitialNumber ConfigurationNumber = 1

// MakeNumber returns the number for counter, which must be below 1<<CounterBits, in generation.
func MakeNumber(generation Generation, counter uint32) ConfigurationNumber {
	return ConfigurationNumber(uint64(generation)<<CounterBits | uint64(counter))
}

// GetGeneration returns the generation of the manager that issued n.
func (n ConfigurationNumber) GetGeneration() Generation { return Generation(n >> CounterBits) }

// GetCounter returns the position of n in its generation.
func (n ConfigurationNumber) GetCounter() uint32 { return uint32(n & (1<<CounterBits - 1)) }

func (n ConfigurationNumber) String() string {
	return fmt.Sprintf("%x.%d", uint64(n.GetGeneration()), n.GetCounter())
}

// Replica identifies one membership of a store in a partition. The initial members have the IDs 1 to
// MaxInitialReplica. A later member's ID is an unused ConfigurationNumber of its partition, so IDs rise.
type Replica uint64

// MaxInitialReplica is the highest ID of a member of a partition's first configuration.
const MaxInitialReplica Replica = 5

// IsInitial reports whether r belongs to a member of the partition's first configuration.
func (r Replica) IsInitial() bool { return r >= 1 && r <= MaxInitialReplica }

// Index is the position of an entry in a partition's log.
type Index uint64

// Position is a logical byte offset in a node's WAL. It is also the WAL's sequence number.
type Position uint64

// Time is the cluster's time or a wall-clock time in Unix microseconds, or a partition's age in microseconds.
type Time int64
