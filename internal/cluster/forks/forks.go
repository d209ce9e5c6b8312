// Package forks compares the lists of forks in two configurations of a partition. It is pure, and shared by the replicas
// and the manager. docs/internals/forks.md has the rules.
package forks

import (
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// MaxCount bounds a list whose latest fork has an ID.
	MaxCount = 64
	// maxCountWithoutID bounds a list below cluster version 6.
	maxCountWithoutID = 8
)

// Append returns a copy of list with fork at its end. It drops the oldest fork of a full list, because a merger of two
// would cover the entries that were committed between them.
func Append(list []*wire.Fork, fork *wire.Fork) []*wire.Fork {
	maxCount := MaxCount
	if fork.Id == 0 {
		maxCount = maxCountWithoutID
	}
	return append(slices.Clone(list[max(0, len(list)+1-maxCount):]), fork)
}

// mayBeTruncated reports whether list has been full.
func mayBeTruncated(list []*wire.Fork) bool {
	return len(list) >= MaxCount || len(list) >= maxCountWithoutID && list[maxCountWithoutID-1].Id == 0
}

// ListExact omits the oldest fork of a list that has been full, into which release 0.2.0 has merged all earlier ones.
func ListExact(list []*wire.Fork) []*wire.Fork {
	if mayBeTruncated(list) {
		return list[1:]
	}
	return list
}

// MayOmitForkAfter reports whether ListExact(list) may lack a fork whose number is above number.
func MayOmitForkAfter(list []*wire.Fork, number uint64) bool {
	return mayBeTruncated(list) && number < list[0].Number
}

// LacksAny reports whether list lacks a fork of other whose number is at most maxNumber. Two logs that have both committed
// an entry with that number or a higher one then belong to different histories, whatever their numbers and indexes.
func LacksAny(list, other []*wire.Fork, maxNumber uint64) bool {
	return slices.ContainsFunc(other, func(fork *wire.Fork) bool {
		return fork.Id != 0 && fork.Number <= maxNumber && !MayOmitForkAfter(list, fork.Number) &&
			!slices.ContainsFunc(list, func(own *wire.Fork) bool { return own.Id == fork.Id && own.Number == fork.Number })
	})
}
