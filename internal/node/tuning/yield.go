package tuning

import (
	"errors"
	"os"
	"syscall"
)

// NetworkYielder parks a goroutine until the scheduler has polled the network. runtime.Gosched does not do that: a
// processor that has any runnable goroutine leaves the sockets to the runtime's monitor, which polls every 10 ms.
type NetworkYielder struct {
	reader, writer *os.File
	raw            syscall.RawConn
}

// YieldToNetwork makes a pipe readable and waits for the poller to report it.
func (y *NetworkYielder) YieldToNetwork() (err error) {
	if y.raw == nil {
		y.reader, y.writer, err = os.Pipe()
		if err != nil {
			return err
		}
		y.raw, err = y.reader.SyscallConn()
		if err != nil {
			return err
		}
	}
	var token [1]byte
	isWritten := false
	waitError := y.raw.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, err = syscall.Read(int(descriptor), token[:])
			return true
		}
		_, err = y.writer.Write(token[:])
		isWritten = true
		return err != nil
	})
	return errors.Join(waitError, err)
}

// Close frees the pipe.
func (y *NetworkYielder) Close() {
	// A pipe has no data to lose, and Close accepts nil.
	_ = y.reader.Close()
	_ = y.writer.Close()
}
