package gateway

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/limits"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// selectMetadata returns the metadata of the body, or without any the headers of W3C Trace Context. A proxy may have added
// those, so they are dropped and not refused if they are invalid as metadata.
func selectMetadata(ctx context.Context, metadata map[string]string) map[string]string {
	header := getCallState(ctx).header
	parent := header.Get("Traceparent")
	if len(metadata) > 0 || parent == "" {
		return metadata
	}
	traced := map[string]string{"traceparent": parent}
	if state := header.Values("Tracestate"); len(state) > 0 {
		traced["tracestate"] = strings.Join(state, ",")
	}
	if limits.ValidateMetadata(traced) != nil {
		return nil
	}
	return traced
}

// checkMemberCount is wire.CheckWriteFields for the JSON of a call or a message. The input is base64, and the other strings of a
// valid request together have fewer than wire.MaxWriteFields colons.
func checkMemberCount(data []byte, message any) error {
	switch message.(type) {
	case *keelsonv1.CallRequest, *keelsonv1.SendRequest:
		if count := bytes.Count(data, []byte(":")); count > wire.MaxWriteFields {
			return fmt.Errorf("request has up to %d JSON members; the limit is %d metadata entries", count, limits.MaxMetadataEntries)
		}
	}
	return nil
}
