package consensus

import (
	"bytes"

	"github.com/zeebo/xxh3"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	maxFragmentBytes = 1 << 20
	maxFragmentCount = 4096
)

// splitIntoFragments returns at least one fragment. The fragments share data's memory.
func splitIntoFragments(data []byte) []*wire.Fragment {
	count := max(1, (len(data)+maxFragmentBytes-1)/maxFragmentBytes)
	var checksum uint64
	if count > 1 {
		checksum = xxh3.Hash(data)
	}
	fragments := make([]*wire.Fragment, count)
	for index := range fragments {
		part := data[index*maxFragmentBytes : min(len(data), (index+1)*maxFragmentBytes)]
		fragments[index] = &wire.Fragment{Index: uint32(index), Count: uint32(count), Data: part, Checksum: checksum}
	}
	return fragments
}

// assembler joins the fragments of one value at a time, in any order. A fragment of another value restarts it.
type assembler struct {
	checksum     uint64
	parts        [][]byte
	missingCount int
}

func (a *assembler) addFragment(fragment *wire.Fragment) (data []byte, complete bool) {
	if fragment.Count == 1 {
		return fragment.Data, true
	}
	if fragment.Count > maxFragmentCount || fragment.Index >= fragment.Count || len(fragment.Data) == 0 {
		return nil, false
	}
	if a.checksum != fragment.Checksum || len(a.parts) != int(fragment.Count) {
		*a = assembler{checksum: fragment.Checksum, parts: make([][]byte, fragment.Count), missingCount: int(fragment.Count)}
	}
	if a.parts[fragment.Index] == nil {
		a.parts[fragment.Index] = fragment.Data
		a.missingCount--
	}
	if a.missingCount > 0 {
		return nil, false
	}
	data = bytes.Join(a.parts, nil)
	*a = assembler{}
	return data, xxh3.Hash(data) == fragment.Checksum
}
