package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// backupRecord is a backup whose command has succeeded within interval.
type backupRecord struct {
	interval
	ID string
	// Restored is nil, or the record of the table that was restored from the backup. It has the same keys in the same order.
	Restored *roundRecord
	// ResumeStart is the start of the first command that resumes the workflows of that table.
	ResumeStart time.Duration
}

func (f *fixture) cycleBackup(l *load, random *rand.Rand) {
	backup := f.createBackup(l, random, "default")
	if backup != nil && f.combined.lifecycle == restoresUnderFaults && random.IntN(3) > 0 {
		f.restoreBackup(l, l, random, backup)
	}
	sleepRandomly(random, time.Second)
}

// finishBackups restores a sample of the round's backups, and a last one that follows all of its faults.
func (f *fixture) finishBackups() {
	const sampleCount = 3
	l := f.load
	if f.combined.lifecycle == restoresAfterFaults {
		for _, index := range f.Random.Perm(len(l.record.Backups))[:min(sampleCount, len(l.record.Backups))] {
			f.restoreBackup(l, l, f.Random, l.record.Backups[index])
		}
	}
	if backup := f.createBackup(l, f.Random, "default"); backup != nil {
		f.restoreBackup(l, l, f.Random, backup)
	}
}

// createBackup returns nil if the test has failed.
func (f *fixture) createBackup(l *load, random *rand.Rand, table string) *backupRecord {
	backup, arguments := &backupRecord{}, []string{"backup", "create", f.backupURL, "--table", table, "--json"}
	if random.IntN(8) == 0 {
		arguments = append(arguments, "--full")
	}
	if f.combined.lifecycle == restoresUnderFaults {
		arguments = append(arguments, "--keep=1s")
	}
	if !f.retryUntilSuccess("table "+table+" is backed up", func(context.Context) error {
		backup.Start = readMonotonicClock()
		output, err := f.tryCommand(arguments...)
		backup.End = readMonotonicClock()
		backup.ID, _ = decodeJSON[struct{ Job map[string]any }]([]byte(output)).Job["backup_id"].(string)
		if err != nil && f.combined.lifecycle == restoresAfterFaults && strings.Contains(err.Error(), "which this table did not create") {
			// A table that was rolled back has forgotten its newest backup. The error names this remedy.
			f.Logf("take the repository over after: %v", err)
			arguments = append(arguments, "--full")
		}
		return err
	}) {
		return nil
	}
	l.record.Backups = append(l.record.Backups, backup)
	return backup
}

// restoreBackup restores a backup of source's table, runs a load on the result, records it and drops it. It sometimes
// backs that table up under its load, and restores it in turn. round is the load of the default table.
func (f *fixture) restoreBackup(round, source *load, random *rand.Rand, backup *backupRecord) {
	table := fmt.Sprint(round.prefix, "restored-", round.operationID.Add(1))
	l := newLoad(table+"-", source.transports)
	l.accountIDs, l.usesBusinessKeys, l.maxRequestTimeout = source.accountIDs, true, source.maxRequestTimeout
	for _, key := range listBackedUpKeys(&source.record) {
		l.record.Keys = append(l.record.Keys, &keyHistory{Table: table, Key: key.Key, WorkflowType: key.WorkflowType, IsBulk: key.IsBulk})
	}
	f.Logf("restore backup %s as table %s", backup.ID, table)
	if !f.restoreTable(l, random, backup.ID, table) {
		return
	}
	l.repeatSourceRequests(source, random, backup)
	l.startClients(random.Uint64(), 1, *meanPause)
	defer l.stopClients()
	sleepRandomly(random, 500*time.Millisecond)
	backup.ResumeStart = readMonotonicClock()
	f.retryCommand("table", "resume-workflows", table)
	sleepRandomly(random, 500*time.Millisecond)
	if random.IntN(3) == 0 {
		f.splitKeyPartition(l, random, &round.isStopping)
	}
	if source == round && random.IntN(2) == 0 {
		f.createBackup(l, random, table)
	}
	l.stopClients()
	stopResident := l.makeResidentStop()
	if !f.retryUntilSuccess("the resident of table "+table+" stops", func(context.Context) error { return stopResident() }) ||
		!f.retryUntilSuccess("table "+table+" has no pending work", func(context.Context) error { return f.readRestoredTable(round, l, random) }) {
		return
	}
	f.readFinalIndexes(&l.record)
	backup.Restored = &l.record
	if !f.combined.exceedsMemory && random.IntN(4) == 0 {
		f.checkExport(round, random, &l.record)
	}
	f.dropTable(table)
	for _, nested := range l.record.Backups {
		f.restoreBackup(round, l, random, nested)
	}
}

func listBackedUpKeys(recorded *roundRecord) []*keyHistory {
	return slices.DeleteFunc(slices.Clone(recorded.Keys), func(key *keyHistory) bool { return key.Table == resizedTable })
}

// restoreTable returns once the table serves. It records each read that succeeds meanwhile.
func (f *fixture) restoreTable(l *load, random *rand.Rand, backupID, table string) bool {
	f.retryCreation("backup", "restore", f.backupURL, "--backup", backupID, "--table", table, "--wait=false")
	return f.retryUntilSuccess("table "+table+" serves", func(context.Context) (err error) {
		for _, key := range l.record.Keys[:partitionCount] {
			read := l.newOperation(key, methodScan)
			read.Request.PartitionKey, read.Request.EndKey = key.Key, "d"
			if response := l.runAttempt(key, read, l.transports[random.IntN(len(l.transports))], 50*time.Millisecond); response.Code == codeOK {
				l.addOperation(key, read)
			} else {
				err = errors.New(response.Message)
			}
		}
		return err
	})
}

// repeatSourceRequests repeats some request IDs that had a result before the backup.
func (l *load) repeatSourceRequests(source *load, random *rand.Rand, backup *backupRecord) {
	const sampleCount, timeout = 10, time.Second
	source.mutex.Lock()
	defer source.mutex.Unlock()
	for index, sourceKey := range listBackedUpKeys(&source.record) {
		if sourceKey.IsBulk && random.IntN(20) > 0 {
			continue
		}
		for _, operationIndex := range random.Perm(len(sourceKey.Operations))[:min(sampleCount, len(sourceKey.Operations))] {
			key, original := l.record.Keys[index], sourceKey.Operations[operationIndex]
			if definite, _, _ := original.summarizeAttempts(); definite != nil && definite.End < backup.Start && original.Request.RequestID != "" {
				repeated := &operation{ID: original.ID, Method: original.Method, Request: original.Request}
				repeated.Request.Table = key.Table
				l.addOperation(key, repeated)
				l.goroutines.Go(func() { l.runAttempt(key, repeated, l.transports[0], timeout) })
			}
		}
	}
}

// readRestoredTable takes the final items from a table scan.
func (f *fixture) readRestoredTable(round, l *load, random *rand.Rand) error {
	table := l.record.Keys[0].Table
	return f.readWhileIdle(&l.record, func() (err error) {
		scan := f.scanTable(round, random, table)
		if scan == nil {
			return errors.New("the table scan has failed")
		}
		itemsByKey := scan.mapItems()
		for _, key := range l.record.Keys {
			key.FinalItems = itemsByKey[key.Key]
		}
		l.record.TableScans = []*tableScan{scan}
		l.record.WorkerEvents, err = f.readWorkerEvents(round.prefix, table)
		return err
	})
}
