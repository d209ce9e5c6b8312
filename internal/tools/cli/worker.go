package cli

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/examples/freight"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	"github.com/dilworth-freight/keelson/workflow"
)

func newExampleWorkerCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "example-worker",
		Short: "Run a worker for the example workflows",
		Long: `Run a worker for the workflow types of examples/freight. It serves every table, unless --table names one.

Its names are "keelson.example.shipment" and "keelson.example.billing", so it never receives the work of an application.
As a worker of "keelson dev", with the billing file in that cluster's directory, they are "shipment" and "billing".`,
		Example: "  keelson example-worker --billing-file billing.jsonl",
		Args:    requireArguments,
	}
	var flags processFlags
	flags.registerFlags(command, "unique name of the worker (default: the host name with a random suffix)")
	billingPath := command.Flags().String("billing-file", "billing.jsonl", "file to which the billing sink appends")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := normalizeAddresses("--endpoints", connection.endpoints); err != nil {
			return err
		}
		config := connection.makeWorkerConfig()
		config.Name = flags.name
		if command.Flags().Changed("table") {
			config.Tables = []string{connection.table}
		}
		config.Logger, err = flags.startLogging(command, connection.json)
		if err != nil {
			return err
		}
		namespace := freight.SharedNamespace
		if devcluster.HasNodeAddress(filepath.Dir(*billingPath), connection.endpoints[0]) {
			namespace = freight.DevNamespace
		}
		config.Logger.Info("example worker started", "type", namespace.Qualify(freight.ShipmentType), "sink", namespace.Qualify(freight.BillingSink))
		return namespace.RunWorker(command.Context(), config, *billingPath)
	}
	return command
}

func (c *connectionFlags) makeWorkerConfig() workflow.Config {
	return workflow.Config{Endpoints: c.endpoints, Token: c.token, CAFile: c.files.CAFile, CertFile: c.files.CertFile, KeyFile: c.files.KeyFile}
}
