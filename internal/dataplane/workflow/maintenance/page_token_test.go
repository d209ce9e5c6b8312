package maintenance

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/dilworth-freight/keelson/internal/base/layout"
)

// TestListVisitsEachHashOnceAcrossSplits lists one entry in each page. An entry's position is independent of its hash.
func TestListVisitsEachHashOnceAcrossSplits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tableLayout := layout.New(rapid.Uint32Range(1, 3).Draw(t, "rootCount"))
		leaves := layout.NewLeaves(tableLayout)
		const entryCount = 24
		var listed, expected []byte
		for text := "0."; text != ""; {
			for leaf := range leaves.Clone().Iterate() {
				if tableLayout.GetDepth(leaf) < 4 && rapid.IntRange(0, 15).Draw(t, "split") == 0 {
					leaves.MarkSplit(leaf)
				}
			}
			indexText, _, _ := strings.Cut(text, ".")
			index, _ := strconv.Atoi(indexText)
			leaf := leaves.FindHash(tableLayout.GetRange(uint32(index)).First)
			token, err := parsePageToken(text, tableLayout, leaf)
			if err != nil {
				t.Fatal(err)
			}
			var remaining []byte
			for entry := range byte(entryCount) {
				if leaves.FindKey(string(entry)) == leaf && string(entry) >= string(token.getPosition()) {
					remaining = append(remaining, entry)
				}
			}
			if text = token.encodeNextPartition(); len(remaining) > 1 {
				text = token.encodePosition(remaining[1:2])
			}
			listed = append(listed, remaining[:min(len(remaining), 1)]...)
		}
		for entry := range byte(entryCount) {
			expected = append(expected, entry)
		}
		if slices.Sort(listed); !slices.Equal(listed, expected) {
			t.Fatalf("the pages have the entries %v, expected %v", listed, expected)
		}
	})
}

func TestMalformedOrForeignPageTokenIsRefused(t *testing.T) {
	const leaf = 2 // The left child of partition 0.
	for _, text := range []string{"1.", "3.", "6.", "2", "x.", "2.!", "2.~", "2." + strings.Repeat("~3.", 100), "16777216."} {
		if _, err := parsePageToken(text, layout.New(2), leaf); err == nil {
			t.Errorf("partition %d accepts the token %q", leaf, text)
		}
	}
}
