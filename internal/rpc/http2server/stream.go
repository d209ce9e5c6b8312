package http2server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var errHandlerReturned = errors.New("the handler of the HTTP/2 stream has returned")

// stream is one request. It is the request's body and its http.ResponseWriter.
type stream struct {
	connection *connection
	id         uint32
	request    *http.Request
	cancel     context.CancelFunc
	// response belongs to the handler.
	response response

	// The connection's mutex guards the following fields.

	body bytes.Buffer
	// missingBytes is the rest of the declared length of the body, or -1 if it has none.
	missingBytes                int64
	hasEndOfBody, isBodyClosed  bool
	receiveWindow               receiveWindow
	sendWindow                  int64
	readDeadline, writeDeadline time.Time
	// err is set once nothing more may be received or sent.
	err error
	// canRead is signalled with each change that Read depends on.
	canRead sync.Cond
}

func (c *connection) openStreamLocked(frame *http2.MetaHeadersFrame) error {
	if c.isGoingAway || len(c.streams) >= MaxStreams {
		return http2.StreamError{Code: http2.ErrCodeRefusedStream}
	}
	now, config := time.Now(), c.server.config
	ctx, cancel := context.WithCancel(c.baseContext)
	s := &stream{
		connection: c, id: frame.StreamID, request: c.template.WithContext(ctx), cancel: cancel,
		hasEndOfBody: frame.StreamEnded(), sendWindow: c.streamSendWindow, missingBytes: -1,
		readDeadline: now.Add(config.ReadTimeout), writeDeadline: now.Add(config.WriteTimeout),
	}
	s.canRead.L = &c.mutex
	switch {
	case frame.Truncated:
		s.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
	case parseRequest(frame, s.request):
		s.request.Body, s.missingBytes = s, s.request.ContentLength
	default:
		cancel()
		return http2.StreamError{Code: http2.ErrCodeProtocol}
	}
	if expectations := s.request.Header["Expect"]; expectations != nil && strings.EqualFold(expectations[0], "100-continue") {
		c.writeHeadersLocked(s.id, []hpack.HeaderField{{Name: ":status", Value: "100"}}, false)
	}
	if !c.idleTime.IsZero() {
		c.idleTime = time.Time{}
		config.ConnState(c.socket, http.StateActive)
	}
	c.streams[s.id] = s
	c.unstarted = append(c.unstarted, s)
	return nil
}

// parseRequest applies the rules of RFC 9113, section 8, that the framer leaves to its caller.
func parseRequest(frame *http2.MetaHeadersFrame, request *http.Request) (isValid bool) {
	fields := frame.RegularFields()
	header, values := make(http.Header, len(fields)), make([]string, len(fields))
	request.ContentLength = -1
	for index, field := range fields {
		switch field.Name {
		case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
			return false
		case "te":
			if field.Value != "trailers" {
				return false
			}
		case "content-length":
			length, err := strconv.ParseUint(field.Value, 10, 63)
			if err != nil || request.ContentLength >= 0 || length != 0 && frame.StreamEnded() {
				return false
			}
			request.ContentLength = int64(length)
		}
		values[index] = field.Value
		name := http.CanonicalHeaderKey(field.Name)
		if earlier := header[name]; earlier != nil {
			header[name] = append(earlier, field.Value)
		} else {
			header[name] = values[index : index+1 : index+1]
		}
	}
	if frame.StreamEnded() {
		request.ContentLength = 0
	}
	request.Header, request.Method, request.RequestURI = header, frame.PseudoValue("method"), frame.PseudoValue("path")
	if request.Host = frame.PseudoValue("authority"); request.Host == "" {
		request.Host = header.Get("Host")
	}
	var err error
	request.URL, err = url.ParseRequestURI(request.RequestURI)
	return err == nil && request.Method != "" && frame.PseudoValue("scheme") != ""
}

// receiveDataLocked keeps data unless it returns an error.
func (s *stream) receiveDataLocked(data []byte, paddingBytes int, isLast bool) error {
	if s.hasEndOfBody || s.err != nil {
		return http2.StreamError{Code: http2.ErrCodeStreamClosed}
	}
	if !s.receiveWindow.takeBytes(len(data) + paddingBytes) {
		return http2.StreamError{Code: http2.ErrCodeFlowControl}
	}
	if s.missingBytes >= 0 {
		if s.missingBytes -= int64(len(data)); s.missingBytes < 0 || isLast && s.missingBytes != 0 {
			return http2.StreamError{Code: http2.ErrCodeProtocol, Cause: errors.New("the body's length differs from Content-Length")}
		}
	}
	s.body.Write(data)
	if s.hasEndOfBody = isLast; !isLast {
		s.connection.releaseWindowLocked(s.id, &s.receiveWindow, paddingBytes)
	}
	if s.isBodyClosed {
		s.discardBodyLocked()
	}
	s.canRead.Broadcast()
	return nil
}

// Read reads the request's body.
func (s *stream) Read(buffer []byte) (int, error) {
	c := s.connection
	c.mutex.Lock()
	defer c.unlockAndStartFlush()
	for s.body.Len() == 0 {
		switch {
		case s.err != nil:
			return 0, s.err
		case s.isBodyClosed:
			return 0, http.ErrBodyReadAfterClose
		case s.hasEndOfBody:
			return 0, io.EOF
		case !waitForSignal(&s.canRead, s.readDeadline):
			return 0, os.ErrDeadlineExceeded
		}
	}
	// A client that never lets the buffer drain is held to the deadline too.
	if !s.hasEndOfBody && hasPassed(s.readDeadline) {
		return 0, os.ErrDeadlineExceeded
	}
	count := copy(buffer, s.body.Next(len(buffer)))
	c.releaseWindowLocked(0, &c.receiveWindow, count)
	if !s.hasEndOfBody {
		c.releaseWindowLocked(s.id, &s.receiveWindow, count)
	}
	return count, nil
}

// Close discards the rest of the request's body.
func (s *stream) Close() error {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndStartFlush()
	s.discardBodyLocked()
	return nil
}

func (s *stream) discardBodyLocked() {
	s.connection.releaseWindowLocked(0, &s.connection.receiveWindow, s.body.Len())
	s.body, s.isBodyClosed = bytes.Buffer{}, true
	s.canRead.Broadcast()
}

func (s *stream) failLocked(err error) {
	s.err = cmp.Or(s.err, err)
	s.discardBodyLocked()
	s.cancel()
	s.connection.canSend.Broadcast()
}

// SetReadDeadline is called by http.ResponseController.
func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.readDeadline = deadline
	s.canRead.Broadcast()
	return nil
}

// SetWriteDeadline is called by http.ResponseController. The deadline bounds the waits for the client.
func (s *stream) SetWriteDeadline(deadline time.Time) error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.writeDeadline = deadline
	s.connection.canSend.Broadcast()
	return nil
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }

// waitForSignal waits for condition, at most until deadline. It returns false without waiting once that has passed.
func waitForSignal(condition *sync.Cond, deadline time.Time) bool {
	if hasPassed(deadline) {
		return false
	}
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() {
			condition.L.Lock()
			defer condition.L.Unlock()
			condition.Broadcast()
		}).Stop()
	}
	condition.Wait()
	return true
}

// runHandler confines a panic to its stream, as net/http does.
func (s *stream) runHandler() {
	server, hasReturned := s.connection.server, false
	defer func() {
		if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
			server.config.ErrorLog.Printf("panic in the handler for %s: %v\n%s", s.request.RemoteAddr, value, debug.Stack())
		}
		s.finishStream(hasReturned)
	}()
	if !s.response.hasStatus && s.request.Context().Err() == nil {
		server.handler.ServeHTTP(s, s.request)
	}
	hasReturned = true
}

func (s *stream) finishStream(isComplete bool) {
	c := s.connection
	s.WriteHeader(http.StatusOK)
	trailers := s.response.listTrailers()
	c.mutex.Lock()
	if isComplete {
		s.sendEndLocked(trailers)
	} else {
		s.resetLocked(http2.ErrCodeInternal, errHandlerReturned)
	}
	if !s.hasEndOfBody {
		s.resetLocked(http2.ErrCodeNo, errHandlerReturned)
	}
	s.err = cmp.Or(s.err, errHandlerReturned)
	s.discardBodyLocked()
	delete(c.streams, s.id)
	mustFlush := c.output.acquireFlush()
	c.checkIdleLocked()
	c.mutex.Unlock()
	s.cancel()
	if mustFlush {
		c.flushOutput()
	}
}

func (s *stream) resetLocked(code http2.ErrCode, cause error) {
	if s.err == nil {
		_ = s.connection.framer.WriteRSTStream(s.id, code)
		s.failLocked(cause)
	}
}
