package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

const (
	// pebbleFormat is the format of Pebble in every release.
	pebbleFormat   = pebble.FormatTableFormatV6
	tableSuffix    = ".sst"
	manifestPrefix = "MANIFEST-"
)

// errTablesUnknown means that the store cannot tell which tables hold its data.
var errTablesUnknown = errors.New("the list of tables is lost")

func isTableName(name string) bool { return strings.HasSuffix(name, tableSuffix) }

// classifyMetadataError wraps errTablesUnknown if err proves damage, unlike, for example, a lack of descriptors.
func classifyMetadataError(err error) error {
	if pebble.IsCorruptionError(err) || errors.Is(err, medium.ErrUnreadable) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errTablesUnknown, err)
	}
	return err
}

// makePebbleOptions returns options with which Pebble changes no file, and reads no table when it is opened.
func (s *Store) makePebbleOptions() *pebble.Options {
	options := &pebble.Options{
		ReadOnly: true, DisableWAL: true, DisableConsistencyCheck: true, DisableTableStats: true,
		FormatMajorVersion: pebbleFormat, FS: s.overlay, Logger: quietLogger{pebble.DefaultLogger},
		// The default listener ends the process. The read returns the same error.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	options.EnsureDefaults()
	return options
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// openInstance leaves instance nil for a store that has never been written.
func (s *Store) openInstance() error {
	fileSystem := s.options.FileSystem
	if _, err := fileSystem.Stat(s.directory + corruptSuffix); err == nil {
		return fmt.Errorf("%w: the node has found wrong data with valid checksums", errTablesUnknown)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names, err := fileSystem.List(s.directory)
	if err != nil {
		return classifyMetadataError(err)
	}
	manifestName, isVerified, err := s.checkManifest(slices.ContainsFunc(names, isTableName))
	if err != nil || manifestName == "" {
		return err
	}
	// A marker is an empty file whose name holds its value.
	if err := errors.Join(s.overlay.addFile("marker.manifest.000001."+manifestName, nil),
		s.overlay.addFile("marker.format-version.000001."+pebbleFormat.String(), nil)); err != nil {
		return err
	}
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	if !isVerified {
		if err := s.compareTableNames(tables, names); err != nil {
			return err
		}
	}
	for index, table := range tables {
		if err := s.checkTable(table); err != nil {
			return fmt.Errorf("check %s: %w", table.path, err)
		}
		s.options.OnTableChecked(index+1, len(tables))
	}
	s.instance, err = pebble.Open(s.directory, s.makePebbleOptions())
	return err
}

// checkManifest returns an empty name for a new store. isVerified means that every synced edit is intact. Pebble itself
// takes a damaged MANIFEST for one that a crash has cut short.
func (s *Store) checkManifest(hasTables bool) (name string, isVerified bool, err error) {
	syncedName, syncedSize, err := s.loadManifestSize()
	if err != nil {
		return "", false, err
	}
	if name, err = atomicfs.ReadMarker(s.options.FileSystem, s.directory, "manifest"); err != nil {
		return "", false, classifyMetadataError(err)
	}
	switch {
	case name != "":
	case syncedName != "":
		name = syncedName
	case hasTables:
		return "", false, fmt.Errorf("%w: the marker of the MANIFEST is missing", errTablesUnknown)
	default:
		return "", false, nil
	}
	path := s.overlay.PathJoin(s.directory, name)
	data, err := s.readFile(path)
	if err != nil {
		return "", false, classifyMetadataError(err)
	}
	validSize, isTorn := measureValidRecords(data)
	switch {
	case name == syncedName && validSize < syncedSize:
		return "", false, fmt.Errorf("%w: %s is valid up to offset %d, but %d bytes were synced",
			errTablesUnknown, name, validSize, syncedSize)
	case name != syncedName && isTorn:
		s.addDamage(path, errors.New("the MANIFEST has an invalid record"))
	}
	return name, name == syncedName, nil
}

// loadManifestSize returns an empty name if the synced size is unknown.
func (s *Store) loadManifestSize() (name string, size int64, err error) {
	path := s.directory + manifestSizeSuffix
	data, err := s.readCheckedFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "", 0, nil
	case errors.Is(err, medium.ErrUnreadable):
		s.addDamage(path, err)
		return "", 0, nil
	case err != nil:
		return "", 0, err
	}
	return string(data[8:]), int64(binary.BigEndian.Uint64(data)), nil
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

func (s *Store) listTables() (tables []tableFile, err error) {
	instance, err := pebble.Open(s.directory, s.makePebbleOptions())
	if err != nil {
		return nil, classifyMetadataError(err)
	}
	// DB.SSTables fails if a table is missing. No release has created a virtual table.
	for _, level := range instance.DebugCurrentVersion().Levels {
		for table := range level.All() {
			path := s.overlay.PathJoin(s.directory, table.TableBacking.DiskFileNum.String()+tableSuffix)
			tables = append(tables, makeTableFile(path, table.TableInfo()))
		}
	}
	return tables, instance.Close()
}

// compareTableNames finds the signs of edits that are missing at the end of the MANIFEST.
func (s *Store) compareTableNames(tables []tableFile, names []string) error {
	unlisted := map[string]bool{}
	for _, name := range names {
		unlisted[name] = isTableName(name)
	}
	for _, table := range tables {
		name := s.overlay.PathBase(table.path)
		if !unlisted[name] {
			// The lost edits may have replaced the table by others.
			return fmt.Errorf("%w: the MANIFEST may be incomplete and lists the missing table %s", errTablesUnknown, name)
		}
		unlisted[name] = false
	}
	for name, isUnlisted := range unlisted {
		if isUnlisted {
			// Usually a crash has interrupted a compaction. Otherwise the store is as it was at an earlier time, and a
			// replica whose log no longer reaches back that far is rebuilt.
			s.addDamage(s.overlay.PathJoin(s.directory, name), errors.New("the MANIFEST does not list the table"))
		}
	}
	return nil
}
