package testutil

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
)

// FindStoredBytes returns the offset of pattern in content, which is that of a server's file at path, or -1. In a WAL segment of
// version 2 the pattern can span the stamp at the end of a sector.
func FindStoredBytes(path string, content, pattern []byte) int {
	const sectorBytes, payloadBytes = 512, 504
	if !strings.Contains(filepath.Base(path), ".v2.") {
		return bytes.Index(content, pattern)
	}
	payload := make([]byte, 0, len(content))
	for sector := range slices.Chunk(content, sectorBytes) {
		payload = append(payload, sector[:min(len(sector), payloadBytes)]...)
	}
	if offset := bytes.Index(payload, pattern); offset >= 0 {
		return offset/payloadBytes*sectorBytes + offset%payloadBytes
	}
	// A recycled file can have the content of a segment of version 1.
	return bytes.Index(content, pattern)
}
