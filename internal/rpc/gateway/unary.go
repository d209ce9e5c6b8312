package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
)

const (
	// grpcPrefixBytes is a compression flag and a length.
	grpcPrefixBytes = 5
	// maxPooledBufferBytes keeps the pool from holding large bodies outside the memory budget.
	maxPooledBufferBytes = 64 << 10
)

var (
	messageBuffers = sync.Pool{New: func() any { return new(make([]byte, grpcPrefixBytes, 1<<10)) }}
	grpcStatusOK   = []string{"0"}
	timeoutUnits   = map[byte]time.Duration{
		'H': time.Hour, 'M': time.Minute, 'S': time.Second, 'm': time.Millisecond, 'u': time.Microsecond, 'n': time.Nanosecond,
	}
)

// unaryHandler serves the uncompressed binary gRPC calls of one frequent method without Connect, whose streams and header
// copies cost as much as forwarding the call (journal/gateway.md). Connect still encodes the errors.
type unaryHandler[Request, Response any] struct {
	method func(context.Context, *Request) (*Response, error)
	// general is Connect's handler of the method, for all other requests.
	general http.Handler
}

func newUnaryHandler[Request, Response any](method func(context.Context, *Request) (*Response, error), general http.Handler) http.Handler {
	return unaryHandler[Request, Response]{method, general}
}

func (h unaryHandler[Request, Response]) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	contentType := request.Header["Content-Type"]
	isGRPC := len(contentType) == 1 && (contentType[0] == "application/grpc" || contentType[0] == "application/grpc+proto")
	timeout, isTimeoutValid := parseGRPCTimeout(request.Header["Grpc-Timeout"])
	if !isGRPC || !isTimeoutValid || request.ProtoMajor != 2 || request.Method != http.MethodPost || request.Header["Grpc-Encoding"] != nil {
		h.general.ServeHTTP(writer, request)
		return
	}
	ctx := request.Context()
	if timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	var message Request
	var response *Response
	err := readGRPCMessage(getCallState(ctx), &message)
	if err == nil {
		response, err = h.method(ctx, &message)
	}
	if err == nil {
		writer.Header()["Content-Type"] = contentType
		err = writeGRPCMessage(writer, response)
	}
	if err != nil {
		_ = errorWriter.Write(writer, request, err) // It fails only if the caller is gone.
	}
}

// parseGRPCTimeout returns 0 if there is no value.
func parseGRPCTimeout(values []string) (_ time.Duration, isValid bool) {
	if len(values) != 1 || values[0] == "" {
		return 0, len(values) == 0
	}
	unitIndex := len(values[0]) - 1
	unit := timeoutUnits[values[0][unitIndex]]
	count, err := strconv.ParseUint(values[0][:unitIndex], 10, 32)
	if err != nil || unit == 0 || count == 0 {
		return 0, false
	}
	return min(time.Duration(count), maxCallTimeout/unit+1) * unit, true
}

// readGRPCMessage requires that body holds exactly one message.
func readGRPCMessage(body *callState, message any) error {
	buffer := messageBuffers.Get().(*[]byte)
	defer releaseMessageBuffer(buffer)
	prefix := (*buffer)[:grpcPrefixBytes]
	if _, err := io.ReadFull(body, prefix); err != nil {
		return convertBodyError(err)
	}
	if prefix[0] != 0 {
		return convertBodyError(fmt.Errorf("the flags are %#x without a Grpc-Encoding header", prefix[0]))
	}
	size := int64(binary.BigEndian.Uint32(prefix[1:]))
	if size > maxBodyBytes {
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("message is %d bytes; the limit is %d bytes", size, maxBodyBytes))
	}
	if err := body.chargeMemory(size); err != nil {
		return err
	}
	// The additional byte finds the end of the body.
	*buffer = slices.Grow((*buffer)[:0], int(size)+1)[:size+1]
	if _, err := io.ReadFull(body, (*buffer)[:size]); err != nil {
		return convertBodyError(err)
	}
	if _, err := io.ReadFull(body, (*buffer)[size:]); err == nil {
		return connect.NewError(connect.CodeUnimplemented, errors.New("unary request has several messages"))
	} else if !errors.Is(err, io.EOF) {
		return convertBodyError(err)
	}
	return convertBodyError(binaryCodec{}.Unmarshal((*buffer)[:size], message))
}

func convertBodyError(err error) error {
	if _, hasCode := errors.AsType[*connect.Error](err); hasCode || err == nil {
		return err
	}
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("read the request message: %w", err))
}

func writeGRPCMessage(writer http.ResponseWriter, message any) (err error) {
	buffer := messageBuffers.Get().(*[]byte)
	defer releaseMessageBuffer(buffer)
	if *buffer, err = (binaryCodec{}).MarshalAppend((*buffer)[:grpcPrefixBytes], message); err != nil {
		return err
	}
	(*buffer)[0] = 0
	binary.BigEndian.PutUint32((*buffer)[1:], uint32(len(*buffer)-grpcPrefixBytes))
	if _, err := writer.Write(*buffer); err != nil {
		return err
	}
	writer.Header()[http.TrailerPrefix+"grpc-status"] = grpcStatusOK
	return nil
}

func releaseMessageBuffer(buffer *[]byte) {
	if size := cap(*buffer); size >= grpcPrefixBytes && size <= maxPooledBufferBytes {
		messageBuffers.Put(buffer)
	}
}
