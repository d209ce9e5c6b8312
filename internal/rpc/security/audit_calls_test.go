package security

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestDenialRecordsAreLimitedAndDestructiveRecordsAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		auditor := NewCallAuditor(slog.New(slog.NewTextHandler(&log, nil)))
		auditRequest := func(request *wire.Request, table string, denial error) (record string) {
			log.Reset()
			if err := auditor.AuditRequest(Caller{}, request, table, denial); !errors.Is(err, denial) {
				t.Fatalf("the result is %v, expected %v", err, denial)
			}
			return log.String()
		}
		get := &wire.Request{Get: &keelsonv1.GetRequest{}}
		for index := range deniedRecordBurst + 7 {
			record := auditRequest(get, "", ErrPermissionDenied)
			if (record != "") != (index < deniedRecordBurst) {
				t.Fatalf("denial %d has the record %v", index, record)
			}
		}
		longText := strings.Repeat("x", 1<<20)
		body := requireValue((&keelsonv1.CancelRequest{Type: longText, Id: longText, Delete: true}).MarshalVT())
		cancel := &wire.Request{Workflow: &wire.Invocation{Method: "Cancel", Body: body}}
		text := auditRequest(cancel, longText, nil)
		if len(text) > 4<<10 || !strings.Contains(text, "delete=true") {
			t.Fatalf("the record of the cancellation has %d bytes: %.200s", len(text), text)
		}
		time.Sleep(time.Second)
		text = auditRequest(get, "", ErrPermissionDenied)
		if !strings.Contains(text, `method=Get table=default request="" omitted_denials=7`) {
			t.Fatalf("the record after the omitted denials is %s", text)
		}
	})
}

func TestDeniedAdminCallsShareLimitOfDenials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		auditor := NewCallAuditor(slog.New(slog.NewTextHandler(&log, nil)))
		caller := Caller{Identity: &Identity{Grants: []Grant{{RoleReader, "other"}}}}
		for range deniedRecordBurst + 7 {
			checkErrorText(t, auditor.AuditAdmin(caller, &wire.Invocation{Method: "GetStatus"}), "permission denied")
		}
		time.Sleep(time.Second)
		auditor.AuditDenial(caller, "Get")
		if count := strings.Count(log.String(), "\n"); count != deniedRecordBurst+1 || !strings.HasSuffix(log.String(), "omitted_denials=7\n") {
			t.Fatalf("the log has %d records, expected %d and 7 omitted ones", count, deniedRecordBurst+1)
		}
	})
}
