// Package wire holds the messages of the native protocol and of the disk formats.
package wire

import "strings"

// IsReadOnlyMethod reports whether the method of an Invocation changes no state. By convention those are the methods
// whose names start with Get, List, Describe or Verify.
func IsReadOnlyMethod(method string) bool {
	return strings.HasPrefix(method, "Get") || strings.HasPrefix(method, "List") || strings.HasPrefix(method, "Describe") ||
		strings.HasPrefix(method, "Verify")
}

// IsMutation reports whether the request may change state.
func (x *Request) IsMutation() bool {
	return x.Write != nil || x.Call != nil || x.Send != nil ||
		x.Admin != nil && !IsReadOnlyMethod(x.Admin.Method) || x.Workflow != nil && !IsReadOnlyMethod(x.Workflow.Method)
}

// GetCallerRequestID returns the caller-supplied request ID of the body, or "".
func (x *Request) GetCallerRequestID() string {
	switch {
	case x.Write != nil:
		return x.Write.RequestId
	case x.Call != nil:
		return x.Call.RequestId
	default:
		return x.Send.GetRequestId()
	}
}

// GetRoutingKey returns the table name and the partition key in the body. found is false if the body has none.
func (x *Request) GetRoutingKey() (table, partitionKey string, found bool) {
	switch {
	case x.Get != nil:
		return x.Get.Table, x.Get.PartitionKey, true
	case x.Scan != nil:
		return x.Scan.Table, x.Scan.PartitionKey, true
	case x.Write != nil:
		return x.Write.Table, x.Write.PartitionKey, true
	case x.Call != nil:
		return x.Call.Table, x.Call.Id, true
	case x.Send != nil:
		return x.Send.Table, x.Send.Id, true
	}
	return "", "", false
}
