package harness

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"time"
)

// wallEpochOffset is the number of seconds from 1885 to 1970, which time.Now adds to the kernel's wall clock.
const wallEpochOffset = 2682288000

const clockFeature = "a linux/amd64 executable with symbols"

// SetClockOffset steps the wall clock of the current run of process to offset from the true time, in whole seconds.
// Its monotonic clock is not affected.
//
// Linux has no namespace for the wall clock, and Go reads it without libc. The harness therefore acts like a debugger:
// it changes the constant wallEpochOffset in the memory of the process. The executable is not modified.
func (c *Cluster) SetClockOffset(process *Process, offset time.Duration) {
	c.t.Helper()
	binaryPath := process.Argv[process.findBinaryIndex()]
	address, _, err := findEpochConstant(binaryPath)
	RequireFeature(c.t, clockFeature, err)
	expected, err := os.Stat(binaryPath)
	c.requireNoError(err)
	c.WaitUntil(RecoveryTimeout, fmt.Sprintf("%s runs %s", process, binaryPath), func() error {
		// A copy from CopyBinaryWithClockOffset has the same size.
		executable, err := os.Stat(fmt.Sprintf("/proc/%d/exe", process.GetPID()))
		if err == nil && executable.Size() != expected.Size() {
			return errors.New("it runs another executable")
		}
		// The kernel changes the link before it maps the code, and sets the command line afterwards.
		if commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process.GetPID())); err == nil && len(commandLine) == 0 {
			return errors.New("its code is not mapped yet")
		}
		return err
	})
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", process.GetPID()), os.O_RDWR, 0)
	RequireFeature(c.t, "debugger access to child processes", err)
	defer memory.Close()
	c.Logf("set the clock offset of %v to %v", process, offset)
	_, err = memory.WriteAt(encodeEpochConstant(offset), address)
	RequireFeature(c.t, "debugger access to child processes", err)
}

func encodeEpochConstant(offset time.Duration) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(wallEpochOffset+offset/time.Second))
}

// CopyBinaryWithClockOffset returns a copy of binaryPath whose processes start with a wall clock that is off by offset.
func (c *Cluster) CopyBinaryWithClockOffset(binaryPath string, offset time.Duration) string {
	c.t.Helper()
	_, fileOffset, err := findEpochConstant(binaryPath)
	RequireFeature(c.t, clockFeature, err)
	directory, err := os.MkdirTemp(c.Directory, "clock-")
	c.requireNoError(err)
	copyPath := filepath.Join(directory, "keelson")
	// If this process wrote the file, a concurrent fork could keep it open, and its execution would fail with ETXTBSY.
	command := exec.CommandContext(c.t.Context(), "sh", "-c", `cp "$1" "$2" && dd of="$2" bs=1 seek="$3" conv=notrunc`,
		"sh", binaryPath, copyPath, strconv.FormatInt(fileOffset, 10))
	command.Stdin = bytes.NewReader(encodeEpochConstant(offset))
	if output, err := command.CombinedOutput(); err != nil {
		c.t.Fatalf("copy %s: %v: %s", binaryPath, err, output)
	}
	return copyPath
}

// StartWithClockOffset is StartProcesses for processes of one executable, whose wall clocks are off by offset in this run.
func (c *Cluster) StartWithClockOffset(offset time.Duration, processes ...*Process) {
	c.t.Helper()
	binaryPath := processes[0].Argv[processes[0].findBinaryIndex()]
	copyPath := c.CopyBinaryWithClockOffset(binaryPath, offset)
	c.Logf("set the clock offset of %v to %v", processes, offset)
	for _, process := range processes {
		index := process.findBinaryIndex()
		process.Argv[index] = copyPath
		c.StartProcesses(process)
		process.Argv[index] = binaryPath
	}
}

// findEpochConstant returns the virtual address and the file offset of wallEpochOffset in the code of time.Now.
func findEpochConstant(binaryPath string) (address, fileOffset int64, _ error) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		return 0, 0, fmt.Errorf("the platform is %s/%s", runtime.GOOS, runtime.GOARCH)
	}
	executable, err := elf.Open(binaryPath)
	if err != nil {
		return 0, 0, err
	}
	defer executable.Close()
	symbols, err := executable.Symbols()
	if err != nil {
		return 0, 0, err
	}
	for _, symbol := range symbols {
		if symbol.Name != "time.Now" || executable.Type != elf.ET_EXEC {
			continue
		}
		section := executable.Sections[symbol.Section]
		code := make([]byte, symbol.Size)
		if _, err := section.ReadAt(code, int64(symbol.Value-section.Addr)); err != nil {
			return 0, 0, err
		}
		if constant := encodeEpochConstant(0); bytes.Count(code, constant) == 1 {
			address = int64(symbol.Value) + int64(bytes.Index(code, constant))
			return address, address - int64(section.Addr) + int64(section.Offset), nil
		}
	}
	return 0, 0, errors.New("time.Now has no fixed address or does not contain its epoch constant exactly once")
}
