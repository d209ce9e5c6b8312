package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/rpc/security"
)

const day = 24 * time.Hour

func newCertCommand(connection *connectionFlags) *cobra.Command {
	return newParentCommand("cert", "Create a certificate authority, certificates and tokens",
		newCertAuthorityCommand(connection), newCertIssueCommand(connection), newCertTokenCommand(connection))
}

func addCertDirectoryFlag(command *cobra.Command) *string {
	return command.Flags().String("cert-dir", "certs", "directory of the authority and its certificates")
}

// addGrantFlag adds --grant to command, and returns a function that parses it.
func addGrantFlag(command *cobra.Command) func() ([]security.Grant, error) {
	texts := command.Flags().StringSlice("grant", nil, "ROLE or ROLE:TABLE, where ROLE is node, admin, worker, writer or reader (required, repeatable)")
	registerChoices(command, "grant", "node", "admin", "worker", "writer", "reader")
	cobra.CheckErr(command.MarkFlagRequired("grant"))
	return func() ([]security.Grant, error) {
		grants, err := security.ParseGrants(*texts)
		if err != nil {
			return nil, newUsageError("--grant: %w", err)
		}
		return grants, nil
	}
}

// addValidityFlag adds --days to a command that creates a certificate, and returns a function that parses it.
func addValidityFlag(command *cobra.Command, defaultDayCount uint16) func() (time.Duration, error) {
	dayCount := command.Flags().Uint16("days", defaultDayCount, "validity in days")
	return func() (time.Duration, error) {
		if *dayCount == 0 {
			return 0, newUsageError("--days 0 would create an expired certificate; only a token can have no expiry")
		}
		return time.Duration(*dayCount) * day, nil
	}
}

func newCertAuthorityCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use: "ca", Short: "Create the certificate authority: ca.crt and ca.key", Example: "  keelson cert ca --cert-dir certs", Args: requireArguments,
	}
	directory := addCertDirectoryFlag(command)
	parseValidity := addValidityFlag(command, 3650)
	command.RunE = func(command *cobra.Command, _ []string) error {
		validity, err := parseValidity()
		if err != nil {
			return err
		}
		files, err := security.CreateAuthority(*directory, validity)
		if err != nil {
			return err
		}
		return printCredentialFiles(connection.newOutput(command), files)
	}
	return command
}

func newCertIssueCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "issue NAME",
		Short: "Issue a certificate: NAME.crt and NAME.key",
		Example: `  keelson cert issue node-1 --grant node --host 10.0.1.21 --host node-1.example.com
  keelson cert issue ada --grant admin
  keelson cert issue tracker --grant writer:shipments --grant reader:depots`,
		Args: requireArguments,
	}
	var request security.CertificateRequest
	directory := addCertDirectoryFlag(command)
	parseGrants := addGrantFlag(command)
	parseValidity := addValidityFlag(command, 365)
	command.Flags().StringSliceVar(&request.Hosts, "host", nil, "DNS name or IP address at which a node or manager member is dialled (repeatable)")
	command.Flags().BoolVar(&request.Overwrite, "overwrite", false, "replace existing files of that name, for renewal")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		request.Name = arguments[0]
		request.Validity, err = parseValidity()
		if err != nil {
			return err
		}
		request.Grants, err = parseGrants()
		if err != nil {
			return err
		}
		files, err := security.IssueCertificate(*directory, request)
		if err != nil {
			return err
		}
		return printCredentialFiles(connection.newOutput(command), files)
	}
	return command
}

func printCredentialFiles(output output, files security.Files) error {
	if output.json {
		return output.printJSON(map[string]string{"tls_ca": files.CAFile, "tls_cert": files.CertFile, "tls_key": files.KeyFile})
	}
	return output.printRows([][]any{{"Certificate", files.CertFile}, {"Private key", files.KeyFile}})
}

func newCertTokenCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:     "token NAME",
		Short:   "Print a new bearer token, and append its digest to the servers' tokens file",
		Example: "  keelson cert token dashboard --grant reader --tokens-file certs/tokens",
		Args:    requireArguments,
	}
	parseGrants := addGrantFlag(command)
	path := command.Flags().String("tokens-file", "certs/tokens", "file that the servers read with --tokens-file")
	dayCount := command.Flags().Uint16("days", 365, "validity in days (0: no expiry)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		grants, err := parseGrants()
		if err != nil {
			return err
		}
		token, err := security.CreateToken(*path, arguments[0], grants, time.Duration(*dayCount)*day)
		if err != nil {
			return err
		}
		output := connection.newOutput(command)
		if output.json {
			return output.printJSON(map[string]string{"token": token, "tokens_file": *path})
		}
		return output.printLine("%s", token)
	}
	return command
}
