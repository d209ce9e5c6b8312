// Command keelson-migrate converts the data directories of stopped servers from formats 1 to 3 to format 4.
// docs/operations/upgrade.md tells when to run it. It is a module of its own, so that the server does not need Pebble.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/base/version"
	"github.com/dilworth-freight/keelson/internal/storage/datadir"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

const exitFailure, exitUsage = 1, 2

func main() { os.Exit(runCommand(os.Args[1:], os.Stdout, os.Stderr)) }

func runCommand(arguments []string, output, errorOutput io.Writer) (exitCode int) {
	command := &cobra.Command{
		Use: "keelson-migrate DIRECTORY...",
		Long: `Convert the data directories of stopped nodes and manager members to format 4, with their quarantined stores.
Run it as the user of the server. Releases before 0.4.0 cannot open a directory afterwards.
After an interruption or a failure, run the same command again. It changes nothing in a directory that is up to date.`,
		Args:    cobra.MinimumNArgs(1),
		Version: version.Get(),
		Run: func(_ *cobra.Command, paths []string) {
			migrateDirectories(paths, output, func(path string, err error) {
				fmt.Fprintf(errorOutput, "keelson-migrate: %s: %v\n", path, explainError(err))
				exitCode = exitFailure
			})
		},
	}
	command.SetArgs(arguments)
	command.SetOut(output)
	command.SetErr(errorOutput)
	if command.Execute() != nil {
		return exitUsage
	}
	return exitCode
}

// migrateDirectories changes no directory unless all pass their checks, so that the earlier release can still start.
func migrateDirectories(paths []string, output io.Writer, reportError func(path string, err error)) {
	var migrations []*migration
	for _, path := range paths {
		if m, err := prepareMigration(path); err != nil {
			reportError(path, err)
		} else {
			migrations = append(migrations, m)
		}
	}
	for _, m := range migrations {
		var err error
		if len(migrations) == len(paths) {
			err = m.migrateDirectory(output)
		} else {
			fmt.Fprintf(output, "%s: unchanged, because another directory has failed its checks\n", m.path)
		}
		if err = errors.Join(err, m.directory.Close()); err != nil {
			reportError(m.path, err)
		}
	}
}

func explainError(err error) error {
	switch {
	case errors.Is(err, engine.ErrDiskFull), errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w; free space or move the directory to a larger disk, then run the command again", err)
	case errors.Is(err, datadir.ErrInUse):
		return fmt.Errorf("%w; stop the server first", err)
	}
	return err
}
