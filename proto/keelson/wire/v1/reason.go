package wire

import "strings"

// Release 0.4.0 has no Response.Reason. Its nodes and clients use these parts of Response.Message, so they must not change.
const (
	QuotaMessage          = "the table exceeds its quota"
	SessionExpiredMessage = "the operation is older than the deduplication retention"
)

// ReasonError is a Reason in the chain of a client's error, for errors.Is.
type ReasonError Reason

func (e ReasonError) Error() string { return Reason(e).String() }

// ResolveReason returns the response's Reason, also if it comes from a node of release 0.4.0.
func (x *Response) ResolveReason() Reason {
	switch isOldNode := x.NodeDurationUs == 0; {
	case isOldNode && x.Code == Code_CODE_OVERLOADED && x.Message == QuotaMessage:
		return Reason_REASON_QUOTA
	case isOldNode && x.Code == Code_CODE_OUTCOME_UNKNOWN && strings.HasPrefix(x.Message, SessionExpiredMessage):
		return Reason_REASON_SESSION_EXPIRED
	default:
		return x.Reason
	}
}
