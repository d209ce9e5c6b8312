package aio

import (
	"errors"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// flagEventDescriptor is IOCB_FLAG_RESFD.
const flagEventDescriptor = 1

// controlBlock is struct iocb of linux/aio_abi.h on a little-endian machine. Opcode 0 is a read.
type controlBlock struct {
	slot                    uint64
	_, readFlags            uint32
	_, descriptor           uint32
	address, length, offset uint64
	_                       uint64
	flags, eventDescriptor  uint32
}

// event is struct io_event.
type event struct {
	slot, _   uint64
	result, _ int64
}

// Queue is an AIO context. Its methods do not wait for the disk, and are safe for concurrent use.
type Queue struct {
	context         uintptr
	eventDescriptor int

	// mutex is not held during a system call.
	mutex     sync.Mutex
	freeSlots []int
	requests  [Depth]*Request
	blocks    [Depth]controlBlock
}

// Open fails if the kernel or a sandbox refuses AIO.
func Open() (*Queue, error) {
	q := &Queue{}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, Depth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, os.NewSyscallError("io_setup", errno)
	}
	var err error
	if q.eventDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), q.destroyContext())
	}
	for slot := range Depth {
		q.freeSlots = append(q.freeSlots, slot)
	}
	return q, nil
}

// GetEventDescriptor returns an eventfd that is signalled when a read finishes.
func (q *Queue) GetEventDescriptor() int { return q.eventDescriptor }

// SubmitReads starts requests with one system call, and appends those that it could not start to refused.
func (q *Queue) SubmitReads(requests, refused []*Request) []*Request {
	var pointers [Depth]*controlBlock
	q.mutex.Lock()
	count := min(len(requests), len(q.freeSlots))
	for index, request := range requests[:count] {
		slot := q.freeSlots[len(q.freeSlots)-1-index]
		q.requests[slot] = request
		// Without RWF_NOWAIT the submission waits for the file's lock, for its metadata, or for a FUSE server.
		q.blocks[slot] = controlBlock{
			slot: uint64(slot), readFlags: unix.RWF_NOWAIT, descriptor: uint32(request.Descriptor),
			address: uint64(uintptr(unsafe.Pointer(&request.Buffer[0]))), length: uint64(len(request.Buffer)), offset: uint64(request.Offset),
			flags: flagEventDescriptor, eventDescriptor: uint32(q.eventDescriptor),
		}
		pointers[index] = &q.blocks[slot]
	}
	q.freeSlots = q.freeSlots[:len(q.freeSlots)-count]
	q.mutex.Unlock()
	for _, request := range requests[count:] {
		request.ByteCount = -1
		refused = append(refused, request)
	}
	for rest := pointers[:count]; len(rest) > 0; {
		// The call does not sleep, and a raw one keeps the runtime from handing the processor to another thread.
		started, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, uintptr(len(rest)), uintptr(unsafe.Pointer(&rest[0])))
		if errno != 0 {
			// The error belongs to the first request.
			started = 1
			refused = q.finishRequests(refused, []event{{slot: rest[0].slot, result: -1}})
		}
		rest = rest[started:]
	}
	return refused
}

// ReapReads appends the requests that have finished.
func (q *Queue) ReapReads(finished []*Request) []*Request {
	var events [Depth]event
	var timeout unix.Timespec
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, Depth,
			uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == 0 {
			return q.finishRequests(finished, events[:count])
		}
		if errno != unix.EINTR {
			panic(os.NewSyscallError("io_getevents", errno))
		}
	}
}

func (q *Queue) finishRequests(finished []*Request, events []event) []*Request {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, result := range events {
		request := q.requests[result.slot]
		request.ByteCount = int(result.result)
		q.requests[result.slot] = nil
		q.freeSlots = append(q.freeSlots, int(result.slot))
		finished = append(finished, request)
	}
	return finished
}

// Close waits for the reads in flight.
func (q *Queue) Close() error { return errors.Join(q.destroyContext(), unix.Close(q.eventDescriptor)) }

func (q *Queue) destroyContext() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, q.context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}
