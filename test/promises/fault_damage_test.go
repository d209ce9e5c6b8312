package promises

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"github.com/dilworth-freight/keelson/test/harness"
)

var damageScenarios = []scenario{
	{"repeated damage of runs", func(f *fixture) {
		f.damageRunsRepeatedly(6)
		f.eraseManagerRandomly()
	}},
	{"damaged manifests", (*fixture).damageManifests},
	{"damaged sources of a copy", (*fixture).damageCopySources},
	{"damage on a full disk", func(f *fixture) {
		node := f.faults.ChooseProcess(f.listDamagedNodes())
		node.Disk.SetFull(true)
		f.damageRunsRepeatedly(2)
		node.Disk.SetFull(false)
	}},
	{"damage and rollback", func(f *fixture) {
		nodes := f.chooseProcesses(f.listDamagedNodes(), 2)
		f.damageRuns(nodes[0])
		f.Restart(nodes[0])
		f.rollBackAndReturn(nodes[1])
	}},
}

var blockDamageScenarios = []scenario{
	{"damaged blocks on every node", (*fixture).damageBlocksEverywhere},
	{"damaged blocks during a long outage", func(f *fixture) {
		// In outageDuration the load writes more than the log retention.
		const outageDuration = 15 * time.Second
		node := f.faults.ChooseProcess(f.ListNodes())
		f.Kill(node)
		time.Sleep(outageDuration)
		f.damageBlocks()
		f.StartProcesses(node)
		f.interruptRecovery()
	}},
}

func (f *fixture) listDamagedNodes() []*harness.Process {
	return f.ListNodes()[:f.combined.damagedNodeCount]
}

// damageFile damages a random offset, often in the metadata that precedes the padding at the file's end. It ignores
// errors, because the running node may delete the file.
func (f *fixture) damageFile(node *harness.Process, path string) (isUnreadable bool) {
	const metadataBytes = 2 << 10
	// After a failed sector this is the content before it.
	content, _ := os.ReadFile(path)
	size := len(bytes.TrimRight(content, "\x00"))
	if size == 0 {
		return false
	}
	offset := f.Random.IntN(size)
	if f.Random.IntN(3) == 0 {
		offset = size - 1 - offset%metadataBytes
	}
	return f.damageOffset(node, path, int64(offset))
}

// damageOffset flips a bit or fails a sector.
func (f *fixture) damageOffset(node *harness.Process, path string, offset int64) (isUnreadable bool) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if f.Random.IntN(4) == 0 {
		f.Logf("fail the sector at offset %d of %s: %v", offset, path, node.Disk.FailSector(path, offset))
		return true
	}
	content := make([]byte, 1)
	if _, err = file.ReadAt(content, offset); err == nil {
		_, err = file.WriteAt([]byte{content[0] ^ 1<<f.Random.IntN(8)}, offset)
	}
	f.Logf("flip a bit at offset %d of %s: %v", offset, path, err)
	return false
}

func (f *fixture) damageRuns(node *harness.Process) {
	const maxFileCount = 3
	paths := node.ListRowFiles()
	for range min(len(paths), maxFileCount) {
		f.damageFile(node, paths[f.Random.IntN(len(paths))])
	}
}

// damageRunsRepeatedly damages the runs of two nodes again before their repairs have ended.
func (f *fixture) damageRunsRepeatedly(damageCount int) {
	for range damageCount {
		for _, node := range f.listDamagedNodes() {
			f.damageRuns(node)
		}
		switch f.Random.IntN(3) {
		case 0:
			// A restart empties the caches, so that reads meet the damage.
			f.Restart(f.faults.ChooseProcess(f.listDamagedNodes()))
		case 1:
			f.interruptRecovery()
		}
		f.waitUnderLoad()
	}
}

// damageManifests damages the manifest of one node, and the manifest or the runs of the other.
func (f *fixture) damageManifests() {
	nodes := f.chooseProcesses(f.listDamagedNodes(), 2)
	f.Kill(nodes...)
	for index, node := range nodes {
		f.requireNoError(node.Disk.SyncAll())
		if index > 0 && f.Random.IntN(2) == 0 {
			f.damageRuns(node)
			continue
		}
		// One damaged copy costs nothing, and two a rebuild.
		pattern := [...]string{"MANIFEST-A", "MANIFEST-B", "MANIFEST-?", "MANIFEST-?"}[f.Random.IntN(4)]
		paths, isUnreadable := node.ListStoreFiles(pattern), false
		for _, path := range paths {
			isUnreadable = f.damageFile(node, path) || isUnreadable
		}
		// A node replaces no unreadable manifest without an intact one. Its error tells the operator to delete both.
		if isUnreadable && pattern == "MANIFEST-?" {
			for _, path := range paths {
				f.requireNoError(os.Remove(path))
			}
		}
	}
	f.StartProcesses(nodes...)
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.interruptRecovery()
}

// damageCopySources wipes one node, whose new replicas are copied from damaged runs of another.
func (f *fixture) damageCopySources() {
	nodes := f.chooseProcesses(f.listDamagedNodes(), 2)
	f.damageRuns(nodes[0])
	f.Restart(nodes[0])
	f.wipeNode(nodes[1])
	for range 3 {
		f.faults.SleepRandomly(time.Second)
		f.damageRuns(nodes[f.Random.IntN(2)])
	}
}

// damageBlocks damages two of the hundreds of data blocks on each node. The blocks of all current replicas rarely share
// a key; a run in which they do reports data_loss.
func (f *fixture) damageBlocks() {
	const minBlockCount, damageCount = 200, 2
	for _, node := range f.ListNodes() {
		if !node.IsRunning() && len(locateColdValues(node)) < minBlockCount {
			continue // It stopped before its flushes.
		}
		var positions []filePosition
		f.WaitUntil(repairTimeout, "the files of "+node.Name+" hold enough values", func() error {
			if positions = locateColdValues(node); len(positions) < minBlockCount {
				return fmt.Errorf("they hold %d, expected at least %d", len(positions), minBlockCount)
			}
			return nil
		})
		for range damageCount {
			position := positions[f.Random.IntN(len(positions))]
			f.damageOffset(node, position.path, position.offset)
		}
	}
}

type filePosition struct {
	path   string
	offset int64
}

// locateColdValues returns the middle of each value of damageLoad, which is base64 text that fills a block.
func locateColdValues(node *harness.Process) (positions []filePosition) {
	const minValueBytes = 12 << 10
	for _, path := range node.ListRowFiles() {
		// A merge may have deleted the file.
		content, _ := os.ReadFile(path)
		start := 0
		for end, character := range content {
			if character >= '+' && character <= 'z' {
				continue
			}
			if end-start >= minValueBytes {
				positions = append(positions, filePosition{path, int64(start+end) / 2})
			}
			start = end + 1
		}
	}
	return positions
}

func (f *fixture) damageBlocksEverywhere() {
	const damageCount = 4
	for range damageCount {
		f.damageBlocks()
		f.interruptRecovery()
		f.requireProgress()
		f.waitUnderLoad()
	}
}
