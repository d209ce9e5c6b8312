package client

import (
	"errors"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Code classifies an Error. Its value is the name of the corresponding gRPC status. A Code is an error itself, so that
// errors.Is(err, client.ErrConditionFailed) tests for it.
type Code string //nolint:errname // It is the type of a field first, and an errors.Is target second.

func (c Code) Error() string { return string(c) }

// After these codes the operation has applied nothing. With a request ID, ErrResourceExhausted and ErrDataLoss have
// Error.OutcomeUnknown set, because an earlier operation may have applied that ID.
const (
	// ErrConditionFailed means that a condition did not hold, or that the state does not allow the operation.
	ErrConditionFailed Code = "failed_precondition"
	ErrInvalidArgument Code = "invalid_argument"
	ErrNotFound        Code = "not_found"
	// ErrAlreadyExists has one exception, with Error.OutcomeUnknown set: the request was applied, and its reply has been
	// purged or cannot be decoded.
	ErrAlreadyExists Code = "already_exists"
	// ErrResourceExhausted means a full disk, a full inbox or a lasting overload.
	ErrResourceExhausted Code = "resource_exhausted"
	ErrPermissionDenied  Code = "permission_denied"
	// ErrUnauthenticated means that the nodes refused the connection: for its credentials, its wire version or its
	// cluster ID.
	ErrUnauthenticated Code = "unauthenticated"
	// ErrHandlerFailed means that a workflow handler returned an error.
	ErrHandlerFailed Code = "aborted"
	// ErrDataLoss means that the operation needs a key range that is damaged on every replica.
	ErrDataLoss Code = "data_loss"
)

// After these codes Error.OutcomeUnknown says whether the operation may have been applied.
const (
	ErrUnavailable      Code = "unavailable"
	ErrDeadlineExceeded Code = "deadline_exceeded"
	// ErrCanceled means that the context was canceled or the client was closed.
	ErrCanceled Code = "canceled"
)

var codesByWireCode = map[wire.Code]Code{
	wire.Code_CODE_FAILED_PRECONDITION: ErrConditionFailed,
	wire.Code_CODE_INVALID_ARGUMENT:    ErrInvalidArgument,
	wire.Code_CODE_NOT_FOUND:           ErrNotFound,
	wire.Code_CODE_ALREADY_EXISTS:      ErrAlreadyExists,
	wire.Code_CODE_RESOURCE_EXHAUSTED:  ErrResourceExhausted,
	wire.Code_CODE_PERMISSION_DENIED:   ErrPermissionDenied,
	wire.Code_CODE_DATA_LOSS:           ErrDataLoss,
	wire.Code_CODE_HANDLER_FAILED:      ErrHandlerFailed,
}

// Error is the error of every failed operation.
type Error struct {
	Code    Code
	Message string
	// OutcomeUnknown is true if the operation may have been applied, or may still be. That includes an earlier
	// operation with the same request ID, after an outage, ErrResourceExhausted or ErrDataLoss.
	OutcomeUnknown bool
	cause          error
	reason         wire.Reason
}

func (e *Error) Error() string {
	if e.OutcomeUnknown && e.Code != ErrAlreadyExists {
		return string(e.Code) + " (outcome unknown): " + e.Message
	}
	return string(e.Code) + ": " + e.Message
}

// Unwrap returns the Code and, if the context ended the operation, the context's error.
func (e *Error) Unwrap() []error {
	switch {
	case e.cause != nil:
		return []error{e.Code, e.cause}
	case e.reason != wire.Reason_REASON_UNSPECIFIED:
		return []error{e.Code, wire.ReasonError(e.reason)}
	default:
		return []error{e.Code}
	}
}

// IsOutcomeUnknown reports whether err is the error of an operation that may have been applied.
func IsOutcomeUnknown(err error) bool {
	failure, found := errors.AsType[*Error](err)
	return found && failure.OutcomeUnknown
}

// GetCode returns the Code of err, or "" if err does not wrap an *Error.
func GetCode(err error) Code {
	if failure, found := errors.AsType[*Error](err); found {
		return failure.Code
	}
	return ""
}
