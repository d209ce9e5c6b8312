package harness

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"
)

// wallEpochOffset is the number of seconds from 1885 to 1970, which time.Now adds to the kernel's wall clock.
const wallEpochOffset = 2682288000

// SetClockOffset steps the wall clock of the current run of process to offset from the true time, in whole seconds.
// Its monotonic clock is not affected.
//
// Linux has no namespace for the wall clock, and Go reads it without libc. The harness therefore acts like a debugger:
// it changes the constant wallEpochOffset in the memory of the process. The executable is not modified.
func (c *Cluster) SetClockOffset(process *Process, offset time.Duration) {
	c.t.Helper()
	address, err := findEpochConstant()
	RequireFeature(c.t, "a linux/amd64 executable with symbols", err)
	expected, err := os.Stat(GetBinary())
	c.requireNoError(err)
	c.WaitUntil(RecoveryTimeout, fmt.Sprintf("%s runs %s", process, GetBinary()), func() error {
		executable, err := os.Stat(fmt.Sprintf("/proc/%d/exe", process.GetPID()))
		if err == nil && !os.SameFile(executable, expected) {
			return errors.New("it runs another executable")
		}
		return err
	})
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", process.GetPID()), os.O_RDWR, 0)
	RequireFeature(c.t, "debugger access to child processes", err)
	defer memory.Close()
	c.Logf("set the clock offset of %v to %v", process, offset)
	_, err = memory.WriteAt(binary.LittleEndian.AppendUint32(nil, uint32(wallEpochOffset+offset/time.Second)), address)
	RequireFeature(c.t, "debugger access to child processes", err)
}

// findEpochConstant returns the virtual address of wallEpochOffset in the code of time.Now.
var findEpochConstant = sync.OnceValues(func() (int64, error) {
	if runtime.GOOS != "linux" || runtime.GOARCH != "amd64" {
		return 0, fmt.Errorf("the platform is %s/%s", runtime.GOOS, runtime.GOARCH)
	}
	executable, err := elf.Open(GetBinary())
	if err != nil {
		return 0, err
	}
	defer executable.Close()
	symbols, err := executable.Symbols()
	if err != nil {
		return 0, err
	}
	for _, symbol := range symbols {
		if symbol.Name != "time.Now" || executable.Type != elf.ET_EXEC {
			continue
		}
		section, code := executable.Sections[symbol.Section], make([]byte, symbol.Size)
		if _, err := section.ReadAt(code, int64(symbol.Value-section.Addr)); err != nil {
			return 0, err
		}
		if constant := binary.LittleEndian.AppendUint32(nil, wallEpochOffset); bytes.Count(code, constant) == 1 {
			return int64(symbol.Value) + int64(bytes.Index(code, constant)), nil
		}
	}
	return 0, errors.New("time.Now has no fixed address or does not contain its epoch constant exactly once")
})
