package coordinator

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/layout"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestLeafSetHoldsSplitsOnlyForLateChildren(t *testing.T) {
	inherited := map[uint32]*wire.PartitionBackup{0: {VerifiedFraction: 0.5}, 1: {VerifiedFraction: 0.25}}
	set, manifest := NewLeafSet(layout.NewLeaves(layout.New(2)), inherited), &wire.BackupManifest{}
	requireState := func(expected string) {
		t.Helper()
		set.UpdateManifest(manifest)
		isComplete, needsHold := set.CheckProgress()
		testutil.RequireValue(t, "the indexes, the root count, the position, isComplete and needsHold",
			fmt.Sprint(manifest.LeafIndexes, manifest.RootCount, FindPosition(manifest), isComplete, needsHold), expected)
	}
	requireState("[] 0 0.25 false false")
	set.All[1].IsSplit = true
	requireState("[0 4 5] 2 0.25 false false")
	set.All[0].IsComplete, set.All[1].IsComplete = true, true
	requireState("[0 4 5] 2 0.25 false true")
	set.All[2].IsComplete = true
	requireState("[0 4 5] 2 0.25 true false")
}

func TestLeafSetFindsObjectsBehindOutdatedLeaves(t *testing.T) {
	inherited := map[uint32]*wire.PartitionBackup{1: {TotalBytes: 10, VerifiedFraction: 1}, 2: {TotalBytes: 20, VerifiedFraction: 1}}
	set, manifest := NewLeafSet(layout.NewLeaves(layout.New(1)), inherited), &wire.BackupManifest{}
	set.All[0].Backup.VerifiedFraction, set.All[0].IsSplit = 0, true // A new pass of the scrub has begun.
	set.UpdateManifest(manifest)
	testutil.RequireValue(t, "the right child's bytes", manifest.Partitions[1].TotalBytes, 20)
	testutil.RequireValue(t, "its position", manifest.Partitions[1].VerifiedFraction, 0)
}

func TestChildKeepsTokensOfItsParent(t *testing.T) {
	control := &wire.BackupControl{SuspectedNumber: 7, Tokens: []*wire.BackupToken{{Token: 1}}}
	DiscardCopiedTokens(control, 0)
	testutil.RequireValue(t, "the tokens of a child", len(control.Tokens), 1)
	DiscardCopiedTokens(control, 9)
	testutil.RequireValue(t, "the tokens of a copied child", len(control.Tokens), 0)
}
