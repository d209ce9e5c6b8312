package highwater

import (
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxHistoryLength bounds the incarnations that a log remembers.
const maxHistoryLength = 32

// History lists the latest processes that wrote one log, oldest first, each with the position at which it began. A
// position alone cannot tell a log from a copy that was rolled back and has grown past it again.
type History []*wire.HighWaterMark

// AddIncarnation returns the history with a process that begins to write at start.
func (h History) AddIncarnation(incarnation uint64, start id.Position) History {
	kept := h[max(0, len(h)+1-maxHistoryLength):]
	return append(slices.Clone(kept), &wire.HighWaterMark{Incarnation: incarnation, Position: uint64(start)})
}

// ContainsMark reports whether the log, which ends at end, holds everything up to mark. h must not be empty.
func (h History) ContainsMark(mark *wire.HighWaterMark, end id.Position) bool {
	index := slices.IndexFunc(h, func(entry *wire.HighWaterMark) bool { return entry.Incarnation == mark.Incarnation })
	if mark.Incarnation == 0 || index == len(h)-1 {
		return id.Position(mark.Position) <= end
	}
	// An unknown process may precede the oldest entry.
	return mark.Position <= h[index+1].Position
}
