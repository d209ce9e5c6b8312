package http2server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	// The initial values of RFC 9113, section 6.5.2.
	initialWindowBytes      = 65535
	initialFrameBytes       = 16 << 10
	initialHeaderTableBytes = 4096

	readBufferBytes = 16 << 10
	// goAwayTimeout is the time that a client has to close the connection after the last response. A close with unread
	// input resets the connection, which can discard that response.
	goAwayTimeout = time.Second

	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

var errConnectionClosed = errors.New("the HTTP/2 connection is closed")

type connection struct {
	server *Server
	socket net.Conn
	// template has the fields that all requests of the connection share, and baseContext their context's values.
	template    http.Request
	baseContext context.Context

	// These fields, and the reading half of framer, belong to the goroutine of serveFrames.
	input  io.Reader
	reader *bufio.Reader
	// unstarted has the streams that were opened since the last read from the socket.
	unstarted []*stream

	// mutex guards the following fields, the writing half of framer, and the shared fields of the streams.
	mutex  sync.Mutex
	framer *http2.Framer
	// streams has each stream until its handler returns.
	streams      map[uint32]*stream
	lastStreamID uint32
	// idleTime is zero from the start of a stream until all responses are written.
	idleTime  time.Time
	idleTimer *time.Timer
	// isGoingAway is set with the GOAWAY frame, and isClosing when goAwayTimeout has begun.
	isGoingAway, isClosing bool

	receiveWindow                receiveWindow
	sendWindow, streamSendWindow int64

	output        output
	headerBlock   bytes.Buffer
	headerEncoder *hpack.Encoder
	// canSend is signalled when a send window or the output buffer gets room, and when a stream fails.
	canSend sync.Cond
}

func newConnection(server *Server, socket net.Conn, input io.Reader) *connection {
	c := &connection{
		server: server, socket: socket, input: input, streams: map[uint32]*stream{}, idleTime: time.Now(),
		template:    http.Request{Proto: "HTTP/2.0", ProtoMajor: 2, RemoteAddr: socket.RemoteAddr().String()},
		baseContext: context.WithValue(context.Background(), http.LocalAddrContextKey, socket.LocalAddr()),
		sendWindow:  initialWindowBytes, streamSendWindow: initialWindowBytes,
	}
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		c.template.TLS = new(secured.ConnectionState())
	}
	c.canSend.L = &c.mutex
	c.headerEncoder = hpack.NewEncoder(&c.headerBlock)
	c.reader = bufio.NewReaderSize(c, readBufferBytes)
	c.framer = http2.NewFramer(&c.output, c.reader)
	c.framer.SetReuseFrames()
	c.framer.SetMaxReadFrameSize(maxReadFrameBytes)
	c.framer.MaxHeaderListSize = uint32(server.config.MaxHeaderBytes)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(initialHeaderTableBytes, nil)
	return c
}

// Read fills the read buffer. Handlers start only now, so that most of them find their whole body and never wait.
func (c *connection) Read(buffer []byte) (int, error) {
	for index, opened := range c.unstarted {
		c.server.startHandler(opened)
		c.unstarted[index] = nil
	}
	c.unstarted = c.unstarted[:0]
	return c.input.Read(buffer)
}

// serveFrames returns when the connection should be closed. The calls that set a deadline fail only on a closed socket,
// whose next read fails too.
func (c *connection) serveFrames() {
	config := c.server.config
	config.ConnState(c.socket, http.StateIdle)
	_ = c.socket.SetReadDeadline(time.Now().Add(config.ReadHeaderTimeout))
	c.mutex.Lock()
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindowBytes},
		http2.Setting{ID: http2.SettingMaxFrameSize, Val: maxReadFrameBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: c.framer.MaxHeaderListSize},
	)
	_ = c.framer.WriteWindowUpdate(0, receiveWindowBytes-initialWindowBytes)
	c.unlockAndStartFlush()

	err := c.readPreface()
	if err == nil {
		_ = c.socket.SetReadDeadline(time.Time{})
		c.mutex.Lock()
		c.idleTimer = time.AfterFunc(config.IdleTimeout, c.handleIdleTimer)
		c.mutex.Unlock()
		defer c.idleTimer.Stop()
		defer context.AfterFunc(c.server.draining, func() {
			c.mutex.Lock()
			defer c.unlockAndStartFlush()
			c.goAwayLocked(http2.ErrCodeNo)
		})()
	}
	for err == nil {
		err = c.readFrame()
	}
	c.failConnection(err)
}

func (c *connection) readPreface() error {
	const frameTypeOffset = len(http2.ClientPreface) + 3
	preface, err := c.reader.Peek(frameTypeOffset + 1)
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(preface, []byte(http2.ClientPreface)) || preface[frameTypeOffset] != byte(http2.FrameSettings) {
		return errProtocol
	}
	_, err = c.reader.Discard(len(http2.ClientPreface))
	return err
}

// failConnection fails the streams, and reports err to the client if it is a violation of the protocol.
func (c *connection) failConnection(err error) {
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	code, isViolation := errors.AsType[http2.ConnectionError](err)
	c.mutex.Lock()
	for _, open := range c.streams {
		open.failLocked(errConnectionClosed)
	}
	if isViolation {
		c.goAwayLocked(http2.ErrCode(code))
	}
	c.isGoingAway = true
	c.unlockAndStartFlush()
	if isViolation {
		_ = c.socket.SetReadDeadline(time.Now().Add(goAwayTimeout))
		_, _ = io.Copy(io.Discard, c.input)
	}
}

func (c *connection) handleIdleTimer() {
	c.mutex.Lock()
	defer c.unlockAndStartFlush()
	remaining := c.server.config.IdleTimeout
	if !c.idleTime.IsZero() {
		remaining -= time.Since(c.idleTime)
	}
	if remaining <= 0 {
		c.goAwayLocked(http2.ErrCodeNo)
	} else if !c.isGoingAway {
		c.idleTimer.Reset(remaining)
	}
}

// goAwayLocked refuses further streams. checkIdleLocked ends the connection after the present ones.
func (c *connection) goAwayLocked(code http2.ErrCode) {
	if !c.isGoingAway {
		c.isGoingAway = true
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
	}
}

// readFrame handles one frame. An error ends the connection.
func (c *connection) readFrame() error {
	header, err := c.framer.ReadFrameHeader()
	if err != nil {
		return err
	}
	frame, err := c.framer.ReadFrameForHeader(header)
	c.mutex.Lock()
	defer c.unlockAndStartFlush()
	isNewStream := header.StreamID > c.lastStreamID
	switch header.Type { //nolint:exhaustive // The other types are valid for any stream, or the framer checks them.
	case http2.FrameHeaders:
		if header.StreamID%2 == 0 {
			return errProtocol
		}
		c.lastStreamID = max(c.lastStreamID, header.StreamID)
	case http2.FrameData, http2.FrameRSTStream, http2.FrameWindowUpdate:
		if isNewStream {
			return errProtocol
		}
	}
	if err == nil {
		err = c.handleFrameLocked(frame, c.streams[header.StreamID], isNewStream)
	}
	if failure, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		err = c.framer.WriteRSTStream(header.StreamID, failure.Code)
		if failed := c.streams[header.StreamID]; failed != nil {
			failed.failLocked(failure)
		}
	}
	if c.output.getLength() > maxOutputBytes {
		return errors.New("the client does not read the answers to its frames")
	}
	return err
}

// handleFrameLocked gets a nil target if the frame belongs to the connection, or its stream has no handler.
func (c *connection) handleFrameLocked(frame http2.Frame, target *stream, isNewStream bool) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if isNewStream {
			return c.openStreamLocked(frame)
		}
		if target == nil {
			return errProtocol
		}
		if isOpen := !target.hasEndOfBody && target.err == nil; isOpen && (!frame.StreamEnded() || len(frame.PseudoFields()) != 0) {
			return http2.StreamError{Code: http2.ErrCodeProtocol}
		}
		return target.receiveDataLocked(nil, 0, true)
	case *http2.DataFrame:
		return c.handleDataLocked(frame, target)
	case *http2.WindowUpdateFrame:
		c.canSend.Broadcast()
		if frame.StreamID == 0 && !addToWindow(&c.sendWindow, int64(frame.Increment)) {
			return errFlowControl
		}
		if target != nil && !addToWindow(&target.sendWindow, int64(frame.Increment)) {
			return http2.StreamError{Code: http2.ErrCodeFlowControl}
		}
	case *http2.RSTStreamFrame:
		if target != nil {
			target.failLocked(context.Canceled)
		}
	case *http2.SettingsFrame:
		return c.handleSettingsLocked(frame)
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.goAwayLocked(http2.ErrCodeNo)
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) handleDataLocked(frame *http2.DataFrame, target *stream) error {
	frameBytes := int(frame.Length)
	if !c.receiveWindow.takeBytes(frameBytes) {
		return errFlowControl
	}
	if target == nil {
		c.releaseWindowLocked(0, &c.receiveWindow, frameBytes)
		return http2.StreamError{Code: http2.ErrCodeStreamClosed}
	}
	discardedBytes := frameBytes - len(frame.Data())
	err := target.receiveDataLocked(frame.Data(), discardedBytes, frame.StreamEnded())
	if err != nil {
		discardedBytes = frameBytes
	}
	c.releaseWindowLocked(0, &c.receiveWindow, discardedBytes)
	return err
}

func (c *connection) handleSettingsLocked(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	previousWindow := c.streamSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		if setting.ID == http2.SettingInitialWindowSize {
			c.streamSendWindow = int64(setting.Val)
		}
		if setting.ID == http2.SettingHeaderTableSize {
			c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	for _, open := range c.streams {
		if !addToWindow(&open.sendWindow, c.streamSendWindow-previousWindow) {
			return errFlowControl
		}
	}
	c.canSend.Broadcast()
	return c.framer.WriteSettingsAck()
}

func addToWindow(window *int64, byteCount int64) (isValid bool) {
	*window += byteCount
	return *window <= math.MaxInt32
}

// receiveWindow accounts for receiveWindowBytes.
type receiveWindow struct {
	// takenBytes have arrived and were not granted again. releasedBytes of them are no longer held.
	takenBytes, releasedBytes int
}

func (w *receiveWindow) takeBytes(byteCount int) (isValid bool) {
	w.takenBytes += byteCount
	return w.takenBytes <= receiveWindowBytes
}

// releaseWindowLocked grants the released bytes in large steps, but before they exceed what the client has left.
func (c *connection) releaseWindowLocked(streamID uint32, w *receiveWindow, byteCount int) {
	w.releasedBytes += byteCount
	if w.releasedBytes > min(receiveWindowBytes/8, receiveWindowBytes-w.takenBytes) {
		_ = c.framer.WriteWindowUpdate(streamID, uint32(w.releasedBytes))
		*w = receiveWindow{takenBytes: w.takenBytes - w.releasedBytes}
	}
}
