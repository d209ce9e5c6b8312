// Package cli implements the keelson command: the servers, the development cluster and the client commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/version"
	"github.com/dilworth-freight/keelson/internal/tools/loadgen"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
)

// Exit codes. Scripts depend on them.
const (
	exitSuccess         = 0
	exitFailure         = 1
	exitUsage           = 2
	exitNotFound        = 3
	exitConditionFailed = 4
	exitUnavailable     = 5
	exitOutcomeUnknown  = 6
)

const environmentPrefix = "KEELSON_"

const rootDescription = `Keelson is a partitioned, replicated store with single-activation workflows.

Every flag is also an environment variable: --data-dir is KEELSON_DATA_DIR. The flag takes precedence.

Exit codes: 0 success, 1 failure, 2 usage error, 3 not found, 4 condition failed, 5 unavailable and not applied,
6 outcome unknown (repeat the command with the same --request-id).`

// usageError is an invalid command line that cobra's own validation cannot detect.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// Run executes the command line in arguments, which excludes the program name, and returns the exit code.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	validated := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(checkEmptyFlags(command.Flags()), applyEnvironment(command.Flags()), command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		validated = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if log, isServer := root.ErrOrStderr().(*logQueue); isServer {
		stderr = log
		defer log.flushLines()
	}
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(stderr, "keelson: %s\n", escapeLines(err.Error()))
	if !validated || errors.As(err, new(usageError)) {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}

func getExitCode(err error) int {
	switch {
	case client.IsOutcomeUnknown(err):
		return exitOutcomeUnknown
	case errors.Is(err, client.ErrNotFound):
		return exitNotFound
	case errors.Is(err, client.ErrConditionFailed):
		return exitConditionFailed
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrDeadlineExceeded):
		return exitUnavailable
	default:
		return exitFailure
	}
}

// markPartlyApplied takes the error of a command whose other requests may have been applied. exitUnavailable denies that.
func markPartlyApplied(err error) error {
	if err == nil || getExitCode(err) != exitUnavailable {
		return err
	}
	return &client.Error{Code: client.ErrUnavailable, Message: err.Error(), OutcomeUnknown: true}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "keelson",
		Short: "A partitioned, replicated store with single-activation workflows",
		Long:  rootDescription,
		Example: `  keelson dev &
  keelson put shipment-42 status "in transit"
  keelson get shipment-42 status
  keelson workflow call shipment shipment-42 charge '{"cents": 500}'`,
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	connection := &connectionFlags{}
	connection.registerFlags(root.PersistentFlags())
	addGroup(root, "Items and workflows", newGetCommand(connection), newPutCommand(connection), newDeleteCommand(connection),
		newIncrementCommand(connection), newScanCommand(connection), newPurgeCommand(connection), newExportCommand(connection), newImportCommand(connection),
		newWorkflowCommand(connection), newSubscriptionCommand(connection))
	addGroup(root, "Servers and membership", newDevCommand(connection), newNodeCommand(connection), newManagerCommand(connection),
		newExampleWorkerCommand(connection))
	addGroup(root, "Administration", newStatusCommand(connection), newTopCommand(connection), newTableCommand(connection), newPartitionCommand(connection),
		newBackupCommand(connection), newQuarantineCommand(connection), newSuffixCommand(connection), newClusterCommand(connection), newCertCommand(connection))
	addGroup(root, "Measurement", loadgen.NewCommand(), verify.NewCommand(func() verify.Connection {
		return verify.Connection{NewClient: connection.newClient, Table: connection.table, JSON: connection.json, Worker: connection.makeWorkerConfig()}
	}))
	root.AddCommand(newVersionCommand(connection))
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only holds subcommands, and fails for an unknown one.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// requireArguments validates the argument count against the command's Use line, in which [NAME] is optional and
// NAME... repeats.
func requireArguments(command *cobra.Command, arguments []string) error {
	names := strings.Fields(command.Use)[1:]
	requiredCount := len(names) - strings.Count(command.Use, "[")
	if len(arguments) < requiredCount {
		return fmt.Errorf("missing argument %s", names[len(arguments)])
	}
	if len(arguments) > len(names) && !strings.Contains(command.Use, "...") {
		return fmt.Errorf("unexpected argument %q after %q", arguments[len(names)], command.Use)
	}
	return nil
}

// nonEmptyFlagNames refuse what an unset shell variable expands to, because their default would silently apply.
var nonEmptyFlagNames = []string{"request-id", "table", "file"}

func checkEmptyFlags(flags *pflag.FlagSet) error {
	for _, name := range nonEmptyFlagNames {
		if flag := flags.Lookup(name); flag != nil && flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty; give it a value, or omit it", name)
		}
	}
	return nil
}

// applyEnvironment sets each flag that the command line omits from its non-empty KEELSON_ variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		// An environment file with CRLF line endings leaves a carriage return in each value.
		value, isSet := os.LookupEnv(name)
		value = strings.TrimSuffix(value, "\r")
		if isSet && value == "" && !flag.Changed && slices.Contains(nonEmptyFlagNames, flag.Name) {
			errs = append(errs, fmt.Errorf("%s is empty; give it a value, or unset it", name))
		}
		if flag.Changed || value == "" || flag.Annotations[cobra.FlagSetByCobraAnnotation] != nil {
			return
		}
		if err := flags.Set(flag.Name, value); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		}
	})
	return errors.Join(errs...)
}

func newVersionCommand(connection *connectionFlags) *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version of this binary", Example: "  keelson version", Args: requireArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			output := connection.newOutput(command)
			if output.json {
				return output.printJSON(map[string]string{"version": version.Get()})
			}
			return output.printLine("keelson version %s", version.Get())
		},
	}
}
