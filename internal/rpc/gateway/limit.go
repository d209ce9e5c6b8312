package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/rpc/transport"
)

const (
	maxConcurrentCalls = 8192
	// maxBodyBytes fits the largest write in base64.
	maxBodyBytes = transport.MaxClientFrameBytes
	// bodyMemoryBytes is the default of Config.BodyMemoryBytes, and freeBodyBytes the allowance of each call.
	bodyMemoryBytes = 128 << 20
	freeBodyBytes   = 8 << 10
)

var (
	errCallLimit   = fmt.Errorf("the gateway has reached its limit of %d calls in progress", maxConcurrentCalls)
	errMemoryLimit = errors.New("the gateway has reached its memory limit for the bodies of calls in progress")
)

// callState is the request body of one call, and its account with the memory budget. A call in a batch has no body, writer
// or header.
type callState struct {
	io.ReadCloser
	writer                      http.ResponseWriter
	header                      http.Header
	outcome                     outcomeField
	remoteAddress               string
	budget                      security.Memory
	readBytes, chargedBytes     int64
	holdsConnection, isMutation bool
}

type callStateKey struct{}

func getCallState(ctx context.Context) *callState {
	return ctx.Value(callStateKey{}).(*callState) // limitCall wraps every unary handler.
}

// limitCall bounds the number, the duration and the memory of unary calls.
func (g *gateway) limitCall(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength > maxBodyBytes {
			g.refuseRequest(writer, request, connect.CodeResourceExhausted,
				fmt.Errorf("request body is %d bytes; the limit is %d bytes", request.ContentLength, maxBodyBytes))
			return
		}
		if !g.callSlots.TryAcquire(1) {
			g.refuseRequest(writer, request, connect.CodeResourceExhausted, errCallLimit)
			return
		}
		defer g.callSlots.Release(1)
		state := &callState{ReadCloser: request.Body, writer: writer, remoteAddress: request.RemoteAddr}
		state.budget = g.bodyMemory.GetShare(security.GetIdentity(request.Context()))
		state.header, state.holdsConnection = request.Header, request.ProtoMajor == 1
		defer state.releaseMemory()
		// A declared length is charged at once. Otherwise concurrent bodies would use up the budget with their first
		// parts, and all fail.
		if err := state.chargeMemory(request.ContentLength); err != nil {
			g.refuseRequest(writer, request, connect.CodeResourceExhausted, errMemoryLimit)
			return
		}
		request = request.WithContext(context.WithValue(request.Context(), callStateKey{}, state))
		request.Body = state
		// Connect refuses a malformed request before any handler runs.
		state.outcome = selectOutcomeField(writer, request)
		state.outcome.setValue(outcomeAttemptNotApplied)
		next.ServeHTTP(writer, request)
	})
}

func (s *callState) Read(buffer []byte) (int, error) {
	count, err := s.ReadCloser.Read(buffer)
	s.readBytes += int64(count)
	if s.readBytes > maxBodyBytes {
		return 0, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("request body exceeds the limit of %d bytes", maxBodyBytes))
	}
	if err := s.chargeMemory(s.readBytes); err != nil {
		return 0, err
	}
	return count, err
}

// chargeMemory raises the call's account to totalBytes.
func (s *callState) chargeMemory(totalBytes int64) error {
	if due := totalBytes - freeBodyBytes - s.chargedBytes; due > 0 {
		if !s.budget.TryAcquire(due) {
			return connect.NewError(connect.CodeResourceExhausted, errMemoryLimit)
		}
		s.chargedBytes += due
	}
	return nil
}

// chargeResponse accounts for a response, and bounds how long a slow caller can hold that memory. The response reuses
// the charge of its request, or requests that fill the budget would leave no room for any response.
func (s *callState) chargeResponse(byteCount int) *connect.Error {
	if byteCount > freeBodyBytes && s.chargeMemory(int64(byteCount)) != nil {
		if s.isMutation {
			s.outcome.setValue(outcomeUnknown)
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the response was dropped: %w", errMemoryLimit))
		}
		s.outcome.setValue(outcomeNotApplied)
		return connect.NewError(connect.CodeResourceExhausted, errMemoryLimit)
	}
	if s.chargedBytes != 0 && s.writer != nil {
		// It fails only on a closed connection.
		_ = http.NewResponseController(s.writer).SetWriteDeadline(time.Now().Add(bodyTimeout))
	}
	return nil
}

func (s *callState) releaseMemory() {
	if s.chargedBytes != 0 {
		s.budget.Release(s.chargedBytes)
		s.chargedBytes = 0
	}
}
