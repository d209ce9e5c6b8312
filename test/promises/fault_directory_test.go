package promises

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/dilworth-freight/keelson/test/harness"
)

var copyScenarios = []scenario{
	{"cloned nodes", (*fixture).startClones},
	{"race with an exact clone", (*fixture).raceWithClone},
	{"rollback of manager members", (*fixture).rollBackManagers},
	{"rollback with a lagging voter", (*fixture).rollBackWithLaggingVoter},
	{"rollback and return", func(f *fixture) { f.rollBackAndReturn(f.faults.ChooseProcess(f.ListNodes())) }},
}

var volumeScenarios = []scenario{
	{"corrupt WAL", (*fixture).corruptWAL},
	{"unmounted volume", func(f *fixture) { f.unmountVolumes(f.chooseVoters()[:1]) }},
	{"unmounted quorum", func(f *fixture) { f.unmountVolumes(f.chooseProcesses(f.chooseVoters(), 2)) }},
	{"all volumes unmounted", func(f *fixture) { f.unmountVolumes(f.ListNodes()) }},
	{"empty disk during the wait", (*fixture).startEmptyDuringWait},
	{"wipe", func(f *fixture) { f.wipeNode(f.faults.ChooseProcess(f.ListNodes())) }},
}

// swapDirectory gives a stopped node the contents of the snapshot at path, or none for "", and returns a snapshot of
// its previous contents.
func (f *fixture) swapDirectory(node *harness.Process, path string) (previous string) {
	previous = f.SnapshotData(node)
	if path == "" {
		f.WipeData(node)
		return previous
	}
	f.RollBackData(node, path)
	f.requireNoError(os.RemoveAll(path))
	return previous
}

func (f *fixture) restartOnDirectories(nodes []*harness.Process, paths map[*harness.Process]string) {
	f.Kill(nodes...)
	for _, node := range nodes {
		paths[node] = f.swapDirectory(node, paths[node])
		f.combined.replacedNodes[node.Name] = true
	}
	f.StartProcesses(nodes...)
}

// prepareClone copies the directory of a stopped node to path. start runs the copy on another host, and returns its stop function.
func (f *fixture) prepareClone(original *harness.Process) (path string, start func() (stop func())) {
	host, path := f.NewHost(), f.SnapshotData(original)
	argv := slices.Concat(host.GetCommandPrefix(), original.Argv[slices.Index(original.Argv, harness.GetBinary()):], []string{
		"--data-dir", path, "--listen", host.Address.String() + ":7410", "--http-listen", host.Address.String() + ":7411",
	})
	return path, func() func() {
		log, err := os.Create(path + ".log")
		f.requireNoError(err)
		defer log.Close()
		clone := exec.CommandContext(f.t.Context(), argv[0], argv[1:]...)
		clone.Stderr = log
		f.Logf("start a clone of %v", original)
		f.requireNoError(clone.Start())
		return func() {
			_ = clone.Process.Kill() // A clone that was refused has exited.
			_ = clone.Wait()
			if content, _ := os.ReadFile(log.Name()); bytes.Contains(content, []byte("\npanic: ")) {
				f.t.Fatalf("a clone has panicked; see %s", log.Name())
			}
		}
	}
}

// startClones starts outdated copies of nodes, while the originals and the manager fail. No original may exit.
func (f *fixture) startClones() {
	originals := f.chooseProcesses(f.ListNodes(), 1+f.Random.IntN(3))
	var starts []func() func()
	f.Kill(originals...)
	for _, original := range originals {
		_, start := f.prepareClone(original)
		starts = append(starts, start)
	}
	f.StartProcesses(originals...)
	f.waitUntilRecovered()
	time.Sleep(markInterval)
	for _, start := range starts {
		defer start()()
	}
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.interruptRecovery()
	f.finishRebuild()
	f.requireProgress()
	f.CheckProcesses()
}

// raceWithClone starts a node and an exact copy at once, while the manager restarts. Either may be refused.
func (f *fixture) raceWithClone() {
	original := f.faults.ChooseProcess(f.ListNodes())
	f.Kill(original)
	clonePath, start := f.prepareClone(original)
	f.faults.SleepRandomly(3 * time.Second)
	stop := start()
	f.faults.SleepRandomly(time.Second)
	// After Kill, the harness accepts the exit of the process.
	f.requireNoError(original.Start())
	for range 2 {
		f.waitUnderLoad()
		f.Restart(f.chooseProcesses(f.ListManagers(), 2)...)
	}
	f.requireProgress()
	stop()
	f.combined.replacedNodes[original.Name] = true
	f.Restart(original)
	f.interruptRecovery()
	cloneLog, err := os.ReadFile(clonePath + ".log")
	f.requireNoError(err)
	if bytes.Contains(cloneLog, []byte(`"node is active"`)) {
		f.replaceOutdatedDirectory(original, clonePath)
	}
}

// replaceOutdatedDirectory waits for the verdict on node, whose clone has been active at another address. If node has to
// wait for --replace-delay as an outdated copy, it is restarted on the complete directory at clonePath. That makes its own
// address the last active one, where the outdated directory must be quarantined without that wait.
func (f *fixture) replaceOutdatedDirectory(node *harness.Process, clonePath string) {
	isOutdated := false
	f.WaitUntil(repairTimeout, node.Name+" is ready or waits as an outdated copy", func() error {
		_, err := node.FetchPage("/readyz")
		if isOutdated = err != nil && strings.Contains(err.Error(), "is an outdated copy"); isOutdated {
			return nil
		}
		return err
	})
	if !isOutdated {
		return
	}
	f.requireProgress()
	paths := map[*harness.Process]string{node: clonePath}
	f.restartOnDirectories([]*harness.Process{node}, paths)
	f.waitUntilRecovered()
	time.Sleep(markInterval)
	countQuarantines := func() int { return bytes.Count(node.ReadLog(), []byte("quarantining the store")) }
	earlierCount := countQuarantines()
	f.restartOnDirectories([]*harness.Process{node}, paths)
	f.WaitUntil(repairTimeout, node.Name+" quarantines the outdated directory", func() error {
		if countQuarantines() == earlierCount {
			return errors.New("its log has no new quarantine")
		}
		return nil
	})
}

func (f *fixture) corruptWAL() {
	node := f.faults.ChooseProcess(f.ListNodes())
	f.Kill(node)
	f.requireNoError(node.Disk.SyncAll())
	for _, path := range node.ListDataFiles("*.wal") {
		f.FlipBit(path, f.Random.Int64N(256<<10)&^0xfc0)
	}
	f.combined.replacedNodes[node.Name] = true
	f.StartProcesses(node)
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.interruptRecovery()
}

// rollBackManagers restores old disks of one to all members. Without a quorum of intact ones, it follows "The manager
// has no leader" in docs/operations/runbooks.md, after a time in which the old state could do harm.
func (f *fixture) rollBackManagers() {
	members := f.chooseProcesses(f.ListManagers(), 1+f.Random.IntN(3))
	paths := map[*harness.Process]string{}
	f.Kill(members...)
	for _, member := range members {
		paths[member] = f.SnapshotData(member)
	}
	f.StartProcesses(members...)
	f.waitUntilRecovered()
	f.movePrimaries()
	time.Sleep(markInterval)
	f.Kill(f.ListManagers()...)
	for _, member := range members {
		f.swapDirectory(member, paths[member])
	}
	f.StartProcesses(f.ListManagers()...)
	f.interruptRecovery()
	if len(members) > 1 {
		f.faults.SleepRandomly(10 * time.Second)
		f.eraseManager()
	}
}

// unmountVolumes runs nodes on empty directories, and then follows "A volume was not mounted" in docs/operations/recovery.md.
func (f *fixture) unmountVolumes(nodes []*harness.Process) {
	// stableDuration exceeds the wait of a replica in doubt.
	const stableDuration = 25 * time.Second
	paths := map[*harness.Process]string{}
	f.restartOnDirectories(nodes, paths)
	f.faults.SleepRandomly(8 * time.Second)
	f.interruptRecovery()
	f.restartOnDirectories(nodes, paths)
	f.interruptRecovery()
	if lost := f.listPartitionsWithoutQuorum(stableDuration); len(lost) > 0 {
		f.Logf("a quorum is on the hidden directories: {%v}", f.describePartitions()[lost[0]])
		if len(nodes) == 1 {
			f.t.Fatal("the return of one volume has cost a quorum")
		}
		f.restartOnDirectories(nodes, paths)
		for _, node := range nodes {
			f.restartOnDirectories([]*harness.Process{node}, paths)
			f.WaitUntil(repairTimeout, node.Name+" is ready", func() error {
				_, err := node.FetchPage("/readyz")
				return err
			})
		}
	}
	if len(nodes) == 1 {
		f.eraseManagerRandomly()
	}
}

// rollBackWithLaggingVoter starts a lagging voter and one with an old disk. The only holder of the writes in between
// has restarted, and returns within the wait of a replica in doubt.
func (f *fixture) rollBackWithLaggingVoter() {
	voters := f.chooseProcesses(f.chooseVoters(), 3)
	holder, rolledBack, lagging := voters[0], voters[1], voters[2]
	restore := f.snapshotDisk(rolledBack)
	f.Kill(lagging)
	f.requireProgress()
	f.waitUnderLoad()
	f.faults.CutPowerWithRandomLoss(append(f.ListManagers(), holder, rolledBack)...)
	restore()
	f.combined.replacedNodes[rolledBack.Name] = true
	f.StartProcesses(append(f.ListManagers(), rolledBack, lagging)...)
	f.eraseManagerRandomly()
	f.faults.SleepRandomly(5 * time.Second)
	f.StartProcesses(holder)
	f.interruptRecovery()
}

// rollBackAndReturn runs node on an old snapshot, and then on its present directory again.
func (f *fixture) rollBackAndReturn(node *harness.Process) {
	f.Kill(node)
	paths := map[*harness.Process]string{node: f.SnapshotData(node)}
	f.StartProcesses(node)
	f.requireProgress()
	f.waitUnderLoad()
	for range 2 + f.Random.IntN(2) {
		f.restartOnDirectories([]*harness.Process{node}, paths)
		f.faults.SleepRandomly(4 * time.Second)
		f.interruptRecovery()
	}
	f.eraseManagerRandomly()
}

// startEmptyDuringWait starts an emptied voter while a quorum with a replica in doubt waits for it. That quorum must
// still have a primary within recoveryLimit.
func (f *fixture) startEmptyDuringWait() {
	const startDelay = 14 * time.Second
	voters := f.chooseVoters()
	restarted, emptied := voters[0], voters[1]
	f.Kill(restarted, emptied)
	f.WipeData(emptied)
	f.combined.replacedNodes[emptied.Name] = true
	f.StartProcesses(restarted)
	f.load.record.QuorumTimes = append(f.load.record.QuorumTimes, readMonotonicClock())
	time.Sleep(startDelay)
	f.StartProcesses(emptied)
}

func (f *fixture) wipeNode(node *harness.Process) {
	f.restartOnDirectories([]*harness.Process{node}, map[*harness.Process]string{})
	f.interruptRecovery()
	f.eraseManagerRandomly()
	f.interruptRecovery()
}
