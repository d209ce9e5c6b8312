package cli

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// backupPageTimeout allows for a node that yields to its clients.
const backupPageTimeout = 5 * time.Minute

func newBackupVerifyCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "verify URL", Short: "Read every object of a backup, and name those that are missing or damaged",
		Example: "  keelson backup verify file:///mnt/backups",
	}
	backupID := command.Flags().String("backup", "", "the backup's `ID`; by default the newest one of --table, or of the only table at URL")
	concurrency := command.Flags().Uint16("concurrency", 32, "partitions that the nodes read at a time")
	return connection.withLocation(command, func(s *commandSession, location *keelsonv1.BackupLocation) error {
		total, err := invokeMethod(s, s.admin.VerifyBackup,
			&keelsonv1.VerifyBackupRequest{Location: location, BackupId: *backupID, Table: s.getExplicitTable()})
		if err == nil {
			err = s.verifyPages(location, total, max(int(*concurrency), 1))
		}
		switch {
		case err != nil:
			return err
		case s.json:
			return errors.Join(s.printMessage(total), joinProblems(total.Problems))
		case len(total.Problems) > 0:
			return joinProblems(total.Problems)
		default:
			return s.printLine("Backup %s of table %q is intact: %s",
				total.Backup.Id, total.Backup.Table, humanize.IBytes(total.VerifiedBytes))
		}
	})
}

// verifyPages adds the results of all pages to total, whose page tokens are the pending ones.
func (s *commandSession) verifyPages(
	location *keelsonv1.BackupLocation, total *keelsonv1.VerifyBackupResponse, concurrency int,
) error {
	type pageResult struct {
		response *keelsonv1.VerifyBackupResponse
		err      error
	}
	results := make(chan pageResult, concurrency)
	progress := newProgress(s.command)
	defer progress.finishDisplay()
	for runningCount := 0; runningCount+len(total.NextPageTokens) > 0; runningCount-- {
		for ; runningCount < concurrency && len(total.NextPageTokens) > 0; runningCount++ {
			request := &keelsonv1.VerifyBackupRequest{Location: location, PageToken: total.NextPageTokens[0]}
			total.NextPageTokens = total.NextPageTokens[1:]
			go func() {
				ctx, cancel := context.WithTimeout(s.command.Context(), max(s.timeout, backupPageTimeout))
				defer cancel()
				response, err := s.admin.VerifyBackup(ctx, request)
				results <- pageResult{response, err}
			}()
		}
		result := <-results
		if result.err != nil {
			return result.err
		}
		total.Problems = append(total.Problems, result.response.Problems...)
		total.NextPageTokens = append(total.NextPageTokens, result.response.NextPageTokens...)
		total.VerifiedBytes += result.response.VerifiedBytes
		progress.showProgress("Verified MiB", int(total.VerifiedBytes>>20), int(total.Backup.TotalBytes>>20))
	}
	return nil
}
