package tuning

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// maxCoreLineBytes exceeds the length of a core's line in /proc/stat.
const maxCoreLineBytes = 192

// coreMeter reads /proc/stat. It allocates nothing after its first sample, because a general parser made a sixth of a busy
// node's garbage.
type coreMeter struct {
	file   *os.File
	buffer []byte
	// previous is the last sample.
	previous coreTicks
}

// coreTicks is the time that some cores have spent, in all and without work.
type coreTicks struct{ totalCount, idleCount uint64 }

// sampleUtilization returns the busy share of the process's cores since the previous call, or 0 if that is unknown. It is
// also 0 if the process may run on more than coreCount cores, as in a container with a quota on a shared host.
func (m *coreMeter) sampleUtilization(coreCount int) float64 {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil || allowed.Count() > coreCount {
		return 0
	}
	if m.file == nil {
		var err error
		if m.file, err = os.Open("/proc/stat"); err != nil {
			return 0
		}
	}
	// The first line is the sum of all cores.
	lineCount := 1
	for remainingCount := allowed.Count(); remainingCount > 0; lineCount++ {
		if allowed.IsSet(lineCount - 1) {
			remainingCount--
		}
	}
	if len(m.buffer) != lineCount*maxCoreLineBytes {
		m.buffer = make([]byte, lineCount*maxCoreLineBytes)
	}
	byteCount, _ := m.file.ReadAt(m.buffer, 0) // After an error the sample has no ticks.
	previous, current := m.previous, parseCoreTicks(m.buffer[:byteCount], &allowed)
	if m.previous = current; current.totalCount <= previous.totalCount {
		return 0
	}
	return 1 - (float64(current.idleCount)-float64(previous.idleCount))/float64(current.totalCount-previous.totalCount)
}

// parseCoreTicks sums the lines of cores in a prefix of /proc/stat.
func parseCoreTicks(statistics []byte, cores *unix.CPUSet) (sum coreTicks) {
	// The core's number is field 0. The fields after stealField repeat parts of the user time.
	const idleField, ioWaitField, stealField = 4, 5, 8
	for line := range bytes.Lines(statistics) {
		fields, isCore := bytes.CutPrefix(line, []byte("cpu"))
		if !isCore || bytes.HasPrefix(fields, []byte(" ")) {
			continue
		}
		var values [stealField + 1]uint64
		index := 0
		for _, character := range fields {
			if character == ' ' || character == '\n' {
				index++
			} else if index < len(values) {
				values[index] = 10*values[index] + uint64(character-'0')
			}
		}
		if cores.IsSet(int(values[0])) {
			sum.idleCount += values[idleField] + values[ioWaitField]
			for _, value := range values[1:] {
				sum.totalCount += value
			}
		}
	}
	return sum
}
