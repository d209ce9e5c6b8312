package pebbleengine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	manifestMarkerName = "manifest"
	formatMarkerName   = "format-version"
	optionsPrefix      = "OPTIONS-"
)

// errTablesUnknown means that the store cannot tell which tables hold its data.
var errTablesUnknown = errors.New("the list of tables is lost")

// openFiles also finds any damage to the progress records, so that it is known before the first replica loads one.
func (e *Engine) openFiles() error {
	if err := e.loadDamage(); err != nil {
		return err
	}
	if err := e.quarantineCorruptTables(); err != nil {
		return err
	}
	if err := e.openPebble(); err != nil {
		return err
	}
	for {
		err := e.readProgressRecords()
		if err == nil {
			return nil
		}
		if !e.scheduleSalvage(err) {
			return errors.Join(err, e.pebble.Close())
		}
		if err := e.reopenPebble(); err != nil {
			return err
		}
	}
}

// openPebble checks Pebble's files and then opens it. The order matters: Pebble takes a damaged MANIFEST for one that a
// crash has cut short, and deletes every table that the remainder does not list.
func (e *Engine) openPebble() error {
	if err := e.waitingFS.MkdirAll(e.directory, 0o700); err != nil {
		return err
	}
	err := e.checkFiles(e.takeSuspects())
	if errors.Is(err, errTablesUnknown) {
		err = e.quarantineDirectory(err)
	}
	if err != nil {
		return err
	}
	e.updateQuarantineSize()
	e.retryingFS.unreadablePaths.Clear()
	if e.options.IsReadOnly {
		e.pebble, err = pebble.Open(e.directory, e.makeOfflineOptions())
		if !errors.Is(err, pebble.ErrDBDoesNotExist) {
			return err
		}
	}
	e.pebble, err = pebble.Open(e.directory, e.makePebbleOptions())
	return err
}

// quarantineDirectory continues with an empty store, of which all keys are lost.
func (e *Engine) quarantineDirectory(cause error) error {
	if err := e.recordDamage(e.directory, cause, keys.RangeSet{keys.MakeFullRange()}); err != nil {
		return err
	}
	if err := e.quarantineFile(e.directory); err != nil {
		return err
	}
	return errors.Join(e.quarantineFile(e.directory+manifestSizeSuffix), e.createDowngradeBarrier())
}

// checkFiles repairs what it can while Pebble is closed. suspects are tables whose reads have failed.
func (e *Engine) checkFiles(suspects map[string]error) error {
	names, err := e.fileSystem.List(e.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	format, err := e.readFormatMarker()
	if err != nil {
		return err
	}
	state, err := e.checkManifest(names)
	if err != nil || state == manifestAbsent {
		return err
	}
	if format == "" && slices.ContainsFunc(names, isTableName) {
		if err := e.restoreMarker(formatMarkerName, pebbleFormat.String()); err != nil {
			return err
		}
	}
	if err := e.checkOptionsFiles(names); err != nil {
		return err
	}
	tables, err := e.listTables()
	if err != nil {
		return err
	}
	return e.checkTables(tables, names, suspects, state)
}

func isTableName(name string) bool { return strings.HasSuffix(name, tableSuffix) }

// readFormatMarker refuses the files of a newer release, which the other checks would take for damaged.
func (e *Engine) readFormatMarker() (string, error) {
	format, err := atomicfs.ReadMarker(e.fileSystem, e.directory, formatMarkerName)
	if err != nil {
		return "", classifyMetadataError(err)
	}
	if version, err := strconv.ParseUint(format, 10, 64); err == nil && version > uint64(pebble.FormatNewest) {
		return "", fmt.Errorf("unknown format major version %d: a newer release wrote the store", version)
	}
	return format, nil
}

// classifyMetadataError wraps errTablesUnknown if err proves damage. Any other error, such as a lack of descriptors or a
// lock that is held, fails the call and changes no file.
func classifyMetadataError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, medium.ErrUnreadable) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errTablesUnknown, err)
	}
	return err
}

// restoreMarker recreates a missing marker. A marker is an empty file whose name holds its value.
func (e *Engine) restoreMarker(name, value string) error {
	if err := e.recordDamage(e.fileSystem.PathJoin(e.directory, "marker."+name), fs.ErrNotExist, nil); err != nil {
		return err
	}
	marker, _, err := atomicfs.LocateMarker(e.waitingFS, e.directory, name)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(value), marker.Close())
}

type manifestState int

const (
	// manifestAbsent is the state of a new store.
	manifestAbsent manifestState = iota
	// manifestVerified means that every synced edit is intact.
	manifestVerified
	// manifestUnverified means that the synced size is unknown, so edits may be missing at the end.
	manifestUnverified
	// manifestTorn is manifestUnverified with an invalid record, which a crash or damage has caused.
	manifestTorn
)

func (e *Engine) checkManifest(names []string) (manifestState, error) {
	syncedName, syncedSize, err := e.loadManifestSize()
	if err != nil {
		return 0, err
	}
	marked, err := atomicfs.ReadMarker(e.fileSystem, e.directory, manifestMarkerName)
	if err != nil {
		return 0, classifyMetadataError(err)
	}
	name := marked
	hasTables := slices.ContainsFunc(names, isTableName)
	switch {
	case marked != "":
	case syncedName != "":
		name = syncedName
	case hasTables:
		return 0, fmt.Errorf("%w: the marker of the MANIFEST is missing", errTablesUnknown)
	default:
		return manifestAbsent, nil
	}
	data, err := e.readFile(e.fileSystem.PathJoin(e.directory, name))
	if err != nil {
		return 0, classifyMetadataError(err)
	}
	validSize, isTorn := measureValidRecords(data)
	switch {
	case name == syncedName && validSize < syncedSize:
		return 0, fmt.Errorf("%w: %s is valid up to offset %d, but %d bytes were synced", errTablesUnknown, name, validSize, syncedSize)
	case marked == "":
		return manifestVerified, e.restoreMarker(manifestMarkerName, name)
	case name == syncedName:
		return manifestVerified, nil
	case isTorn:
		return manifestTorn, nil
	default:
		return manifestUnverified, nil
	}
}

// measureValidRecords returns the end of the last record that Pebble will accept, and whether an invalid one follows.
func measureValidRecords(manifest []byte) (validSize int64, isTorn bool) {
	records := pebblerecord.NewReader(bytes.NewReader(manifest), 0)
	for {
		content, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return validSize, !errors.Is(err, io.EOF)
		}
		validSize = records.Offset()
	}
}

// checkOptionsFiles quarantines those that Pebble would refuse. It writes a new one at each start, and needs no old one.
func (e *Engine) checkOptionsFiles(names []string) error {
	options := e.makeOfflineOptions()
	for _, name := range names {
		if !strings.HasPrefix(name, optionsPrefix) {
			continue
		}
		path := e.fileSystem.PathJoin(e.directory, name)
		data, err := e.readFile(path)
		if err != nil && !errors.Is(err, medium.ErrUnreadable) {
			return err
		}
		if err == nil {
			err = options.CheckCompatibility(e.directory, string(data))
		}
		if err == nil {
			continue
		}
		if err := errors.Join(e.recordDamage(path, err, nil), e.quarantineFile(path)); err != nil {
			return err
		}
	}
	return nil
}

// makeOfflineOptions returns options with which Pebble changes no file and reads no table.
func (e *Engine) makeOfflineOptions() *pebble.Options {
	options := e.makePebbleOptions()
	options.ReadOnly = true
	options.DisableConsistencyCheck = true
	options.DisableTableStats = true
	options.EnsureDefaults()
	return options
}

func (e *Engine) listTables() ([]pebble.SSTableInfo, error) {
	instance, err := pebble.Open(e.directory, e.makeOfflineOptions())
	if err != nil {
		return nil, classifyMetadataError(err)
	}
	// DB.SSTables fails if a table is missing.
	var tables []pebble.SSTableInfo
	for _, level := range instance.DebugCurrentVersion().Levels {
		for table := range level.All() {
			tables = append(tables, pebble.SSTableInfo{TableInfo: table.TableInfo(), Virtual: table.Virtual, BackingSSTNum: table.TableBacking.DiskFileNum})
		}
	}
	return tables, instance.Close()
}

// checkTables salvages the listed tables that are suspects, are missing or have another size.
func (e *Engine) checkTables(tables []pebble.SSTableInfo, names []string, suspects map[string]error, state manifestState) error {
	files := map[string]tableFile{}
	for index := range tables {
		table := &tables[index]
		name := table.BackingSSTNum.String() + tableSuffix
		if table.Virtual {
			return fmt.Errorf("table %s is virtual, and no release creates such a table", name)
		}
		files[name] = makeTableFile(e.fileSystem.PathJoin(e.directory, name), table)
	}
	causes := map[string]error{}
	for name, file := range files {
		cause, err := e.checkTableFile(file)
		switch {
		case err != nil:
			return err
		case errors.Is(cause, fs.ErrNotExist) && state != manifestVerified:
			// The lost edits may have replaced the table by others.
			return fmt.Errorf("%w: the MANIFEST may be incomplete and lists the missing table %s", errTablesUnknown, name)
		case cause != nil:
			causes[name] = cause
		case suspects[name] != nil:
			causes[name] = suspects[name]
		}
	}
	for name, cause := range causes {
		if err := e.salvageTable(files[name], cause); err != nil {
			return fmt.Errorf("salvage %s: %w", name, err)
		}
	}
	if state == manifestVerified {
		return nil
	}
	return e.quarantineUnlistedTables(names, files, state)
}

// quarantineUnlistedTables keeps the tables that lost edits may have added. The store is then as it was at an earlier
// time, and a replica whose log no longer reaches back that far is rebuilt.
func (e *Engine) quarantineUnlistedTables(names []string, listed map[string]tableFile, state manifestState) error {
	unlisted := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isTableName(name) || listed[name].path != "" })
	var err error
	if state == manifestTorn {
		err = e.recordDamage(e.directory, errors.New("the MANIFEST has an invalid record"), nil)
	} else if len(unlisted) > 0 {
		// Usually a crash has interrupted a compaction.
		e.options.Logger.Warn("quarantining tables that the MANIFEST does not list", "names", unlisted)
		err = e.saveDamage(nil)
	}
	for _, name := range unlisted {
		if err == nil {
			err = e.quarantineFile(e.fileSystem.PathJoin(e.directory, name))
		}
	}
	return err
}

// readProgressRecords reads the keys of table 0.
func (e *Engine) readProgressRecords() error {
	iterator, err := e.pebble.NewIter(&pebble.IterOptions{UpperBound: keys.MakePrefixEnd(make([]byte, 8))})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	return iterator.Close()
}
