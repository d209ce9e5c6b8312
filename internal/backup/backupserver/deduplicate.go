package backupserver

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A paused node can execute an attempt of an admin call long after another attempt has succeeded. The manager binds all
// attempts to one table ID, and that table's control record lists the calls that it has applied.

const (
	// maxRecordedCallCount bounds wire.BackupControl.Calls.
	maxRecordedCallCount = 4096
	// A call continues without a manager after 1/bindTimeoutDivisor of its timeout, and at most maxBindTimeout.
	bindTimeoutDivisor, maxBindTimeout = 3, 20 * time.Second
)

func computeCallHash(session *wire.Session) uint64 {
	if session == nil {
		return 0
	}
	return xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, session.Sequence), session.Id)
}

// invokeTableMethod runs "BindTable" or "CreateTable" at most once for session.
func (s *Service) invokeTableMethod(
	ctx context.Context, session *wire.Session, method string, request *keelsonv1.CreateTableRequest,
) (*keelsonv1.TableInfo, error) {
	connected, err := s.config.GetClient()
	if err != nil {
		return nil, err
	}
	response := &keelsonv1.CreateTableResponse{}
	body, err := connected.InvokeAdminInSession(ctx, session, method, mustMarshal(request))
	if err == nil {
		err = response.UnmarshalVT(body)
	}
	return response.Table, err
}

// bindTable returns the table as the first attempt of session has seen it. It returns nil if there is none, or no manager answers.
func (s *Service) bindTable(ctx context.Context, session *wire.Session, name string) *keelsonv1.TableInfo {
	if session == nil || s.config.GetClusterVersion() < id.ClusterVersion4 {
		return nil
	}
	// The caller's next request reports a missing table or manager.
	table, _ := s.invokeTableMethod(ctx, session, "BindTable", &keelsonv1.CreateTableRequest{Name: routing.ResolveTableName(name)})
	return table
}

// parseTableID returns 0 if table is nil.
func parseTableID(table *keelsonv1.TableInfo) (uint64, error) {
	if table == nil {
		return 0, nil
	}
	return strconv.ParseUint(table.Id, 16, id.TableBits)
}

// recordCall takes the job that ran after or else before the call, or nil.
func (c controlCall) recordCall(hash uint64, record *wire.BackupJobRecord) {
	if calls := c.control.Calls; hash != 0 {
		added := &wire.BackupCall{Hash: hash, JobNumber: record.GetJob().GetNumber()}
		c.control.Calls = append(calls[max(len(calls)+1-maxRecordedCallCount, 0):], added)
	}
}

// repeatResponse answers a further attempt of recorded.
func (c controlCall) repeatResponse(request *wire.BackupTask, recorded *wire.BackupCall) ([]byte, error) {
	if request.AdminMethod == "SetBackupSchedule" {
		return invokeHandler(request.AdminBody, func(schedule *keelsonv1.SetBackupScheduleRequest) (*keelsonv1.SetBackupScheduleResponse, error) {
			return &keelsonv1.SetBackupScheduleResponse{Schedule: describeSchedule(schedule)}, nil
		})
	}
	var described *keelsonv1.BackupJob
	index := slices.IndexFunc(c.control.Jobs, func(record *wire.BackupJobRecord) bool { return record.Job.Number == recorded.JobNumber })
	if index >= 0 {
		described = c.control.Jobs[index].Job
	} else if recorded.JobNumber != 0 {
		return nil, repository.NewError(client.ErrConditionFailed,
			"an earlier attempt of this call has acted on job %d, which table %q no longer lists", recorded.JobNumber, c.table.Name)
	}
	switch request.AdminMethod {
	case "CreateBackup":
		return mustMarshal(&keelsonv1.CreateBackupResponse{Job: described}), nil
	case "CancelBackup":
		return mustMarshal(&keelsonv1.CancelBackupResponse{Job: described}), nil
	case "RestoreBackup":
		return mustMarshal(&keelsonv1.RestoreBackupResponse{Table: c.table.Name, Job: described}), nil
	default:
		return nil, makeUnknownMethodError(request.AdminMethod)
	}
}
