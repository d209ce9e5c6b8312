package dragonboat

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
)

// Dragonboat is a library without a client protocol. This one is as cheap as Keelson's: fixed headers, many requests
// in flight on one connection, and one system call for all frames that are ready.
const (
	headerSize   = 26
	maxFrameBody = 4 << 20
	bufferSize   = 256 << 10
)

type frameKind uint8

const (
	kindGet frameKind = iota
	kindPut
	kindSuccess
	kindFailure
)

// frame is a request or a response. The body of a get is the key, that of a put is a command (see encodeCommand),
// and that of a response is the value or the error message.
type frame struct {
	id   uint64
	kind frameKind
	// leader is the replica ID of the shard's leader as the responder knows it, or 0.
	leader  uint8
	shard   uint32
	version uint64
	body    []byte
}

// connection reads frames on its caller's goroutine and writes them on its own.
type connection struct {
	socket net.Conn
	reader *bufio.Reader
	signal chan struct{}
	closed chan struct{}
	close  func()

	mutex  sync.Mutex
	output []byte
}

func newConnection(socket net.Conn) *connection {
	c := &connection{
		socket: socket, reader: bufio.NewReaderSize(socket, bufferSize), signal: make(chan struct{}, 1), closed: make(chan struct{}),
	}
	c.close = sync.OnceFunc(func() {
		close(c.closed)
		_ = socket.Close()
	})
	go c.writeOutput()
	return c
}

// sendFrame copies f to the output buffer, whose size is bounded by the benchmark's concurrency and timeout.
func (c *connection) sendFrame(f frame) {
	c.mutex.Lock()
	output := binary.LittleEndian.AppendUint64(c.output, f.id)
	output = binary.LittleEndian.AppendUint64(output, f.version)
	output = binary.LittleEndian.AppendUint32(output, f.shard)
	output = binary.LittleEndian.AppendUint32(output, uint32(len(f.body)))
	c.output = append(append(output, byte(f.kind), f.leader), f.body...)
	c.mutex.Unlock()
	select {
	case c.signal <- struct{}{}:
	default:
	}
}

func (c *connection) writeOutput() {
	defer c.close()
	var batch []byte
	for {
		select {
		case <-c.closed:
			return
		case <-c.signal:
		}
		runtime.Gosched() // Lets runnable goroutines add their frames to this batch.
		c.mutex.Lock()
		batch, c.output = c.output, batch[:0]
		c.mutex.Unlock()
		if len(batch) == 0 {
			continue
		}
		if _, err := c.socket.Write(batch); err != nil {
			return
		}
	}
}

func (c *connection) readFrame() (frame, error) {
	header, err := c.reader.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header[20:])
	if size > maxFrameBody {
		return frame{}, fmt.Errorf("frame body of %d bytes exceeds the limit of %d", size, maxFrameBody)
	}
	f := frame{
		id: binary.LittleEndian.Uint64(header), version: binary.LittleEndian.Uint64(header[8:]),
		shard: binary.LittleEndian.Uint32(header[16:]), kind: frameKind(header[24]), leader: header[25], body: make([]byte, size),
	}
	_, _ = c.reader.Discard(headerSize) // Peek has buffered these bytes.
	_, err = io.ReadFull(c.reader, f.body)
	return f, err
}

func encodeCommand(key, value []byte) []byte {
	command := binary.LittleEndian.AppendUint16(make([]byte, 0, 2+len(key)+len(value)), uint16(len(key)))
	return append(append(command, key...), value...)
}

func decodeCommand(command []byte) (key, value []byte) {
	keyEnd := 2 + int(binary.LittleEndian.Uint16(command))
	return command[2:keyEnd], command[keyEnd:]
}
