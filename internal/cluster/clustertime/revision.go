package clustertime

// Revision orders the changes of the sum of the steps. Its low half counts them, and its high half names a timeline.
//
// All clocks of one timeline have the same steady time. A rebuild that finds no running clock starts a new one, because
// it takes a step that it has missed for an outage. So does the correction of that mistake, which keeps only the date.
type Revision uint64

const (
	stepCountBits = 32
	// timelineSpread makes it improbable that two rebuilds, neither of which knows of the other, start the same timeline.
	timelineSpread = 65521
)

func (r Revision) getTimeline() uint64  { return uint64(r >> stepCountBits) }
func (r Revision) getStepCount() uint32 { return uint32(r) }

// makeNextTimeline returns a revision with the step count of r, in a timeline after those of r and other.
func (r Revision) makeNextTimeline(other Revision, random uint64) Revision {
	timeline := max(r, other).getTimeline() + 1 + random%timelineSpread
	return Revision(timeline<<stepCountBits) | Revision(r.getStepCount())
}

// Continues reports whether the steady time of r continues that of earlier, so that no step has been lost since.
func (r Revision) Continues(earlier Revision) bool {
	return r.getTimeline() == earlier.getTimeline() && r >= earlier
}
