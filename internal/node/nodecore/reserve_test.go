package nodecore

import (
	"log/slog"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

type reserveDirectory struct {
	Directory
	requestedBytes uint64
}

func (d *reserveDirectory) CheckSpace(usedBytes uint64) (datadir.Space, error) {
	d.requestedBytes = usedBytes
	return datadir.Space{AvailableBytes: 256 << 30, ReserveBytes: 1 << 30}, nil
}

type sizedLog struct {
	Log
	first, end id.Position
}

func (l *sizedLog) GetFirst() id.Position { return l.first }
func (l *sizedLog) GetEnd() id.Position   { return l.end }

func (l *sizedLog) Release(position id.Position) error {
	l.first = position
	return nil
}

type sizedDatabase struct {
	Database
	diskBytes uint64
}

func (d *sizedDatabase) RebalanceMemory() uint64 { return d.diskBytes }

func TestReserveCoversFlushAndMergeAndFollowsGrowth(t *testing.T) {
	const dataBytes = 30 << 20
	directory, database := &reserveDirectory{}, &sizedDatabase{}
	node := &Node{resources: resources{directory: directory, database: database, log: &sizedLog{end: dataBytes}}}
	node.connectParts()
	node.config.Limits.CheckpointBytes = 1 << 30
	testutil.RequireNoError(t, node.space.checkSpace())
	testutil.RequireValue(t, "the reserve before the checkpoint", directory.requestedBytes, 2*dataBytes)
	if growthBytes := node.space.nextCheckPosition.Load(); growthBytes > dataBytes/10 {
		t.Errorf("the next check follows %d bytes of WAL, expected at most a tenth of %d", growthBytes, dataBytes)
	}

	database.diskBytes = dataBytes
	testutil.RequireNoError(t, checkpoint{node, dataBytes}.releaseLog(dataBytes))
	testutil.RequireNoError(t, node.space.checkSpace())
	testutil.RequireValue(t, "the reserve after the checkpoint", directory.requestedBytes, dataBytes)
}

type queueDriver struct {
	Driver
	tasks []func() error
}

func (d *queueDriver) ScheduleTask(_ Queue, _ time.Duration, task func() error) {
	d.tasks = append(d.tasks, task)
}

func TestCopyCannotUseReserveUpBetweenChecks(t *testing.T) {
	driver := &queueDriver{}
	node := &Node{resources: resources{directory: &reserveDirectory{}, driver: driver}}
	node.connectParts()
	node.space.storeBytes.Store(1 << 40)
	testutil.RequireNoError(t, node.space.checkSpace())
	checkCount := 0
	for range 1024 {
		node.space.recordCopiedBytes(1 << 20)
		for ; len(driver.tasks) > 0; driver.tasks = driver.tasks[1:] {
			testutil.RequireNoError(t, driver.tasks[0]())
			checkCount++
		}
	}
	testutil.RequireValue(t, "the checks during a copy of the reserve's size", checkCount, 8)
}

type fullDirectory struct {
	Directory
	usableBytes uint64
}

func (d *fullDirectory) CheckSpace(uint64) (datadir.Space, error) {
	return datadir.Space{Full: true, UsableBytes: d.usableBytes, ReserveBytes: 1 << 30}, nil
}

func TestMissedEntriesLeavePartOfReserve(t *testing.T) {
	for usableMiB, expectedMiB := range map[uint64]uint64{24: 12, 1000: 256} {
		directory := &fullDirectory{usableBytes: usableMiB << 20}
		node := &Node{resources: resources{directory: directory, logger: slog.New(slog.DiscardHandler)}}
		node.connectParts()
		node.commit.durable.Store(1 << 40)
		testutil.RequireNoError(t, node.space.checkSpace())
		for node.commit.durable.Load() < node.space.exhaustedPosition.Load() {
			node.commit.durable.Add(minSpaceCheckBytes)
			directory.usableBytes -= 2 * minSpaceCheckBytes
			testutil.RequireNoError(t, node.space.checkSpace())
		}
		testutil.RequireValue(t, "the usable MiB after the catch-up", directory.usableBytes>>20, expectedMiB)
	}
}
