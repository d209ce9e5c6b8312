package cli

import (
	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/workflow"
)

func newExampleWorkerCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "example-worker",
		Short:   `Run a worker for the example workflow type "shipment"`,
		Long:    "Run a worker for the workflow types of examples/freight. It serves every table, unless --table names one.",
		Example: "  keelson example-worker --billing-file billing.jsonl",
		Args:    requireArguments,
	}
	var flags processFlags
	flags.registerFlags(command, "unique name of the worker (default: the host name with a random suffix)")
	billingPath := command.Flags().String("billing-file", "billing.jsonl", `file to which the sink "billing" appends`)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := normalizeAddresses("--endpoints", connection.endpoints); err != nil {
			return err
		}
		config := workflow.Config{
			Endpoints: connection.endpoints, Name: flags.name, Token: connection.token,
			CAFile: connection.files.CAFile, CertFile: connection.files.CertFile, KeyFile: connection.files.KeyFile,
		}
		if command.Flags().Changed("table") {
			config.Tables = []string{connection.table}
		}
		if config.Logger, err = flags.startLogging(command, connection.json); err != nil {
			return err
		}
		return freight.RunWorker(command.Context(), config, *billingPath)
	}
	return command
}
