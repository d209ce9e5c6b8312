package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Copies of a cluster's disks have the same cluster ID and table IDs. If two of them continued at one URL, the newest backup
// would hold the data of either, and each would delete the backups of the other. So each job commits a random token, and then
// stores it in the next claim of its chain with a conditional write. Only a record with the newest claim's token continues.
// Until a chain has a claim, which needs cluster version 5, the token in its newest summary stands for one.

const (
	// A table can continue at a copy of its repository that is up to maxTokensPerURL jobs old.
	maxTokensPerURL, maxTokenCount = 32, 1024
	randomTokenBits                = 40
	// maxPredecessorCount bounds the size of a claim and of a summary.
	maxPredecessorCount = 256
)

// Instant is a reading of the primary of partition 0.
type Instant struct{ Age, Time int64 }

// StoredTable describes the backups of one table ID in a repository.
type StoredTable struct {
	ID, NewestSequence uint64
	// Summary is the newest intact one, or nil. IsUnreadable is set if the store has refused a later one.
	Summary      *wire.BackupSummary
	IsUnreadable bool
}

// Chain is what a job has read about the backups of its cluster ID and table name.
type Chain struct {
	URL       string
	ClusterID uint64
	Table     *wire.Table
	// ClaimNumber is that of the newest claim, or 0. Claim is nil unless that is intact.
	ClaimNumber uint64
	Claim       *wire.BackupClaim
	// NewestSequence is that of the newest backup of Table, or 0.
	NewestSequence uint64
	// StoredTables is needed only by MakeClaim, and only without a claim or for a full backup.
	StoredTables []StoredTable
}

func hasToken(control *wire.BackupControl, token, sequence uint64) bool {
	return slices.ContainsFunc(control.Tokens, func(stored *wire.BackupToken) bool {
		return stored.Token == token && sequence <= stored.LastSequence
	})
}

// DiscardCopiedTokens takes wire.Configuration.SuspectedNumber. A partition that has started from copied files continues no
// chain, and takes none over by a job that it has inherited. A child has the number 0 until it is copied itself.
func DiscardCopiedTokens(control *wire.BackupControl, suspectedNumber uint64) {
	if suspectedNumber != 0 && control.SuspectedNumber != suspectedNumber {
		control.SuspectedNumber, control.Tokens = suspectedNumber, nil
		for _, record := range ListJobs(control) {
			record.Full = false
		}
	}
}

// FindPredecessor returns nil unless predecessors has tableID.
func FindPredecessor(predecessors []*wire.BackupPredecessor, tableID uint64) *wire.BackupPredecessor {
	for _, predecessor := range predecessors {
		if predecessor.TableId == tableID {
			return predecessor
		}
	}
	return nil
}

func (c *Chain) findOwnTable() (own StoredTable) {
	if index := slices.IndexFunc(c.StoredTables, func(table StoredTable) bool { return table.ID == c.Table.Id }); index >= 0 {
		own = c.StoredTables[index]
	}
	return own
}

func (c *Chain) containsTable(table StoredTable) bool {
	return table.ID == c.Table.Id || table.Summary.GetClusterId() == c.ClusterID && table.Summary.Backup.Table == c.Table.Name
}

// findConflict returns "" if the table with control may continue the chain, and else the object that prevents it.
func (c *Chain) findConflict(control *wire.BackupControl) string {
	own := c.findOwnTable()
	token := own.Summary.GetToken()
	if own.Summary.GetBackup().GetId() != formatBackupID(own) {
		token = 0 // The newest summary is damaged, so only its sequence is known.
	}
	switch {
	case c.ClaimNumber != 0 && c.Claim == nil:
		return fmt.Sprintf("claim %d, which is damaged or unreadable", c.ClaimNumber)
	case c.Claim != nil && c.Claim.TableId != c.Table.Id:
		return fmt.Sprintf("a claim of another table with this name, whose ID is %010x", c.Claim.TableId)
	case c.Claim != nil && !hasToken(control, c.Claim.Token, c.Claim.Sequence):
		return fmt.Sprintf("a claim for backup %010x-%010d, which this table did not create", c.Table.Id, c.Claim.Sequence)
	case c.Claim != nil && c.NewestSequence <= c.Claim.Sequence:
		return ""
	case c.Claim != nil, own.IsUnreadable, c.NewestSequence > control.LastSequence,
		token != 0 && !hasToken(control, token, c.NewestSequence):
		return fmt.Sprintf("backup %010x-%010d, which this table did not create or cannot read", c.Table.Id, c.NewestSequence)
	}
	for _, other := range c.StoredTables {
		if other.Summary == nil && other.IsUnreadable {
			return fmt.Sprintf("backup %s, which is unreadable and may be of a table with this name", formatBackupID(other))
		}
		if other.ID != c.Table.Id && c.containsTable(other) && !c.isSuperseded(other, own) {
			return fmt.Sprintf("backup %s of another table with this name", formatBackupID(other))
		}
	}
	return ""
}

func formatBackupID(table StoredTable) string {
	return fmt.Sprintf("%010x-%010d", table.ID, table.NewestSequence)
}

// isSuperseded reports whether release 0.4.0 or a takeover has settled a chain without claims against other.
func (c *Chain) isSuperseded(other, own StoredTable) bool {
	if listed := FindPredecessor(other.Summary.Predecessors, own.ID); listed != nil {
		return listed.Sequence < own.NewestSequence
	}
	isListFull := len(own.Summary.GetPredecessors()) == maxPredecessorCount
	return isListFull || slices.ContainsFunc(c.StoredTables, func(table StoredTable) bool {
		listed := FindPredecessor(table.Summary.GetPredecessors(), other.ID)
		return c.containsTable(table) && listed.GetSequence() >= other.NewestSequence
	})
}

// MakeClaim returns the claim of the next backup, and adds its token and sequence to control, which must be committed before
// the claim is stored. A full backup takes the chain over if it has to.
func (c *Chain) MakeClaim(control *wire.BackupControl, now Instant, random uint64, isFull bool) (*wire.BackupClaim, error) {
	conflict := c.findConflict(control)
	if conflict != "" && !isFull {
		return nil, fmt.Errorf("%s has %s. An earlier table or a copy of this cluster has written there, or this cluster "+
			"was rolled back. Use another URL, or take this one over with `keelson backup create --full`", c.URL, conflict)
	}
	claim := &wire.BackupClaim{
		Number: c.ClaimNumber + 1, Token: xxh3.HashString(c.URL)<<randomTokenBits | random%(1<<randomTokenBits) | 1,
		TableId: c.Table.Id, PartitionCount: c.Table.PartitionCount, Age: now.Age, Time: now.Time,
		Sequence: max(control.LastSequence, c.NewestSequence) + 1, Predecessors: c.listPredecessors(now, conflict != ""),
	}
	claim.Sequence = max(claim.Sequence, FindPredecessor(claim.Predecessors, c.Table.Id).GetSequence()+1)
	// The token that has proved the ownership stays, however many attempts fail to store a claim.
	proof, firstIndex, count := cmp.Or(c.Claim.GetToken(), c.findOwnTable().Summary.GetToken()), 0, 0
	for index, stored := range slices.Backward(control.Tokens) {
		if stored.Token>>randomTokenBits == claim.Token>>randomTokenBits && stored.Token != proof {
			firstIndex, count = index, count+1
		}
	}
	if count >= maxTokensPerURL {
		control.Tokens = slices.Delete(control.Tokens, firstIndex, firstIndex+1)
	}
	added := &wire.BackupToken{Token: claim.Token, LastSequence: claim.Sequence}
	control.Tokens = append(control.Tokens[max(len(control.Tokens)+1-maxTokenCount, 0):], added)
	control.LastSequence = claim.Sequence
	return claim, nil
}

// listPredecessors continues the list of the newest claim. A takeover and a first claim add the chain's backups, and restart
// the time after which those expire, because the ages of two tables or copies are not comparable.
func (c *Chain) listPredecessors(now Instant, isTakeover bool) (predecessors []*wire.BackupPredecessor) {
	add := func(added *wire.BackupPredecessor) {
		if known := FindPredecessor(predecessors, added.TableId); known == nil {
			predecessors = append(predecessors, proto.CloneOf(added))
		} else {
			known.Sequence, known.IsTakenOver = max(known.Sequence, added.Sequence), known.IsTakenOver || added.IsTakenOver
			known.ProtectedSeconds = max(known.ProtectedSeconds, added.ProtectedSeconds)
		}
	}
	if c.Claim != nil && isTakeover {
		add(&wire.BackupPredecessor{
			TableId: c.Claim.TableId, Sequence: c.Claim.Sequence, PartitionCount: c.Claim.PartitionCount, IsTakenOver: true,
		})
	}
	for _, table := range c.StoredTables {
		if c.containsTable(table) && (isTakeover || c.Claim == nil && table.ID != c.Table.Id) {
			add(&wire.BackupPredecessor{
				TableId: table.ID, Sequence: table.NewestSequence, PartitionCount: table.Summary.GetBackup().GetPartitionCount(),
				ProtectedSeconds: table.Summary.GetProtectedSeconds(), IsTakenOver: true,
			})
		}
	}
	for _, known := range c.Claim.GetPredecessors() {
		add(known)
	}
	for _, table := range c.StoredTables {
		for _, known := range table.Summary.GetPredecessors() {
			if c.Claim == nil && c.containsTable(table) && known.TableId != c.Table.Id {
				known = proto.CloneOf(known)
				known.IsTakenOver = known.IsDropped // Release 0.4.0 also sets it for the tables of other clusters.
				add(known)
			}
		}
	}
	for _, predecessor := range predecessors {
		if predecessor.TableId == c.Table.Id {
			predecessor.IsTakenOver = false // Another copy of this table may still run, so its backups never expire.
		}
		if c.Claim == nil || isTakeover {
			predecessor.Age = now.Age
		} else {
			predecessor.Age = min(predecessor.Age+measureAgeJump(Instant{c.Claim.Age, c.Claim.Time}, now), now.Age)
		}
	}
	// The table's own entry protects an earlier owner's backups from retention, so the limit must not drop it.
	if index := slices.Index(predecessors, FindPredecessor(predecessors, c.Table.Id)); index >= maxPredecessorCount {
		predecessors[maxPredecessorCount-1] = predecessors[index]
	}
	return predecessors[:min(len(predecessors), maxPredecessorCount)]
}

// ConfirmClaim fails if another writer has followed the start of the job with record, whose backup has sequence. A restore
// could then select either backup, or retention could delete objects of this one.
func (c *Chain) ConfirmClaim(control *wire.BackupControl, record *wire.BackupJobRecord, sequence uint64) error {
	isClaimed := c.ClaimNumber == 0 || c.Claim.GetSequence() == sequence && hasToken(control, c.Claim.GetToken(), sequence)
	if !isClaimed || c.NewestSequence > record.GetPrecedingSequence() && c.NewestSequence != sequence {
		return fmt.Errorf("a backup or a claim of another job was added to %s while this job ran", c.URL)
	} else if c.NewestSequence < record.ParentSequence {
		return fmt.Errorf("the backup that this job continues was deleted from %s while it ran", c.URL)
	}
	return nil
}

// SelectParent returns the sequence of the backup whose objects the job of claim inherits, or 0, and a sequence that no
// backup before that job exceeds.
func (c *Chain) SelectParent(claim *wire.BackupClaim, isFull bool) (parentSequence, precedingSequence uint64) {
	takenSequence := FindPredecessor(claim.Predecessors, c.Table.Id).GetSequence()
	if isFull || c.NewestSequence <= takenSequence {
		return 0, max(c.NewestSequence, takenSequence)
	}
	return c.NewestSequence, c.NewestSequence
}
