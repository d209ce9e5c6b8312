package replica

import (
	"fmt"
	"slices"
)

// role is a replica's part in its partition. A secondary or a quarantined replica can also be copying its data.
type role uint8

const (
	// roleVacant has just been added to its Host, and has no ID yet.
	roleVacant role = iota
	// roleSecondary is a voter or a learner that follows the primary of its promised number, or waits for one.
	roleSecondary
	// rolePromoted fetches the log that PROMOTE has named. It has replica.fetch.
	rolePromoted
	// rolePrimary has replica.primary.
	rolePrimary
	// roleQuarantined keeps its log and its data, and takes no part in the partition. It has replica.quarantine.
	roleQuarantined
	// roleTombstone only remembers a deleted replica.
	roleTombstone
)

var roleNames = [...]string{"vacant", "secondary", "promoted", "primary", "quarantined", "tombstone"}

func (r role) String() string { return roleNames[r] }

// successorRoles lists the roles that may follow each. A term always ends in roleSecondary, so that leaveTerm precedes a
// quarantine or a deletion. A role follows itself when a new replica or tombstone of the partition replaces the old one.
var successorRoles = [...][]role{
	roleVacant:      {roleSecondary, roleQuarantined, roleTombstone},
	roleSecondary:   {roleSecondary, rolePromoted, roleQuarantined, roleTombstone},
	rolePromoted:    {rolePrimary, roleSecondary},
	rolePrimary:     {roleSecondary},
	roleQuarantined: {roleSecondary, roleQuarantined, roleTombstone},
	roleTombstone:   {roleSecondary, roleQuarantined, roleTombstone},
}

// setRole discards the state of the previous role. The caller then sets that of next.
func (r *replica) setRole(next role) {
	if !slices.Contains(successorRoles[r.role], next) {
		panic(fmt.Sprintf("partition %v: the role of replica %d cannot change from %v to %v", r.partition, r.id, r.role, next))
	}
	r.role, r.fetch, r.primary, r.quarantine = next, nil, nil, nil
}

// isVacant reports whether r is a tombstone or has just been added.
func (r *replica) isVacant() bool { return r.role == roleVacant || r.role == roleTombstone }

// hasTerm reports whether r has accepted a PROMOTE of its promised number.
func (r *replica) hasTerm() bool { return r.role == rolePromoted || r.role == rolePrimary }
