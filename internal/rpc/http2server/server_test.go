package http2server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testServer struct {
	address string
	client  *http.Client
	// shutDown returns when the connections have closed.
	shutDown func()
	// state is the last http.ConnState of any connection.
	state atomic.Int64
}

func startServer(tb testing.TB, handler http.HandlerFunc, options ...func(*http.Server)) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(tb, err)
	// The client's small windows make the handlers wait for flow control.
	transport := &http.Transport{Protocols: &http.Protocols{}, MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{
		MaxReceiveBufferPerConnection: 100 << 10, MaxReceiveBufferPerStream: 30 << 10,
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	s := &testServer{address: listener.Addr().String(), client: &http.Client{Transport: transport, Timeout: testTimeout}}
	config := &http.Server{
		Handler: handler, MaxHeaderBytes: 16 << 10, ErrorLog: log.New(io.Discard, "", 0),
		ReadHeaderTimeout: time.Hour, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour,
		ConnState: func(_ net.Conn, state http.ConnState) { s.state.Store(int64(state)) },
	}
	for _, option := range options {
		option(config)
	}
	server := Attach(config)
	go func() { _ = config.Serve(listener) }()
	ctx := tb.Context()
	s.shutDown = sync.OnceFunc(func() { server.Shutdown(ctx) })
	tb.Cleanup(func() {
		_ = config.Close()
		s.shutDown()
		transport.CloseIdleConnections()
	})
	return s
}

func (s *testServer) postBody(ctx context.Context, path string, body []byte) (_ []byte, trailer http.Header, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.address+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return content, response.Trailer, err
}

func echoBody(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/unread":
		return
	case "/panic":
		panic("scripted")
	}
	if body, err := io.ReadAll(request.Body); err == nil {
		writer.Header().Set("Trailer", "Declared")
		_, _ = writer.Write(body[:len(body)/3])
		_, _ = writer.Write(body[len(body)/3:])
		writer.Header().Set("Declared", strconv.Itoa(len(body)))
		writer.Header().Set(http.TrailerPrefix+"Prefixed", strings.Repeat("~", len(body)%40_000))
	}
}

// The unread and cancelled bodies are many times the connection's window, so a leak of that window blocks the test.
func TestConcurrentStreamsKeepTheirBytesBesideFailingOnes(t *testing.T) {
	s := startServer(t, echoBody)
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var group errgroup.Group
	for range 16 {
		group.Go(func() error {
			for range 20 {
				body := content[rand.IntN(1<<20):][:rand.IntN(1<<rand.IntN(22))]
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(5*time.Millisecond))
				_, _, _ = s.postBody(ctx, []string{"/", "/unread", "/panic"}[rand.IntN(3)], content[:200<<10])
				cancel()
				echo, trailer, err := s.postBody(t.Context(), "/", body)
				if err != nil {
					return err
				}
				if !bytes.Equal(echo, body) || trailer.Get("Declared") != strconv.Itoa(len(body)) || len(trailer.Get("Prefixed")) != len(body)%40_000 {
					return fmt.Errorf("the echo of %d bytes has %d bytes and the trailer %.50q", len(body), len(echo), trailer)
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(t, group.Wait())
	testutil.WaitUntil(t, testTimeout, "the connection is idle", func() bool { return s.state.Load() == int64(http.StateIdle) })
}

// frameClient sends the frames that a library would not.
type frameClient struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
}

func (s *testServer) dialFrames(t *testing.T) *frameClient {
	socket, err := net.Dial("tcp", s.address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	c := &frameClient{Framer: http2.NewFramer(socket, socket), t: t, socket: socket}
	c.ReadMetaHeaders, c.AllowIllegalWrites = hpack.NewDecoder(initialHeaderTableBytes, nil), true
	_, err = io.WriteString(socket, http2.ClientPreface)
	testutil.RequireNoError(t, errors.Join(err, socket.SetDeadline(time.Now().Add(testTimeout)), c.WriteSettings()))
	return c
}

// openStream takes further fields as pairs of a name and a value.
func (c *frameClient) openStream(streamID uint32, endsStream bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for fields = append([]string{":method", "POST", ":scheme", "http", ":path", "/"}, fields...); len(fields) > 0; fields = fields[2:] {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[0], Value: fields[1], Sensitive: true})
	}
	testutil.RequireNoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true,
	}))
}

// requireEvent reads up to the next response, RST_STREAM, GOAWAY or end of the connection.
func (c *frameClient) requireEvent(expected string) {
	c.t.Helper()
	event := ""
	for event == "" {
		frame, err := c.ReadFrame()
		switch frame := frame.(type) {
		case nil:
			event = err.Error()
		case *http2.MetaHeadersFrame:
			event = fmt.Sprint("stream ", frame.StreamID, ": ", frame.PseudoValue("status"))
		case *http2.RSTStreamFrame:
			event = fmt.Sprint("stream ", frame.StreamID, ": ", frame.ErrCode)
		case *http2.GoAwayFrame:
			event = fmt.Sprint("GOAWAY ", frame.ErrCode)
		}
	}
	testutil.RequireEqual(c.t, event, expected)
}

func TestViolationsEndTheirStreamOrConnection(t *testing.T) {
	s := startServer(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	for name, test := range map[string]struct {
		send     func(*frameClient)
		expected string
	}{
		"even stream ID":      {func(c *frameClient) { c.openStream(2, true) }, "GOAWAY PROTOCOL_ERROR"},
		"unopened stream":     {func(c *frameClient) { _ = c.WriteData(5, true, nil) }, "GOAWAY PROTOCOL_ERROR"},
		"oversized frame":     {func(c *frameClient) { _ = c.WriteData(1, true, make([]byte, maxReadFrameBytes+1)) }, "GOAWAY FRAME_SIZE_ERROR"},
		"window overflow":     {func(c *frameClient) { _ = c.WriteWindowUpdate(1, 1<<31-1) }, "stream 1: FLOW_CONTROL_ERROR"},
		"truncated body":      {func(c *frameClient) { _ = c.WriteData(1, true, []byte("short")) }, "stream 1: PROTOCOL_ERROR"},
		"header of HTTP/1":    {func(c *frameClient) { c.openStream(3, true, "transfer-encoding", "chunked") }, "stream 3: PROTOCOL_ERROR"},
		"invalid header name": {func(c *frameClient) { c.openStream(3, true, "Upper", "") }, "stream 3: PROTOCOL_ERROR"},
		"oversized headers": {func(c *frameClient) {
			c.openStream(3, true, "a", strings.Repeat("a", 9000), "b", strings.Repeat("b", 9000))
		}, "stream 3: 431"},
		"data beyond the window": {func(c *frameClient) {
			for range receiveWindowBytes/maxReadFrameBytes + 1 {
				_ = c.WriteData(1, false, make([]byte, maxReadFrameBytes))
			}
		}, "GOAWAY FLOW_CONTROL_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			c := s.dialFrames(t)
			c.openStream(1, false, "content-length", "9000000")
			test.send(c)
			c.requireEvent(test.expected)
		})
	}
}

func TestCancelledStreamsCountUntilTheirHandlersReturn(t *testing.T) {
	var runningCount atomic.Int64
	s := startServer(t, func(http.ResponseWriter, *http.Request) {
		runningCount.Add(1)
		<-t.Context().Done()
	})
	c := s.dialFrames(t)
	for index := range uint32(MaxStreams) {
		c.openStream(2*index+1, true)
	}
	testutil.WaitUntil(t, testTimeout, "all handlers run", func() bool { return runningCount.Load() == MaxStreams })
	for index := range uint32(MaxStreams) {
		testutil.RequireNoError(t, c.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
	}
	c.openStream(9999, true)
	c.requireEvent("stream 9999: REFUSED_STREAM")
}

func TestClientThatReadsNoAcknowledgementIsDisconnected(t *testing.T) {
	c := startServer(t, echoBody).dialFrames(t)
	var pings bytes.Buffer
	for framer := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		_ = framer.WritePing(false, [8]byte{})
	}
	for range 200 {
		if _, err := c.socket.Write(pings.Bytes()); err != nil {
			testutil.RequireValue(t, "a timeout of the write", errors.Is(err, os.ErrDeadlineExceeded), false)
			return
		}
	}
	t.Fatal("the server has queued the acknowledgements of 200 MiB of PING frames")
}

func TestTimeoutsEndStalledStreamsAndIdleConnections(t *testing.T) {
	const timeout = 20 * time.Millisecond
	results := make(chan error, 1)
	transferBodies := func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(request.Body)
		if err == nil {
			_, err = writer.Write(make([]byte, 1<<20))
		}
		results <- err
	}
	for endsStream, option := range map[bool]func(*http.Server){
		false: func(config *http.Server) { config.ReadTimeout = timeout },
		true:  func(config *http.Server) { config.WriteTimeout = timeout },
	} {
		startServer(t, transferBodies, option).dialFrames(t).openStream(1, endsStream)
		testutil.RequireEqual(t, <-results, os.ErrDeadlineExceeded)
	}
	c := startServer(t, echoBody, func(config *http.Server) { config.IdleTimeout = timeout }).dialFrames(t)
	c.requireEvent("GOAWAY NO_ERROR")
	c.requireEvent("EOF")
}

func TestPanicResetsOnlyItsStream(t *testing.T) {
	c := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Panic") != "" {
			panic("scripted")
		}
	}).dialFrames(t)
	c.openStream(1, true, "panic", "1")
	c.requireEvent("stream 1: INTERNAL_ERROR")
	c.openStream(3, true)
	c.requireEvent("stream 3: 200")
}

func TestShutdownFinishesOpenStreamsAndRefusesNewOnes(t *testing.T) {
	s := startServer(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.ReadAll(request.Body) })
	c := s.dialFrames(t)
	c.openStream(1, false, "expect", "100-continue")
	c.requireEvent("stream 1: 100")
	go s.shutDown()
	c.requireEvent("GOAWAY NO_ERROR")
	c.openStream(3, true)
	c.requireEvent("stream 3: REFUSED_STREAM")
	testutil.RequireNoError(t, c.WriteData(1, true, nil))
	c.requireEvent("stream 1: 200")
	c.requireEvent("EOF")
}

// FuzzFrames reads its input as frames with one byte each for the type, the flags, the stream and the length.
func FuzzFrames(f *testing.F) {
	f.Add([]byte("\x01\x04\x01\x03\x83\x86\x84" + "\x00\x08\x01\x04\x01ab\x00" + "\x08\x00\x01\x04\x00\x00\x00\x01" + "\x01\x05\x01\x00"))
	f.Add([]byte("\x04\x00\x00\x06\x00\x04\x00\x00\x00\x00" + "\x01\x05\x03\x03\x83\x86\x84" + "\x03\x00\x03\x04\x00\x00\x00\x08"))
	s := startServer(f, echoBody)
	f.Fuzz(func(t *testing.T, input []byte) {
		c := s.dialFrames(t)
		for len(input) >= 4 {
			end := min(4+int(input[3]), len(input))
			_ = c.WriteRawFrame(http2.FrameType(input[0]), http2.Flags(input[1]), uint32(input[2]), input[4:end])
			input = input[end:]
		}
		_ = c.socket.(*net.TCPConn).CloseWrite()
		_, err := io.Copy(io.Discard, c.socket)
		testutil.RequireValue(t, "a timeout before the server's close", errors.Is(err, os.ErrDeadlineExceeded), false)
	})
}
