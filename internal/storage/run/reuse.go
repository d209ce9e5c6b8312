package run

import "bytes"

// offeredBlock is a block of an older extent, before and after its compression.
type offeredBlock struct{ payload, compressed []byte }

// OfferBlock takes the block that decoder has just decoded. If one of the next blocks of b has the same rows, it is not
// compressed again. A merge leaves most blocks of quiet partition keys as they are.
func (b *Builder) OfferBlock(decoder *BlockDecoder, block []byte) {
	if block[checksumBytes] != codecMinLZ || len(decoder.payload) > 2*hugeValueBytes {
		return
	}
	// A block ends only at the first row of the next one, which has been offered by then.
	b.offered[0], b.offered[1] = b.offered[1], offeredBlock{
		payload:    append(b.offered[0].payload[:0], decoder.payload...),
		compressed: append(b.offered[0].compressed[:0], block[blockHeaderBytes:]...),
	}
}

// findOfferedBlock returns the compression of the open block, or nil.
func (b *Builder) findOfferedBlock() []byte {
	for _, offered := range b.offered {
		if bytes.Equal(offered.payload, b.payload) {
			return offered.compressed
		}
	}
	return nil
}
