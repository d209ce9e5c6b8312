package aio

import (
	"errors"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// flagEventDescriptor is IOCB_FLAG_RESFD.
	flagEventDescriptor = 1
	// The context is destroyed after one to two times idleTimeout without a read.
	idleTimeout = time.Second
)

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

// Queue submits reads to an AIO context. Its methods do not wait for the disk, and are safe for concurrent use.
//
// The context exists only while the Queue has recent reads. A crashed process that has one closes its sockets about
// 60 ms later, and failover waits that long (journal/crash-detection-with-aio.md).
type Queue struct {
	eventDescriptor int

	// mutex is held during no system call but io_setup.
	mutex sync.Mutex
	// context is 0 while there is none. It stays while a slot is taken or reaperCount is positive.
	context     uintptr
	reaperCount int
	// idleTimer runs while context exists. isUsed tells whether a read was submitted since it was last set.
	idleTimer *time.Timer
	isUsed    bool
	freeSlots []int
	requests  [Depth]*Request
	blocks    [Depth]controlBlock
}

// Open fails if the kernel or a sandbox refuses AIO.
func Open() (*Queue, error) {
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	q := &Queue{eventDescriptor: eventDescriptor}
	for slot := range Depth {
		q.freeSlots = append(q.freeSlots, slot)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err := q.ensureContextLocked(); err != nil {
		return nil, errors.Join(err, unix.Close(eventDescriptor))
	}
	return q, nil
}

func (q *Queue) ensureContextLocked() error {
	if q.context != 0 {
		return nil
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, Depth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return os.NewSyscallError("io_setup", errno)
	}
	q.idleTimer = time.AfterFunc(idleTimeout, q.destroyIdleContext)
	return nil
}

func (q *Queue) destroyIdleContext() {
	var idleContext uintptr
	q.mutex.Lock()
	if !q.isUsed && q.reaperCount == 0 && len(q.freeSlots) == Depth {
		idleContext, q.context = q.context, 0
	} else if q.context != 0 {
		q.isUsed = false
		q.idleTimer.Reset(idleTimeout)
	}
	q.mutex.Unlock()
	_ = destroyContext(idleContext) // It fails only for an invalid context.
}

// GetEventDescriptor returns an eventfd that is signalled when a read finishes.
func (q *Queue) GetEventDescriptor() int { return q.eventDescriptor }

// SubmitReads starts requests with one system call, and appends those that it could not start to refused.
func (q *Queue) SubmitReads(requests, refused []*Request) []*Request {
	var pointers [Depth]*controlBlock
	q.mutex.Lock()
	count := min(len(requests), len(q.freeSlots))
	if count != 0 && q.ensureContextLocked() != nil {
		count = 0
	}
	q.isUsed = q.isUsed || count != 0
	context := q.context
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
		started, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, context, uintptr(len(rest)), uintptr(unsafe.Pointer(&rest[0])))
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
	context := q.addReapers(1)
	defer q.addReapers(-1)
	if context == 0 {
		return finished
	}
	var events [Depth]event
	var timeout unix.Timespec
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, Depth,
			uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno == 0 {
			return q.finishRequests(finished, events[:count])
		}
		if errno != unix.EINTR {
			panic(os.NewSyscallError("io_getevents", errno))
		}
	}
}

func (q *Queue) addReapers(count int) (context uintptr) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reaperCount += count
	return q.context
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
func (q *Queue) Close() error {
	q.mutex.Lock()
	context := q.context
	q.context = 0
	q.idleTimer.Stop()
	q.mutex.Unlock()
	return errors.Join(destroyContext(context), unix.Close(q.eventDescriptor))
}

func destroyContext(context uintptr) error {
	if context == 0 {
		return nil
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0); errno != 0 {
		return os.NewSyscallError("io_destroy", errno)
	}
	return nil
}
