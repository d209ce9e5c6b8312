package transport

import (
	"errors"
	"math"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are TCP_CA_CWR and TCP_CA_Recovery of linux/tcp.h. The first follows an ECN mark, or a drop by the host's own queue,
// which counts as no retransmission.
const tcpStateWindowReduced, tcpStateRecovery = 2, 3

func setAcknowledgeTimeout(raw syscall.RawConn, timeout time.Duration) error {
	return setTCPOption(raw, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func limitUnsentBytes(raw syscall.RawConn, byteCount int) error {
	err := setTCPOption(raw, unix.TCP_NOTSENT_LOWAT, byteCount)
	if errors.Is(err, unix.ENOPROTOOPT) {
		return nil // Some sandboxes lack the option. The send buffer's size is then the bound.
	}
	return err
}

func setTCPOption(raw syscall.RawConn, option, value int) error {
	var optionError error
	err := raw.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value)
	})
	return errors.Join(err, optionError)
}

// measureInitialSilence returns the age of a connection that has received nothing, and otherwise 0.
func measureInitialSilence(connection net.Conn) (silence time.Duration) {
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { // A closed connection has no age.
				if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_received == 0 {
					silence = time.Duration(info.Last_data_recv) * time.Millisecond
				}
			})
		}
	}
	return silence
}

// readOutputState returns zero for a closed socket. Its system call is direct, because an idle node makes it too.
func (c *directConn) readOutputState() OutputState {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if c.descriptor != noDescriptor {
		return readSocketOutput(uintptr(c.descriptor))
	}
	var state OutputState
	_ = c.originalRaw.Control(func(descriptor uintptr) { state = readSocketOutput(descriptor) })
	return state
}

func readSocketOutput(descriptor uintptr) OutputState {
	var info unix.TCPInfo
	length := uint32(unix.SizeofTCPInfo)
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&length)), 0)
	return OutputState{
		SentBytes: info.Bytes_sent - info.Bytes_retrans, AcknowledgedBytes: info.Bytes_acked, UnsentBytes: uint64(info.Notsent_bytes),
		QueueDelay:   time.Duration(info.Rtt-min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		SegmentCount: info.Data_segs_out, LostCount: info.Total_retrans - info.Dsack_dups,
		IsWindowReduced: info.Ca_state == tcpStateWindowReduced, IsRecovering: info.Ca_state == tcpStateRecovery,
	}
}

// SetPacingRate makes TCP space its packets out to bytesPerSecond. It has no effect on a closed connection.
func (c *Conn) SetPacingRate(bytesPerSecond uint64) {
	if raw, err := c.socket.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			// Without the option, the data is sent in bursts.
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(bytesPerSecond, math.MaxInt32)))
		})
	}
}
