package cli

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func newBackupScheduleCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "schedule URL", Short: "Make the cluster back up a table at an interval, and delete its old backups",
		Example: "  keelson backup schedule 's3://backups/keelson?region=eu-west-1' --table shipments --keep 30d",
	}
	request := &keelsonv1.SetBackupScheduleRequest{}
	addSecondsFlag(command, &request.IntervalSeconds, "every", "the `duration` between the starts of two backups (default 4m)")
	addSecondsFlag(command, &request.KeepSeconds, "keep", "delete the table's backups at URL after this `duration` (default 7d)")
	addSecondsFlag(command, &request.VerifyIntervalSeconds, "verify-every",
		"the `duration` in which the backups read every earlier object once (default 7d, at most 14d)")
	return connection.withLocation(command, func(s *commandSession, location *keelsonv1.BackupLocation) error {
		request.Table, request.Location = s.table, location
		return s.setBackupSchedule(request)
	})
}

func newBackupUnscheduleCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "unschedule", Short: "Remove a table's schedule; its backups stay",
		Example: "  keelson backup unschedule --table shipments",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			return s.setBackupSchedule(&keelsonv1.SetBackupScheduleRequest{Table: s.table})
		}),
	}
}

func (s *commandSession) setBackupSchedule(request *keelsonv1.SetBackupScheduleRequest) error {
	response, err := invokeMethod(s, s.admin.SetBackupSchedule, request)
	if err != nil {
		return err
	}
	return s.printResult(response, "%s", formatBackupSchedule(s.table, response.Schedule))
}

func formatBackupSchedule(table string, schedule *keelsonv1.BackupSchedule) string {
	if schedule == nil {
		return fmt.Sprintf("Table %q has no backup schedule", table)
	}
	return fmt.Sprintf("Table %q is backed up to %s every %s; backups are kept for %s, and verified every %s",
		table, schedule.Url, formatSeconds(float64(schedule.IntervalSeconds)), formatSeconds(float64(schedule.KeepSeconds)),
		formatSeconds(float64(schedule.VerifyIntervalSeconds)))
}

func newBackupStatusCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "status", Short: "Show a table's schedule, and its latest backups and restores",
		Example: "  keelson backup status --table shipments",
		Args:    requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.GetBackupStatus, &keelsonv1.GetBackupStatusRequest{Table: s.table})
			if err != nil {
				return err
			}
			err = s.printResult(response, "%s", formatBackupSchedule(s.table, response.Schedule))
			if err != nil || s.json || len(response.Jobs) == 0 {
				return err
			}
			rows := [][]any{{"JOB", "TYPE", "STATE", "PROGRESS", "TRANSFERRED", "BACKUP", "URL", "ERROR"}}
			for _, job := range response.Jobs {
				jobType := "backup"
				if job.Restore {
					jobType = "restore"
				}
				state := formatEnum(job.State, "BACKUP_JOB_STATE_")
				if job.Queued {
					state = "queued"
				}
				rows = append(rows, []any{job.Number, jobType, state, fmt.Sprintf("%d%%", int(100*job.Progress)),
					humanize.IBytes(job.TransferredBytes), job.BackupId, job.Url, job.Error})
			}
			return s.printRows(rows)
		}),
	}
}

func newBackupCancelCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "cancel", Short: "Stop a table's running backup or restore, and its queued backup",
		Example: "  keelson backup cancel --table shipments", Args: requireArguments,
		RunE: connection.withSession(func(s *commandSession, _ []string) error {
			response, err := invokeMethod(s, s.admin.CancelBackup, &keelsonv1.CancelBackupRequest{Table: s.table})
			switch {
			case err != nil:
				return err
			case response.Job == nil:
				return s.printResult(response, "Table %q has no running job", s.table)
			default:
				return s.printResult(response, "Cancelled job %d of table %q", response.Job.Number, s.table)
			}
		}),
	}
}
