package http2server

import (
	"net/http"
	"os"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// maxBufferedBodyBytes is how much of a response's body a handler collects before it takes the connection's mutex.
const maxBufferedBodyBytes = 8 << 10

// response holds what a handler has written and the stream has not sent.
type response struct {
	header    http.Header
	hasStatus bool
	// fields is the copy of header that WriteHeader made. It is nil once it is sent.
	fields []hpack.HeaderField
	body   []byte
}

func (s *stream) Header() http.Header {
	if s.response.header == nil {
		s.response.header = http.Header{}
	}
	return s.response.header
}

// WriteHeader ignores an informational status.
func (s *stream) WriteHeader(status int) {
	r := &s.response
	if r.hasStatus || status < http.StatusOK {
		return
	}
	r.hasStatus = true
	r.fields = append(make([]hpack.HeaderField, 0, len(r.header)+1), hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for name, values := range r.header {
		if name != "Connection" && name != "Transfer-Encoding" {
			r.fields = appendFields(r.fields, name, values)
		}
	}
}

// appendFields skips invalid fields, and so the names with http.TrailerPrefix.
func appendFields(fields []hpack.HeaderField, name string, values []string) []hpack.HeaderField {
	for _, value := range values {
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
			fields = append(fields, hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	return fields
}

// listTrailers returns the trailers of both forms that http.ResponseWriter defines.
func (r *response) listTrailers() (fields []hpack.HeaderField) {
	for name, values := range r.header {
		if trailerName, hasPrefix := strings.CutPrefix(name, http.TrailerPrefix); hasPrefix {
			fields = appendFields(fields, trailerName, values)
		}
	}
	for _, declaration := range r.header["Trailer"] {
		for name := range strings.SplitSeq(declaration, ",") {
			name = strings.TrimSpace(name)
			fields = appendFields(fields, name, r.header.Values(name))
		}
	}
	return fields
}

func (s *stream) Write(data []byte) (int, error) {
	r := &s.response
	if !r.hasStatus {
		if _, hasType := s.Header()["Content-Type"]; !hasType {
			r.header.Set("Content-Type", http.DetectContentType(data))
		}
		s.WriteHeader(http.StatusOK)
	}
	if s.request.Method == http.MethodHead {
		return len(data), nil
	}
	if len(r.body)+len(data) <= maxBufferedBodyBytes {
		r.body = append(r.body, data...)
		return len(data), nil
	}
	if err := s.sendOutput(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Flush does not wait for the socket.
func (s *stream) Flush() {
	s.WriteHeader(http.StatusOK)
	_ = s.sendOutput(nil) // A failure cancels the request's context.
}

// sendOutput sends what the response has buffered, and then data.
func (s *stream) sendOutput(data []byte) error {
	s.connection.mutex.Lock()
	defer s.connection.unlockAndStartFlush()
	s.sendBufferedLocked(false)
	s.sendDataLocked(data, false)
	return s.err
}

func (s *stream) sendEndLocked(trailers []hpack.HeaderField) {
	s.sendBufferedLocked(len(trailers) == 0)
	if len(trailers) != 0 && s.waitForRoomLocked(false) {
		s.connection.writeHeadersLocked(s.id, trailers, true)
	}
}

func (s *stream) sendBufferedLocked(endsStream bool) {
	r := &s.response
	if r.fields != nil && s.waitForRoomLocked(false) {
		isOnlyFrame := endsStream && len(r.body) == 0
		s.connection.writeHeadersLocked(s.id, r.fields, isOnlyFrame)
		endsStream = endsStream && !isOnlyFrame
	}
	s.sendDataLocked(r.body, endsStream)
	r.fields, r.body = nil, r.body[:0]
}

func (s *stream) sendDataLocked(data []byte, endsStream bool) {
	c := s.connection
	if len(data) == 0 && endsStream && s.err == nil {
		_ = c.framer.WriteData(s.id, true, nil)
	}
	for len(data) != 0 && s.waitForRoomLocked(true) {
		count := min(int64(len(data)), initialFrameBytes, c.sendWindow, s.sendWindow)
		c.sendWindow -= count
		s.sendWindow -= count
		_ = c.framer.WriteData(s.id, endsStream && count == int64(len(data)), data[:count])
		data = data[count:]
	}
}

// waitForRoomLocked waits until the stream may add a frame to the output. It returns false if the stream has failed.
func (s *stream) waitForRoomLocked(needsWindow bool) bool {
	c := s.connection
	for s.err == nil && (c.output.getLength() >= fullOutputBytes || needsWindow && min(c.sendWindow, s.sendWindow) <= 0) {
		c.startFlushLocked()
		if !waitForSignal(&c.canSend, s.writeDeadline) {
			s.resetLocked(http2.ErrCodeInternal, os.ErrDeadlineExceeded)
		}
	}
	return s.err == nil
}
