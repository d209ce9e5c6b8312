package restart

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
	"github.com/dilworth-freight/keelson/internal/storage/wal/memdisk"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	exact     = wire.DoubtLevel_DOUBT_LEVEL_NONE
	unproven  = wire.DoubtLevel_DOUBT_LEVEL_UNPROVEN
	suspected = wire.DoubtLevel_DOUBT_LEVEL_SUSPECTED
)

type testMachine struct {
	t               *testing.T
	disk, snapshot  *memdisk.Disk
	mark            *Mark
	version         id.ClusterVersion
	assumesRollback bool
	evidence        *Evidence
	startCount      uint64
	marked          []uint64
}

// newTestMachine returns a machine whose process has synced a record after the snapshot.
func newTestMachine(t *testing.T, version id.ClusterVersion) *testMachine {
	m := &testMachine{t: t, disk: memdisk.New(), mark: &Mark{}, version: version}
	m.startProcess()
	m.clearDoubt()
	m.syncRecord()
	m.snapshot = m.disk.Clone()
	m.syncRecord()
	return m
}

func (m *testMachine) startProcess() {
	log, err := wal.Open("wal", wal.Options{FS: m.disk, SegmentSize: 16 * wal.PageSize}, func(id.Position, []byte) error { return nil })
	testutil.RequireNoError(m.t, err)
	options := Options{AssumesRollback: m.assumesRollback, GetClusterVersion: func() id.ClusterVersion { return m.version }}
	m.evidence, err = JudgeLog(log, m.mark, options)
	testutil.RequireNoError(m.t, err)
	m.startCount++
	m.marked = m.evidence.AddIncarnation(m.startCount)
}

func (m *testMachine) syncRecord() {
	m.evidence.log.Append(&wire.LogRecord{Partition: 1})
	_, err := m.evidence.log.Sync()
	testutil.RequireNoError(m.t, err)
}

func (m *testMachine) clearDoubt() {
	_, err := m.evidence.ClearDoubt()
	testutil.RequireNoError(m.t, err)
}

func (m *testMachine) rebootMachine()   { m.mark = &Mark{} }
func (m *testMachine) copyFiles()       { m.disk.CopyCount++ }
func (m *testMachine) rollBackInPlace() { m.disk = m.snapshot }
func (m *testMachine) assumeRollback()  { m.assumesRollback = true }

func (m *testMachine) deleteBounds() {
	testutil.RequireNoError(m.t, m.disk.Remove("wal/synced-bounds"))
}

func TestJudgeLog(t *testing.T) {
	type step = func(*testMachine)
	start, write, clearDoubt := (*testMachine).startProcess, (*testMachine).syncRecord, (*testMachine).clearDoubt
	reboot, copyFiles, rollBack := (*testMachine).rebootMachine, (*testMachine).copyFiles, (*testMachine).rollBackInPlace
	assume, deleteBounds := (*testMachine).assumeRollback, (*testMachine).deleteBounds
	for name, test := range map[string]struct {
		steps                  []step
		atVersion4, atVersion5 wire.DoubtLevel
		markedCount            int
	}{
		"crash":                           {nil, exact, exact, 2},
		"reboot":                          {[]step{reboot}, unproven, unproven, 1},
		"crash after a reboot":            {[]step{reboot, start, write}, unproven, unproven, 2},
		"crash after a cleared reboot":    {[]step{reboot, start, clearDoubt}, exact, exact, 2},
		"copy":                            {[]step{reboot, copyFiles}, unproven, suspected, 1},
		"reboot after a copy":             {[]step{reboot, copyFiles, start, write, reboot}, unproven, suspected, 1},
		"reboot after a cleared copy":     {[]step{copyFiles, start, clearDoubt, reboot}, unproven, unproven, 1},
		"rollback":                        {[]step{rollBack}, suspected, suspected, 1},
		"crash after a rollback":          {[]step{rollBack, start, write, write}, suspected, suspected, 2},
		"reboot after a judged rollback":  {[]step{rollBack, start, reboot}, unproven, suspected, 1},
		"rollback with a reboot":          {[]step{rollBack, reboot}, unproven, unproven, 1},
		"reboot with an assumed rollback": {[]step{assume, reboot}, suspected, suspected, 1},
		"crash with an assumed rollback":  {[]step{assume}, exact, exact, 2},
		"reboot without bounds":           {[]step{deleteBounds, reboot}, suspected, suspected, 1},
		"two reboots without bounds":      {[]step{deleteBounds, reboot, start, write, reboot}, suspected, suspected, 1},
		"crash after a cleared doubt":     {[]step{deleteBounds, reboot, start, clearDoubt}, exact, exact, 2},
	} {
		t.Run(name, func(t *testing.T) {
			for version, expected := range map[id.ClusterVersion]wire.DoubtLevel{
				id.ClusterVersion4: test.atVersion4, id.ClusterVersion5: test.atVersion5,
			} {
				m := newTestMachine(t, version)
				for _, runStep := range test.steps {
					runStep(m)
				}
				m.startProcess()
				if level := m.evidence.GetDoubtLevel(); level != expected || len(m.marked) != test.markedCount {
					t.Errorf("version %d: the level is %v with the incarnations %v, expected %v with %d",
						version, level, m.marked, expected, test.markedCount)
				}
			}
		})
	}
}

// remountedDisk reports identity for every file.
type remountedDisk struct {
	*memdisk.Disk
	identity wal.FileIdentity
}

func (d remountedDisk) IdentifyFile(string) (wal.FileIdentity, error) { return d.identity, nil }

func TestOnlyCopyChangesFileIdentity(t *testing.T) {
	recorded := wal.FileIdentity{BirthTime: 1000, Inode: 20}
	for name, test := range map[string]struct {
		identity wal.FileIdentity
		isCopy   bool
	}{
		"inode renumbered by resize2fs":   {wal.FileIdentity{BirthTime: 1000, Inode: 12}, false},
		"birth time hidden by FUSE":       {wal.FileIdentity{Inode: 20}, false},
		"statx refused by seccomp":        {wal.FileIdentity{}, false},
		"copy with the same inode number": {wal.FileIdentity{BirthTime: 2000, Inode: 20}, true},
		"copy without a birth time":       {wal.FileIdentity{Inode: 12}, true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memdisk.New()
			openLog := func(identity wal.FileIdentity) *wal.Log {
				options := wal.Options{FS: remountedDisk{disk, identity}, SegmentSize: 16 * wal.PageSize}
				log, err := wal.Open("wal", options, func(id.Position, []byte) error { return nil })
				testutil.RequireNoError(t, err)
				return log
			}
			testutil.RequireNoError(t, openLog(recorded).MarkAsOriginal())
			log := openLog(test.identity)
			testutil.RequireValue(t, "IsCopy", log.IsCopy(), test.isCopy)
			testutil.RequireNoError(t, log.MarkAsCopy())
			testutil.RequireValue(t, "IsCopy after MarkAsCopy", openLog(test.identity).IsCopy(), true)
		})
	}
}

func TestGenerationRevealsCopyWithoutBirthTime(t *testing.T) {
	for name, test := range map[string]struct {
		identity wal.FileIdentity
		isCopy   bool
	}{
		"inode renumbered by resize2fs":   {wal.FileIdentity{Inode: 12, Generation: 7}, false},
		"generation hidden by a mount":    {wal.FileIdentity{Inode: 20}, false},
		"statx permitted again":           {wal.FileIdentity{BirthTime: 1000, Inode: 20, Generation: 7}, false},
		"copy with the same inode number": {wal.FileIdentity{Inode: 20, Generation: 8}, true},
		"copy on another file system":     {wal.FileIdentity{BirthTime: 1000, Inode: 12}, true},
	} {
		disk := memdisk.New()
		openLog := func(identity wal.FileIdentity) *wal.Log {
			options := wal.Options{FS: remountedDisk{disk, identity}, SegmentSize: 16 * wal.PageSize}
			log, err := wal.Open("wal", options, func(id.Position, []byte) error { return nil })
			testutil.RequireNoError(t, err)
			return log
		}
		testutil.RequireNoError(t, openLog(wal.FileIdentity{Inode: 20, Generation: 7}).MarkAsOriginal())
		testutil.RequireValue(t, "IsCopy for "+name, openLog(test.identity).IsCopy(), test.isCopy)
	}
}

// clearIdentityRecords leaves the bounds as damage does, or as release 0.5.0 does on a file system without birth times.
func (m *testMachine) clearIdentityRecords() {
	file, size, err := m.disk.OpenFile("wal/synced-bounds")
	testutil.RequireNoError(m.t, err)
	pages := wal.AllocateAligned(int(size))
	_, err = file.ReadAt(pages, 0)
	testutil.RequireNoError(m.t, err)
	for sector := range slices.Chunk(pages, 512) {
		clear(sector[64:128])
	}
	_, err = file.WriteAt(pages, 0)
	testutil.RequireNoError(m.t, errors.Join(err, file.Sync()))
}

func TestMissingIdentityRecordIsSuspectedFromVersion6(t *testing.T) {
	m := newTestMachine(t, id.ClusterVersion5)
	for _, step := range []struct {
		version       id.ClusterVersion
		clearsRecords bool
		expected      wire.DoubtLevel
	}{{id.ClusterVersion5, true, unproven}, {id.ClusterVersion6, false, unproven}, {id.ClusterVersion6, true, suspected}} {
		if m.version = step.version; step.clearsRecords {
			m.clearIdentityRecords()
		}
		m.rebootMachine()
		m.startProcess()
		testutil.RequireValue(t, fmt.Sprintf("the level in step %+v", step), m.evidence.GetDoubtLevel(), step.expected)
	}
}
