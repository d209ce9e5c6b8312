package partition

const cacheLineBytes = 64

// PrefetchBytes reads a byte in each of the first lineCount cache lines of data. The result has no meaning, but the
// compiler removes the reads unless it is stored.
func PrefetchBytes(data []byte, lineCount int) (sum byte) {
	for line := 0; line < lineCount && len(data) > 0; line++ {
		sum += data[min(line*cacheLineBytes, len(data)-1)]
	}
	return sum
}
