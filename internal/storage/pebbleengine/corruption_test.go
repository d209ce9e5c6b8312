package pebbleengine

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestCorruptionWithoutFileQuarantinesAllTablesOnce(t *testing.T) {
	disk, partitionID := newDamageFixture(t).disk, id.MakePartition(testTable, 0)
	db := openDamaged(t, disk)
	testutil.RequireNoError(t, db.pebble.Set(keys.MakeProgressKey(partitionID), []byte{0xff}, pebble.NoSync))
	_, err := db.LoadProgress(partitionID)
	testutil.RequireValue(t, "whether the failure is ErrCorrupt", errors.Is(err, engine.ErrCorrupt), true)
	testutil.RequireNoError(t, db.Close())
	for _, expectedFileCount := range []uint64{1, 0} {
		db = openDamaged(t, disk)
		lost, _ := db.options.Damage.GetRanges(0)
		quarantinedBytes, _ := db.MeasureQuarantine()
		testutil.RequireValue(t, "whether all keys are lost", lost.Covers(keys.MakeFullRange()), true)
		testutil.RequireValue(t, "whether the tables are quarantined", quarantinedBytes > damageItemCount, true)
		testutil.RequireValue(t, "the count of damaged files", db.options.Damage.CountFiles(), expectedFileCount)
		testutil.RequireNoError(t, db.Close())
	}
}
