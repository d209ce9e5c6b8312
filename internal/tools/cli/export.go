package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/tools/itemfile"
)

const maxExportParallelism = 256

func newExportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write a table's items as JSON Lines",
		Long: `Write a table's items as JSON Lines, to standard output or to FILE, which appears only when it is complete.
An item that exists throughout the export appears exactly once. The export is not one snapshot; a backup is.`,
		Example: `  keelson export shipments.jsonl --table shipments
  keelson export | gzip > default.jsonl.gz`,
		Args: requireArguments,
	}
	parallelism := command.Flags().Uint32("parallelism", 8, "segments to read at once; with 1, equal tables give equal output")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		if *parallelism < 1 || *parallelism > maxExportParallelism {
			return newUsageError("--parallelism is %d; it must be from 1 to %d", *parallelism, maxExportParallelism)
		}
		exportItems := func(output io.Writer) (int, error) {
			display := newProgress(command)
			defer display.finishDisplay()
			return s.exportTable(output, *parallelism, func(itemCount int) {
				display.showCount("Exported items", itemCount)
			})
		}
		path := getArgument(arguments, 0)
		if isStandardOutput := path == "" || path == "-"; isStandardOutput && isTerminal(s.writer) {
			_, err := s.exportTable(jsonEscaper{s.writer}, *parallelism, func(int) {})
			return err
		} else if isStandardOutput {
			_, err := exportItems(s.writer)
			return err
		}
		if err := requireReplaceable(path); err != nil {
			return err
		}
		file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
		if err != nil {
			return err
		}
		defer func() { _ = file.Cleanup() }() // It only removes the temporary file of a failed export.
		itemCount, err := exportItems(file)
		if err == nil {
			err = file.CloseAtomicallyReplace()
		}
		if err != nil {
			return err
		}
		return s.printCount("item_count", itemCount, "Exported %d items")
	})
	return command
}

func (s *commandSession) exportTable(output io.Writer, segmentCount uint32, reportProgress func(itemCount int)) (int, error) {
	layout, err := s.client.GetLayout(s.command.Context())
	if err != nil {
		return 0, err
	}
	itemCount, err := itemfile.Export(s.command.Context(), s.client, output, segmentCount, reportProgress)
	if err == nil {
		err = s.requireSameTable(layout.TableID)
	}
	return itemCount, err
}

// requireSameTable fails if the requests of this session may have reached another table than that with expectedID.
func (s *commandSession) requireSameTable(expectedID uint64) error {
	layout, err := s.client.GetLayout(s.command.Context())
	if err == nil && layout.TableID != expectedID {
		return fmt.Errorf("table %q was dropped and created again while the command ran", s.table)
	}
	return err
}

// requireReplaceable refuses a path such as /dev/null or a pipe, which a rename would destroy.
func requireReplaceable(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return newUsageError("%s is not a regular file", path)
	}
	return nil
}
