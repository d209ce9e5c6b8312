package backupserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/backup/coordinator"
	"github.com/dilworth-freight/keelson/internal/backup/repository"
	"github.com/dilworth-freight/keelson/internal/dataplane/kv"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// With defaultInterval, a backup that takes up to a minute loses at most 5 minutes.
	defaultInterval = 4 * time.Minute
	defaultKeep     = 7 * 24 * time.Hour
	maxSeconds      = 100 * 365 * 24 * 60 * 60
	backupsPerPage  = 500
)

// errOutcomeUnknown is the code of a call whose earlier attempts may have been applied and forgotten.
const errOutcomeUnknown client.Code = "outcome_unknown"

var wireCodes = map[client.Code]wire.Code{
	client.ErrConditionFailed: wire.Code_CODE_FAILED_PRECONDITION, client.ErrInvalidArgument: wire.Code_CODE_INVALID_ARGUMENT,
	client.ErrNotFound: wire.Code_CODE_NOT_FOUND, client.ErrAlreadyExists: wire.Code_CODE_ALREADY_EXISTS,
	client.ErrResourceExhausted: wire.Code_CODE_RESOURCE_EXHAUSTED, client.ErrDataLoss: wire.Code_CODE_DATA_LOSS,
	errOutcomeUnknown: wire.Code_CODE_OUTCOME_UNKNOWN,
}

type adminHandler func(*Service, context.Context, *wire.Invocation) ([]byte, error)

// adminHandlers has the methods of keelsonv1.AdminService that a node serves instead of the manager.
var adminHandlers = map[string]adminHandler{
	"ListBackups": makeHandler((*Service).listBackups), "VerifyBackup": makeHandler((*Service).verifyPage),
	"DeleteBackups": makeHandler((*Service).deleteBackups), "RestoreBackup": (*Service).requestRestore,
	"CreateBackup": (*Service).forwardTableCall, "SetBackupSchedule": (*Service).forwardTableCall,
	"GetBackupStatus": (*Service).forwardTableCall, "CancelBackup": (*Service).forwardTableCall,
}

func (s *Service) serveAdminCall(ctx context.Context, invocation *wire.Invocation) *wire.Response {
	body, err := adminHandlers[invocation.Method](s, ctx, invocation)
	if err == nil {
		return &wire.Response{Body: body}
	}
	failure := classifyError(err)
	if errors.Is(err, wire.ReasonError(wire.Reason_REASON_SESSION_EXPIRED)) {
		// The manager refuses every further attempt, and each one of a restore would claim versions first.
		return kv.MakeError(wire.Code_CODE_OUTCOME_UNKNOWN, failure.Message)
	} else if client.IsOutcomeUnknown(err) {
		return kv.MakeError(wire.Code_CODE_INTERRUPTED, failure.Message)
	}
	return kv.MakeError(cmp.Or(wireCodes[failure.Code], wire.Code_CODE_UNAVAILABLE), failure.Message)
}

// tableRequest is a request that the coordinator of its table serves.
type tableRequest interface {
	repository.Message
	GetTable() string
}

func decodeTableRequest(method string, body []byte) (request tableRequest, _ error) {
	switch method {
	case "CreateBackup":
		request = &keelsonv1.CreateBackupRequest{}
	case "SetBackupSchedule":
		request = &keelsonv1.SetBackupScheduleRequest{}
	case "GetBackupStatus":
		request = &keelsonv1.GetBackupStatusRequest{}
	case "CancelBackup":
		request = &keelsonv1.CancelBackupRequest{}
	case "RestoreBackup":
		request = &keelsonv1.RestoreBackupRequest{}
	default:
		return nil, repository.NewError(client.ErrInvalidArgument, "unknown admin method %.64q", method)
	}
	return request, decodeRequest(body, request)
}

func (s *Service) forwardTableCall(ctx context.Context, invocation *wire.Invocation) ([]byte, error) {
	request, err := decodeTableRequest(invocation.Method, invocation.Body)
	if err != nil {
		return nil, err
	}
	repositoryID, err := s.prepareTableRequest(ctx, request)
	if err != nil {
		return nil, markFinal(err)
	}
	result, err := s.sendTask(ctx, request.GetTable(), makeControlTask(invocation, request, repositoryID))
	return result.GetAdminBody(), err
}

func makeControlTask(invocation *wire.Invocation, request tableRequest, repositoryID uint64) *wire.BackupTask {
	task := &wire.BackupTask{
		Type: wire.BackupTask_TYPE_CONTROL, RepositoryId: repositoryID,
		AdminMethod: invocation.Method, AdminBody: mustMarshal(request),
	}
	if session := invocation.Session; session != nil {
		task.CallHash = xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, session.Sequence), session.Id)
	}
	return task
}

// prepareTableRequest validates request, sets its defaults, and creates the repository that it names.
func (s *Service) prepareTableRequest(ctx context.Context, request tableRequest) (repositoryID uint64, err error) {
	var location *keelsonv1.BackupLocation
	var longestSeconds uint64
	switch request := request.(type) {
	case *keelsonv1.CreateBackupRequest:
		location, longestSeconds = request.Location, request.KeepSeconds
	case *keelsonv1.SetBackupScheduleRequest:
		if request.Location == nil {
			return 0, nil
		}
		if limit := uint64(coordinator.MaxVerifyInterval / time.Second); request.VerifyIntervalSeconds > limit {
			return 0, repository.NewError(client.ErrInvalidArgument,
				"verify_interval_seconds is %d; the limit is %d", request.VerifyIntervalSeconds, limit)
		}
		request.IntervalSeconds = cmp.Or(request.IntervalSeconds, uint64(defaultInterval/time.Second))
		request.KeepSeconds = cmp.Or(request.KeepSeconds, uint64(defaultKeep/time.Second))
		location, longestSeconds = request.Location, max(request.KeepSeconds, request.IntervalSeconds)
	default:
		return 0, nil
	}
	if longestSeconds > maxSeconds {
		return 0, repository.NewError(client.ErrInvalidArgument,
			"keep_seconds or interval_seconds is %d; the limit is %d", longestSeconds, uint64(maxSeconds))
	}
	_, repositoryID, err = s.connectRepository(ctx, location, true)
	return repositoryID, err
}

// markFinal keeps a client from repeating a call whose repository is inaccessible, so that its caller sees the cause.
func markFinal(err error) error {
	if failure := classifyError(err); failure.Code == client.ErrUnavailable {
		return &client.Error{Code: client.ErrConditionFailed, Message: failure.Message}
	}
	return err
}

func decodeRequest(body []byte, request repository.Message) error {
	if err := request.UnmarshalVT(body); err != nil {
		return repository.NewError(client.ErrInvalidArgument, "malformed admin request: %v", err)
	}
	return nil
}

func makeHandler[Request any, Pointer interface {
	*Request
	repository.Message
}, Response repository.Message](handle func(*Service, context.Context, Pointer) (Response, error)) adminHandler {
	return func(s *Service, ctx context.Context, invocation *wire.Invocation) ([]byte, error) {
		request := Pointer(new(Request))
		if err := decodeRequest(invocation.Body, request); err != nil {
			return nil, err
		}
		response, err := handle(s, ctx, request)
		if err != nil {
			return nil, err
		}
		return response.MarshalVT()
	}
}

func (s *Service) listBackups(
	ctx context.Context, request *keelsonv1.ListBackupsRequest,
) (*keelsonv1.ListBackupsResponse, error) {
	source, err := s.openRepository(ctx, request.Location, false)
	if err == nil {
		_, err = source.ReadHeader(ctx)
	}
	if err != nil {
		return nil, markFinal(err)
	}
	var first repository.BackupID
	if request.PageToken != "" {
		if first, err = repository.ParseBackupID(request.PageToken); err != nil {
			return nil, repository.NewError(client.ErrInvalidArgument, "page_token did not come from a response of ListBackups")
		}
	}
	backups, err := source.ListPage(ctx, request.Table, first, backupsPerPage+1)
	if err != nil {
		return nil, err
	}
	response := &keelsonv1.ListBackupsResponse{}
	if len(backups) > backupsPerPage {
		backups, response.NextPageToken = backups[:backupsPerPage], backups[backupsPerPage].String()
	}
	summaries, problems, err := source.ReadCompleteSummaries(ctx, backups)
	for _, summary := range summaries {
		if summary != nil {
			response.Backups = append(response.Backups, summary.Backup)
		}
	}
	response.Problems = problems
	return response, err
}
