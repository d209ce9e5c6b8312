// Package http2server runs the handler of an http.Server on HTTP/2 connections. golang.org/x/net/http2 parses, validates
// and encodes the frames and headers; this package holds the streams and their flow control.
//
// The server of net/http passes every frame through three goroutines and their channels, which costs more than the
// replicated operation that a call carries. Here one goroutine reads a connection, a handler encodes its whole response
// under the connection's mutex, and concurrent responses share one system call. Nothing waits for the socket while it
// holds that mutex. Server push and stream priorities do not exist, and request trailers are discarded.
// journal/gateway.md has the measurements, and the reasons against grpc-go.
package http2server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
)

const (
	// MaxStreams bounds the running handlers of one connection, those of cancelled streams included.
	MaxStreams = 1024
	// receiveWindowBytes bounds the unread request bodies of one connection, and of one stream.
	receiveWindowBytes = 1 << 20
	maxReadFrameBytes  = 64 << 10
	// maxIdleWorkers bounds the goroutines that keep their grown stacks for the next streams.
	maxIdleWorkers = 256
)

// Server holds the HTTP/2 connections of an http.Server.
type Server struct {
	config  *http.Server
	handler http.Handler
	// draining is cancelled when Shutdown begins, and closing when its context has ended.
	draining, closing           context.Context
	startDraining, startClosing context.CancelFunc
	// mutex orders the additions to connections with the start of draining.
	mutex       sync.Mutex
	connections sync.WaitGroup

	idleWorkers     chan *stream
	idleWorkerCount atomic.Int32
}

// Attach makes config serve HTTP/2, by ALPN with TLS and by prior knowledge without. It uses Handler, ConnState,
// ErrorLog, MaxHeaderBytes and the four timeouts, which must all be set. Without TLS, ConnState sees StateHijacked
// before the states of the HTTP/2 connection.
func Attach(config *http.Server) *Server {
	s := &Server{config: config, handler: config.Handler, idleWorkers: make(chan *stream)}
	s.draining, s.startDraining = context.WithCancel(context.Background())
	s.closing, s.startClosing = context.WithCancel(context.Background())
	config.Protocols = &http.Protocols{}
	config.Protocols.SetHTTP1(true)
	config.Handler = http.HandlerFunc(s.serveHTTP1)
	config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) { s.serveConnection(socket, socket) },
	}
	return s
}

// serveHTTP1 takes over a connection whose preface net/http has begun to parse as a request.
func (s *Server) serveHTTP1(writer http.ResponseWriter, request *http.Request) {
	const parsedPreface = "PRI * HTTP/2.0\r\n\r\n"
	if request.ProtoMajor != 2 || request.TLS != nil || len(request.Header) != 0 {
		s.handler.ServeHTTP(writer, request)
		return
	}
	socket, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	unparsed, _ := buffered.Peek(buffered.Reader.Buffered()) // It does not read.
	s.serveConnection(socket, io.MultiReader(strings.NewReader(parsedPreface), bytes.NewReader(unparsed), socket))
	s.config.ConnState(socket, http.StateClosed)
}

// serveConnection returns after it has closed socket.
func (s *Server) serveConnection(socket net.Conn, input io.Reader) {
	defer socket.Close()
	s.mutex.Lock()
	if s.draining.Err() != nil {
		s.mutex.Unlock()
		return
	}
	s.connections.Add(1)
	s.mutex.Unlock()
	defer s.connections.Done()
	defer context.AfterFunc(s.closing, func() { _ = socket.Close() })()
	newConnection(s, socket, input).serveFrames()
}

// Shutdown sends GOAWAY, and waits until the connections have closed. It closes those that remain when ctx ends. It may
// be called once.
func (s *Server) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	s.startDraining()
	s.mutex.Unlock()
	defer context.AfterFunc(ctx, s.startClosing)()
	s.connections.Wait()
	close(s.idleWorkers)
}

func (s *Server) startHandler(started *stream) {
	select {
	case s.idleWorkers <- started:
	default:
		go s.runWorker(started)
	}
}

func (s *Server) runWorker(current *stream) {
	for current != nil {
		current.runHandler()
		current = nil
		if s.idleWorkerCount.Add(1) <= maxIdleWorkers {
			current = <-s.idleWorkers
		}
		s.idleWorkerCount.Add(-1)
	}
}
