package maintenance

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// pageToken is the state of a list of workflows: a stack of partitions, each with the position at which its listing continues.
// The text is "INDEX.POSITION" for each, the top first, joined by "~". A client sends it to the leaf with the top's first hash.
//
// A partition that has been split stands for its two children, both at its position. The hashes after the stack's last
// partition are listed from their start.
type pageToken struct {
	layout layout.Layout
	frames []tokenFrame
}

type tokenFrame struct {
	index    uint32
	position []byte
}

const frameSeparator = "~"

func makeTokenError(text string) error {
	return fmt.Errorf("page token %.64q did not come from a list response with the same filter", text)
}

// parsePageToken returns a token whose top is the partition leafIndex. An empty text is the start of that partition.
func parsePageToken(text string, tableLayout layout.Layout, leafIndex uint32) (pageToken, error) {
	token := pageToken{layout: tableLayout}
	for encoded := range strings.SplitSeq(cmp.Or(text, fmt.Sprint(leafIndex, ".")), frameSeparator) {
		indexText, positionText, hasSeparator := strings.Cut(encoded, ".")
		index, indexErr := strconv.ParseUint(indexText, 10, id.PartitionIndexBits)
		position, positionErr := base64.RawURLEncoding.DecodeString(positionText)
		if !hasSeparator || indexErr != nil || positionErr != nil || len(token.frames) > id.PartitionIndexBits {
			return token, makeTokenError(text)
		}
		token.frames = append(token.frames, tokenFrame{uint32(index), position})
	}
	for top := token.frames[0]; top.index != leafIndex; top = token.frames[0] {
		if tableLayout.GetDepth(top.index) >= tableLayout.GetDepth(leafIndex) {
			return token, makeTokenError(text)
		}
		children := tableLayout.GetChildren(top.index)
		if token.frames[0].index = children[0]; len(top.position) > 0 {
			token.frames = slices.Insert(token.frames, 1, tokenFrame{children[1], top.position})
		}
	}
	return token, nil
}

func (t pageToken) getPosition() []byte { return t.frames[0].position }

func (t pageToken) encodeToken() string {
	encoded := make([]string, len(t.frames))
	for index, frame := range t.frames {
		encoded[index] = fmt.Sprint(frame.index, ".", base64.RawURLEncoding.EncodeToString(frame.position))
	}
	return strings.Join(encoded, frameSeparator)
}

// encodePosition returns the token that continues the top partition at position.
func (t pageToken) encodePosition(position []byte) string {
	t.frames = slices.Concat([]tokenFrame{{t.frames[0].index, position}}, t.frames[1:])
	return t.encodeToken()
}

// encodeNextPartition returns the token that follows the top partition, or "" at the end of the table.
func (t pageToken) encodeNextPartition() string {
	index := t.frames[0].index
	lastHash := t.layout.GetRange(index).Last
	if t.frames = t.frames[1:]; len(t.frames) == 0 && lastHash != math.MaxUint64 {
		t.frames = []tokenFrame{{index: t.layout.FindLargestAtStart(t.layout.FindAtDepth(lastHash+1, t.layout.GetDepth(index)))}}
	}
	return t.encodeToken()
}
