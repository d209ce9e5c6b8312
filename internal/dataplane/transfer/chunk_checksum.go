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

func (c *chunkChecksum) computeResult(chunk *wire.Chunk) uint64 {
	c.addRow(chunk.StartKey, chunk.EndKey)
	return max(uint64(*c), 1)
}

// verifyChunk checks the checksums of a response that has passed validateMessage, and that an extent is inside keyRange.
func verifyChunk(response *wire.PeerMessage, keyRange keys.Range) error {
	chunk, checksum := response.Chunk, chunkChecksum(response.Index)
	for put := range partition.Batch(chunk.Data).IterateMutations() {
		checksum.addRow(put.Key, put.Value)
	}
	if len(chunk.Extent) > 0 {
		err := run.VisitPortable(chunk.Extent, keyRange, func(puts []partition.Mutation) {
			for _, put := range puts {
				checksum.addRow(put.Key, put.Value)
			}
		})
		if err != nil {
			return err
		}
	}
	if actual := checksum.computeResult(chunk); actual != chunk.Checksum {
		return fmt.Errorf("the chunk has the checksum %x, expected %x", actual, chunk.Checksum)
	}
	return nil
}
