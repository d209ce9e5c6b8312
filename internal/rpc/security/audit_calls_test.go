package security

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDenialRecordsAreLimitedAndDestructiveRecordsAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		auditor := NewCallAuditor()
		get := &wire.Request{Get: &keelsonv1.GetRequest{}}
		for index := range deniedRecordBurst + 7 {
			record := auditor.MakeRequestRecord(Caller{}, get, "", ErrPermissionDenied)
			if (record != nil) != (index < deniedRecordBurst) {
				t.Fatalf("denial %d has the record %v", index, record)
			}
		}
		longText := strings.Repeat("x", 1<<20)
		body := requireValue((&keelsonv1.CancelRequest{Type: longText, Id: longText, Delete: true}).MarshalVT())
		cancel := &wire.Request{Workflow: &wire.Invocation{Method: "Cancel", Body: body}}
		text := fmt.Sprint(auditor.MakeRequestRecord(Caller{}, cancel, longText, nil))
		if len(text) > 4<<10 || !strings.Contains(text, "delete=true") {
			t.Fatalf("the record of the cancellation has %d bytes: %.200s", len(text), text)
		}
		time.Sleep(time.Second)
		text = fmt.Sprint(auditor.MakeRequestRecord(Caller{}, get, "", ErrPermissionDenied))
		if !strings.Contains(text, "method Get omitted_denials 7 table default") {
			t.Fatalf("the record after the omitted denials is %s", text)
		}
	})
}
