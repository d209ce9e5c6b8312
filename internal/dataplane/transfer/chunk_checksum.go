package transfer

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// chunkChecksum computes wire.Chunk.Checksum, starting from the chunk's index. The source adds each row before it copies
// or encodes that, and the receiver after it has decoded the bytes that it will store.
type chunkChecksum uint64

func (c *chunkChecksum) addRow(key, value []byte) {
	*c = chunkChecksum(xxh3.HashSeed(value, xxh3.HashSeed(key, uint64(*c))))
}

// addDelete differs from the put of an empty value.
func (c *chunkChecksum) addDelete(key []byte) {
	*c = chunkChecksum(xxh3.HashSeed(key, ^uint64(*c)))
}

// addBase covers stored blocks, whose own checksums the source has verified.
func (c *chunkChecksum) addBase(base []byte) {
	for _, layer := range run.ListLayers(base) {
		c.addRow(nil, run.GetTrailer(layer))
	}
}

func (c *chunkChecksum) addMutations(rows []partition.Mutation) {
	for _, row := range rows {
		if row.Operation == partition.OperationPut {
			c.addRow(row.Key, row.Value)
		} else {
			c.addDelete(row.Key)
		}
	}
}

// addExtent verifies a portable extent or a stack.
func (c *chunkChecksum) addExtent(extent []byte, keyRange keys.Range, endStep func()) error {
	addRows := func(rows []partition.Mutation) {
		endStep()
		c.addMutations(rows)
	}
	base, overlay := run.SplitStack(extent)
	if base == nil {
		return run.VisitPortable(extent, keyRange, addRows)
	}
	if err := run.VerifyBase(base, keyRange, endStep); err != nil {
		return err
	}
	c.addBase(base)
	return run.VisitOverlay(overlay, keyRange, addRows)
}

func (c *chunkChecksum) computeResult(chunk *wire.Chunk) uint64 {
	c.addRow(chunk.StartKey, chunk.EndKey)
	return max(uint64(*c), 1)
}

// verifyChunk checks the checksums of a response that has passed validateMessage, and that an extent is inside keyRange.
// endStep separates the steps of an extent's verification.
func verifyChunk(response *wire.PeerMessage, keyRange keys.Range, endStep func()) error {
	chunk, checksum := response.Chunk, chunkChecksum(response.Index)
	for put := range partition.Batch(chunk.Data).IterateMutations() {
		checksum.addRow(put.Key, put.Value)
	}
	if len(chunk.Extent) > 0 {
		if err := checksum.addExtent(chunk.Extent, keyRange, endStep); err != nil {
			return err
		}
	}
	if actual := checksum.computeResult(chunk); actual != chunk.Checksum {
		return fmt.Errorf("the chunk has the checksum %x, expected %x", actual, chunk.Checksum)
	}
	return nil
}
