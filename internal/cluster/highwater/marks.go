// Package highwater remembers the durable log positions of manager members, for the detection of a disk rollback.
package highwater

import (
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// maxMarkCount exceeds any member count. The mark that was received least recently is dropped first.
const maxMarkCount = 16

// Set holds the highest position that its holder has seen from each member. The zero value is empty.
type Set struct{ marks []*wire.HighWaterMark }

// Merge raises the marks. It retains its arguments.
func (s *Set) Merge(marks ...*wire.HighWaterMark) {
	for _, mark := range marks {
		if index := slices.IndexFunc(s.marks, func(known *wire.HighWaterMark) bool { return known.Id == mark.Id }); index >= 0 {
			if s.marks[index].Position > mark.Position {
				mark = s.marks[index]
			}
			s.marks = slices.Delete(s.marks, index, index+1)
		} else if len(s.marks) == maxMarkCount {
			s.marks = slices.Delete(s.marks, 0, 1)
		}
		s.marks = append(s.marks, mark)
	}
}

// Remove drops the marks of memberIDs.
func (s *Set) Remove(memberIDs []uint64) {
	s.marks = slices.DeleteFunc(s.marks, func(mark *wire.HighWaterMark) bool { return slices.Contains(memberIDs, mark.Id) })
}

// GetHighWaterMark returns position 0 for an unknown member.
func (s *Set) GetHighWaterMark(memberID uint64) *wire.HighWaterMark {
	for _, mark := range s.marks {
		if mark.Id == memberID {
			return mark
		}
	}
	return &wire.HighWaterMark{Id: memberID}
}

// List returns a copy of the marks.
func (s *Set) List() []*wire.HighWaterMark { return slices.Clone(s.marks) }
