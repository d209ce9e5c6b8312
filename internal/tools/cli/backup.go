package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/backup/repository"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const backupDescription = `Back up and restore tables.

URL is file:///PATH, which every node must have mounted, or s3://BUCKET/PREFIX?region=REGION. For an S3-compatible
server, add &endpoint=https://HOST:PORT. The nodes take credentials from their own environment.`

func newBackupCommand(connection *connectionFlags) *cobra.Command {
	command := newParentCommand("backup", "Back up and restore tables",
		newBackupCreateCommand(connection), newBackupListCommand(connection), newBackupVerifyCommand(connection),
		newBackupRestoreCommand(connection), newBackupScheduleCommand(connection), newBackupUnscheduleCommand(connection),
		newBackupStatusCommand(connection), newBackupCancelCommand(connection), newBackupDeleteCommand(connection))
	command.Long = backupDescription
	return command
}

// withLocation adds --key-file to a command whose argument is a URL, and sets its RunE.
func (c *connectionFlags) withLocation(
	command *cobra.Command, run func(*commandSession, *keelsonv1.BackupLocation) error,
) *cobra.Command {
	keyFile := command.Flags().String("key-file", "",
		"encryption key: a `file` of 64 hexadecimal digits, as from \"openssl rand -hex 32\"")
	command.Args = requireArguments
	command.RunE = c.withSession(func(s *commandSession, arguments []string) error {
		location := &keelsonv1.BackupLocation{Url: arguments[0]}
		if command.Flags().Changed("key-file") {
			content, err := os.ReadFile(*keyFile)
			if err != nil {
				return fmt.Errorf("--key-file: %w", err)
			}
			location.EncryptionKey, err = hex.DecodeString(strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF")))
			if err != nil || len(location.EncryptionKey) != repository.KeyBytes {
				return newUsageError("--key-file %s must hold %d hexadecimal digits", *keyFile, 2*repository.KeyBytes)
			}
		}
		return run(s, location)
	})
	return command
}

// addSecondsFlag adds a flag for a duration of whole seconds.
func addSecondsFlag(command *cobra.Command, seconds *uint64, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		duration, err := model.ParseDuration(text)
		if err != nil || duration <= 0 || time.Duration(duration)%time.Second != 0 {
			return errors.New("expected a positive duration of whole seconds, such as 30s, 5m or 7d")
		}
		*seconds = uint64(time.Duration(duration) / time.Second)
		return nil
	})
}

func newBackupCreateCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "create URL", Short: "Back up a table; only changes since its last backup at URL are uploaded",
		Example: "  keelson backup create file:///mnt/backups --table shipments",
	}
	request := &keelsonv1.CreateBackupRequest{}
	addSecondsFlag(command, &request.KeepSeconds, "keep",
		"afterwards, delete the table's backups at URL that are older than this `duration`")
	command.Flags().BoolVar(&request.Full, "full", false,
		"upload everything again, and take URL over from an earlier table or a copy")
	command.Flags().BoolVar(&request.Verify, "verify", false,
		"read every object of the new backup, instead of a share of the earlier ones")
	mustWait := addWaitFlag(command)
	return connection.withLocation(command, func(s *commandSession, location *keelsonv1.BackupLocation) error {
		request.Table, request.Location = s.table, location
		response, err := invokeMethod(s, s.admin.CreateBackup, request)
		if err != nil {
			return err
		}
		if !*mustWait {
			return s.printResult(response, "Started job %d; `keelson backup status` shows its progress", response.Job.Number)
		}
		if response.Job, err = s.waitForBackupJob(s.table, response.Job); err != nil {
			return err
		}
		return s.printResult(response, "Created backup %s of table %q; uploaded %s",
			response.Job.BackupId, s.table, humanize.IBytes(response.Job.TransferredBytes))
	})
}

// waitForBackupJob returns the job once it has succeeded. It outlasts a failover of the job's coordinator.
func (s *commandSession) waitForBackupJob(table string, job *keelsonv1.BackupJob) (*keelsonv1.BackupJob, error) {
	err := s.waitUntil(func() (waitState, error) {
		state := waitState{totalCount: 100}
		status, err := invokeMethod(s, s.admin.GetBackupStatus, &keelsonv1.GetBackupStatusRequest{Table: table})
		index := slices.IndexFunc(status.GetJobs(), func(listed *keelsonv1.BackupJob) bool {
			// A forced recovery can reuse a number, and a later table with the name does.
			return listed.TableId == job.TableId && listed.Number == job.Number && listed.Url == job.Url
		})
		switch {
		case err != nil && getExitCode(err) == exitUnavailable:
			state.blockers = []string{err.Error()}
		case err != nil:
			return state, err
		case index < 0:
			return state, fmt.Errorf("table %q no longer lists job %d, or has been dropped and created again; see `keelson backup list`",
				table, job.Number)
		default:
			job = status.Jobs[index]
		}
		state.description, state.doneCount = "Transferred "+humanize.IBytes(job.TransferredBytes), int(100*job.Progress)
		state.done = job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_SUCCEEDED
		switch {
		case job.Queued:
			state.blockers = append(state.blockers, "an earlier job of the table is running")
		case job.Error == "":
		case job.State == keelsonv1.BackupJobState_BACKUP_JOB_STATE_RUNNING:
			state.blockers = append(state.blockers, job.Error)
		case job.Restore && state.done:
			s.command.PrintErrln("Warning: " + escapeText(job.Error))
		case job.Restore:
			return state, fmt.Errorf("the restore has failed: %s\nTable %q serves nothing. Repeat the command to resume, or drop the table",
				job.Error, table)
		case state.done:
			return state, errors.New(job.Error)
		case job.BackupId == "": // The job has not claimed its URL, so there is nothing to resume.
			return state, fmt.Errorf("the backup has failed: %s", job.Error)
		default:
			return state, fmt.Errorf("the backup has failed: %s\nRepeat the command to resume", job.Error)
		}
		return state, nil
	})
	return job, err
}

// getExplicitTable returns "" unless the user has given --table.
func (s *commandSession) getExplicitTable() string {
	if s.command.Flags().Changed("table") {
		return s.table
	}
	return ""
}

const backupIDUsage = "the backup's `ID`; by default the newest one, of --table if URL has several tables"

func newBackupRestoreCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "restore URL", Short: "Create a table from a backup, with its workflows paused; --table gives it another name",
		Example: "  keelson backup restore file:///mnt/backups\n  keelson backup restore file:///mnt/backups --table shipments-copy",
	}
	request := &keelsonv1.RestoreBackupRequest{}
	command.Flags().StringVar(&request.BackupId, "backup", "", backupIDUsage)
	command.Flags().Uint32Var(&request.ReplicaCount, "replicas", 0, "replica count; by default that of the original")
	mustWait := addWaitFlag(command)
	return connection.withLocation(command, func(s *commandSession, location *keelsonv1.BackupLocation) error {
		request.Table, request.Location = s.getExplicitTable(), location
		response, err := invokeMethod(s, s.admin.RestoreBackup, request)
		if err != nil {
			return err
		}
		if !*mustWait {
			return s.printResult(response, "Started the restore; `keelson backup status --table %s` shows its progress",
				response.Table)
		}
		if response.Job, err = s.waitForBackupJob(response.Table, response.Job); err != nil {
			return err
		}
		table, err := s.waitForTable(&keelsonv1.TableInfo{Name: response.Table, Id: response.Job.TableId},
			"Partitions that serve", (*keelsonv1.TableInfo).GetPartitionsUpdating)
		if err != nil {
			return markPartlyApplied(err)
		}
		if table.Settings.GetRestoring() {
			return fmt.Errorf("a manager rebuild has lost the end of the restore of table %q; repeat the command to resume", table.Name)
		}
		return s.printResult(response,
			"Restored table %q as of %s, from backup %s of table %q. "+
				"Its workflows are paused until `keelson table resume-workflows %[1]s`, and it has no backup schedule or subscription",
			response.Table, formatBackupTime(response.Backup), response.Backup.Id, response.Backup.Table)
	})
}

func formatBackupTime(backup *keelsonv1.Backup) string {
	return backup.Time.AsTime().Format(time.RFC3339)
}

func newBackupListCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "list URL", Short: "List the backups at URL, oldest first",
		Example: "  keelson backup list file:///mnt/backups", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, arguments []string) error {
			request := &keelsonv1.ListBackupsRequest{Location: &keelsonv1.BackupLocation{Url: arguments[0]}, Table: s.getExplicitTable()}
			listed := &keelsonv1.ListBackupsResponse{}
			for hasMore := true; hasMore; hasMore = request.PageToken != "" {
				page, err := invokeMethod(s, s.admin.ListBackups, request)
				if err != nil {
					return err
				}
				listed.Backups, listed.Problems = append(listed.Backups, page.Backups...), append(listed.Problems, page.Problems...)
				request.PageToken = page.NextPageToken
			}
			listed.Backups = slices.DeleteFunc(listed.Backups, func(backup *keelsonv1.Backup) bool {
				return backup.Table != cmp.Or(s.getExplicitTable(), backup.Table)
			})
			slices.SortStableFunc(listed.Backups, func(a, b *keelsonv1.Backup) int {
				return a.Time.AsTime().Compare(b.Time.AsTime())
			})
			rows := [][]any{{"ID", "TABLE", "TIME", "PARTITIONS", "SIZE", "UPLOADED", "ENCRYPTED", "VERIFIED SINCE"}}
			for _, backup := range listed.Backups {
				verifiedSince := ""
				if backup.VerifiedSince != nil {
					verifiedSince = backup.VerifiedSince.AsTime().Format(time.RFC3339)
				}
				rows = append(rows, []any{backup.Id, backup.Table, formatBackupTime(backup), backup.PartitionCount,
					humanize.IBytes(backup.TotalBytes), humanize.IBytes(backup.UploadedBytes), backup.Encrypted, verifiedSince})
			}
			return errors.Join(s.printTable(listed, rows), joinProblems(listed.Problems))
		}),
	}
}

func newBackupDeleteCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "delete URL", Short: "Delete all backups of a table that this cluster does not have, or those from before a takeover",
		Example: "  keelson backup delete file:///mnt/backups --newest-backup 3f9a0c51e2-0000000042",
	}
	request := &keelsonv1.DeleteBackupsRequest{}
	command.Flags().StringVar(&request.BackupId, "newest-backup", "", "the `ID` of the table's newest backup, or of the last one before the takeover")
	command.Flags().BoolVar(&request.IgnorePins, "ignore-pins", false, "also delete backups that an incomplete restore needs")
	confirm := requireConfirmation(command)
	return connection.withLocation(command, func(s *commandSession, location *keelsonv1.BackupLocation) error {
		if request.Location = location; request.BackupId == "" {
			return newUsageError("--newest-backup is required; `keelson backup list` shows the IDs")
		}
		err := confirm(fmt.Sprintf("This deletes backup %s and all earlier backups of its table.", request.BackupId))
		var response *keelsonv1.DeleteBackupsResponse
		for hasMore := true; err == nil && hasMore; hasMore = request.PageToken != "" {
			ctx, cancel := context.WithTimeout(s.command.Context(), max(s.timeout, backupPageTimeout))
			response, err = s.admin.DeleteBackups(ctx, request)
			cancel()
			request.PageToken = response.GetNextPageToken()
		}
		if err != nil {
			return err
		}
		return s.printResult(response, "Deleted backup %s and all earlier backups of its table", request.BackupId)
	})
}

// joinProblems returns nil if there is none.
func joinProblems(problems []string) error {
	if len(problems) == 0 {
		return nil
	}
	return errors.New(strings.Join(slices.Sorted(slices.Values(problems)), "\n"))
}
