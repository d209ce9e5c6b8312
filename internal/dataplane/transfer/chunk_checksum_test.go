package transfer

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/dilworth-freight/keelson/internal/base/keys"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/run"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func makeTestKey(index int) []byte { return fmt.Appendf(nil, "table---%08d", index) }

// makeStackResponse returns a chunk whose base has the keys 0 to 9 with baseValue. Its overlay deletes 3 and replaces 5.
func makeStackResponse(baseValue string) *wire.PeerMessage {
	var encoder run.PortableEncoder
	encoder.Reset(1, 0)
	for index := range 10 {
		encoder.AddPut(makeTestKey(index), []byte(baseValue))
	}
	stored := bytes.Clone(encoder.Finish())
	checksum := chunkChecksum(7)
	stack := &stackEncoder{PortableEncoder: &encoder, checksum: &checksum}
	encoder.Reset(2, 0)
	stack.SetBase(append(stack.AllocateBase(len(stored))[:0], stored...))
	stack.AddDelete(makeTestKey(3), 0)
	checksum.addRow(makeTestKey(5), []byte("new"))
	encoder.AddPut(makeTestKey(5), []byte("new"))
	chunk := &wire.Chunk{StartKey: makeTestKey(0), EndKey: makeTestKey(10), Extent: encoder.Finish()}
	chunk.Checksum = checksum.computeResult(chunk)
	return &wire.PeerMessage{Index: 7, Chunk: chunk}
}

func TestStackHasRowsOfBaseAndOverlay(t *testing.T) {
	response := makeStackResponse("old")
	if err := verifyChunk(response, keys.MakeFullRange(), func() {}); err != nil {
		t.Fatal(err)
	}
	var expected partition.Batch
	for index, value := range []string{"old", "old", "old", "", "old", "new", "old", "old", "old", "old"} {
		if value != "" {
			expected.Put(makeTestKey(index), []byte(value))
		}
	}
	if actual := run.DecodePortable(response.Chunk.Extent); !bytes.Equal(actual, expected) {
		t.Errorf("the stack has the rows %q, expected %q", actual, expected)
	}
}

func TestChangedStackIsRefused(t *testing.T) {
	response := makeStackResponse("old")
	intact := response.Chunk.Extent
	if verifyChunk(response, keys.Range{Start: makeTestKey(0), End: makeTestKey(9)}, func() {}) == nil {
		t.Error("a base with a key beyond the chunk's range is accepted")
	}
	base, _ := run.SplitStack(intact)
	otherBase, _ := run.SplitStack(makeStackResponse("other").Chunk.Extent)
	var encoder run.PortableEncoder
	encoder.Reset(3, 0)
	encoder.SetBase(slices.Clone(base))
	changes := map[string][]byte{"no overlay": bytes.Clone(encoder.Finish()), "only the base": base}
	encoder.Reset(2, 0)
	encoder.SetBase(slices.Clone(otherBase))
	encoder.AddDelete(makeTestKey(3), 0)
	encoder.AddPut(makeTestKey(5), []byte("new"))
	changes["another base"] = encoder.Finish()
	for offset := range intact {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 1
		changes[fmt.Sprint("a flipped bit at offset ", offset)] = flipped
	}
	for name, extent := range changes {
		if response.Chunk.Extent = extent; verifyChunk(response, keys.MakeFullRange(), func() {}) == nil {
			t.Errorf("a stack with %s is accepted", name)
		}
	}
}
