package sim

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Copies of a directory share nodeDisk.suffixes, so each change replaces the slice.

func (d nodeDirectory) SaveSuffix(suffix *wire.Suffix) error {
	name := datadir.DescribeSuffix(suffix).Name
	if d.world.injector.isEnabled && d.world.drawChance(0.1) {
		d.world.counters["fault: suffix not saved"]++
		return errors.New("injected write error")
	}
	d.world.writeTrace("%s saves the suffix %s", d.name, name)
	d.world.counters["path: suffix saved"]++
	d.suffixes = append(slices.DeleteFunc(slices.Clone(d.suffixes), matchSuffixName(name)), proto.CloneOf(suffix))
	return nil
}

func (d nodeDirectory) ListSuffixes() (files []*wire.SuffixFile, err error) {
	for _, suffix := range d.suffixes {
		files = append(files, datadir.DescribeSuffix(suffix))
	}
	slices.SortFunc(files, func(a, b *wire.SuffixFile) int { return cmp.Compare(a.Name, b.Name) })
	return files, nil
}

func (d nodeDirectory) ReadSuffix(name string) (*wire.Suffix, error) {
	if index := slices.IndexFunc(d.suffixes, matchSuffixName(name)); index >= 0 {
		return d.suffixes[index], nil
	}
	return nil, fs.ErrNotExist
}

func (d nodeDirectory) DeleteSuffix(name string) error {
	_, err := d.ReadSuffix(name)
	d.suffixes = slices.DeleteFunc(slices.Clone(d.suffixes), matchSuffixName(name))
	return err
}

func matchSuffixName(name string) func(*wire.Suffix) bool {
	return func(suffix *wire.Suffix) bool { return datadir.DescribeSuffix(suffix).Name == name }
}

// hasSavedEntry reports whether a suffix file in the node's directory holds entry.
func (n *node) hasSavedEntry(partitionID id.Partition, entry entryID) bool {
	return slices.ContainsFunc(n.suffixes, func(suffix *wire.Suffix) bool {
		return id.Partition(suffix.Partition) == partitionID && slices.ContainsFunc(suffix.Entries, func(saved *wire.Entry) bool {
			return entryID{id.ConfigurationNumber(saved.Number), id.Index(saved.Index)} == entry
		})
	})
}
