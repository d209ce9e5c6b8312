package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"

	"github.com/dilworth-freight/keelson/internal/storage/medium"
)

// Each saved suffix is a message file. The files belong to the directory, so they outlive a quarantined store, and
// earlier releases ignore them.
const (
	suffixDirectoryName = "suffixes"
	// suffixNameFormat takes the partition, the number of the last entry, and the first and last index. Those determine
	// the content, so a suffix that is saved again after a restart replaces its own file.
	suffixNameFormat = "%016x-%x-%d-%d"
)

// DescribeSuffix returns the name, the partition and the indexes of the file for suffix.
func DescribeSuffix(suffix *wire.Suffix) *wire.SuffixFile {
	last := suffix.Entries[len(suffix.Entries)-1]
	return describeSuffixFile(suffix.Partition, last.Number, suffix.Entries[0].Index, last.Index)
}

func describeSuffixFile(partition, lastNumber, firstIndex, lastIndex uint64) *wire.SuffixFile {
	return &wire.SuffixFile{
		Name:      fmt.Sprintf(suffixNameFormat, partition, lastNumber, firstIndex, lastIndex),
		Partition: partition, FirstIndex: firstIndex, LastIndex: lastIndex,
	}
}

// parseSuffixName returns nil unless name is exactly that of a suffix file.
func parseSuffixName(name string) *wire.SuffixFile {
	var partition, lastNumber, firstIndex, lastIndex uint64
	_, err := fmt.Sscanf(name, suffixNameFormat, &partition, &lastNumber, &firstIndex, &lastIndex)
	if file := describeSuffixFile(partition, lastNumber, firstIndex, lastIndex); err == nil && file.Name == name {
		return file
	}
	return nil
}

func (d *Directory) getSuffixDirectory() string { return filepath.Join(d.path, suffixDirectoryName) }

// resolveSuffixPath returns os.ErrNotExist for an invalid name, which could refer to any other file.
func (d *Directory) resolveSuffixPath(name string) (string, error) {
	if parseSuffixName(name) == nil {
		return "", fmt.Errorf("suffix %q: %w", name, os.ErrNotExist)
	}
	return filepath.Join(d.getSuffixDirectory(), name), nil
}

// SaveSuffix durably writes suffix to its file. Calls for one partition must not overlap.
func (d *Directory) SaveSuffix(suffix *wire.Suffix) error {
	if err := os.Mkdir(d.getSuffixDirectory(), 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	// A concurrent call or an earlier process may have created the subdirectory and not synced it.
	if err := medium.SyncDirectory(d.path); err != nil {
		return err
	}
	return writeMessageFile(filepath.Join(d.getSuffixDirectory(), DescribeSuffix(suffix).Name), suffix)
}

// ListSuffixes returns the saved suffixes in the order of their names.
func (d *Directory) ListSuffixes() (files []*wire.SuffixFile, err error) {
	entries, err := os.ReadDir(d.getSuffixDirectory())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		file := parseSuffixName(entry.Name())
		if file == nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		file.SizeBytes = uint64(info.Size())
		file.SaveTime = info.ModTime().UnixMicro()
		files = append(files, file)
	}
	return files, nil
}

// ReadSuffix returns os.ErrNotExist if no suffix has that name.
func (d *Directory) ReadSuffix(name string) (*wire.Suffix, error) {
	path, err := d.resolveSuffixPath(name)
	if err != nil {
		return nil, err
	}
	suffix := &wire.Suffix{}
	if err := readMessageFile(path, suffix); err != nil {
		return nil, err
	}
	return suffix, nil
}

// DeleteSuffix durably removes a file. It returns os.ErrNotExist if no suffix has that name.
func (d *Directory) DeleteSuffix(name string) error {
	path, err := d.resolveSuffixPath(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return err
	}
	return medium.SyncDirectory(d.getSuffixDirectory())
}
