package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	defaultBasePort = 7400
	defaultNodePort = defaultBasePort + 10
	defaultTimeout  = 10 * time.Second
)

// connectionFlags are the flags that every command inherits.
type connectionFlags struct {
	endpoints []string
	table     string
	json      bool
	timeout   time.Duration
	files     security.Files
	token     string
	clusterID clusterIDFlag
}

// clusterIDFlag is a cluster ID in the hexadecimal form of the status, or 0.
type clusterIDFlag uint64

func (f *clusterIDFlag) Type() string { return "id" }

func (f *clusterIDFlag) String() string {
	if *f == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(*f))
}

func (f *clusterIDFlag) Set(text string) error {
	clusterID, err := id.ParseClusterID(text)
	*f = clusterIDFlag(clusterID)
	return err
}

func (c *connectionFlags) registerFlags(flags *pflag.FlagSet) {
	var devEndpoints []string
	for index := range 3 {
		devEndpoints = append(devEndpoints, fmt.Sprintf("127.0.0.1:%d", defaultNodePort+2*index))
	}
	flags.StringSliceVarP(&c.endpoints, "endpoints", "e", devEndpoints, "native addresses of one or more nodes")
	flags.Var(&c.clusterID, "cluster-id", `ID that "keelson status" shows; any other cluster is refused, and so is "cluster init"`)
	flags.StringVarP(&c.table, "table", "t", "default", "table name")
	flags.BoolVar(&c.json, "json", false, "print JSON")
	flags.DurationVar(&c.timeout, "timeout", defaultTimeout, "deadline of each request, with its retries")
	flags.StringVar(&c.files.CAFile, "tls-ca", "", "PEM file of the certificate authority; enables TLS")
	flags.StringVar(&c.files.CertFile, "tls-cert", "", "PEM file of this process's certificate")
	flags.StringVar(&c.files.KeyFile, "tls-key", "", "PEM file of this process's private key")
	flags.StringVar(&c.token, "token", "", "bearer token instead of a certificate; KEELSON_TOKEN keeps it out of the process list")
}

func (c *connectionFlags) newOutput(command *cobra.Command) output {
	return output{writer: command.OutOrStdout(), json: c.json}
}

// normalizeAddresses trims the spaces around each address, and requires HOST:PORT.
func normalizeAddresses(flagName string, addresses []string) error {
	if len(addresses) == 0 {
		return newUsageError("%s is empty", flagName)
	}
	for index := range addresses {
		addresses[index] = strings.TrimSpace(addresses[index])
		_, port, _ := net.SplitHostPort(addresses[index])
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return newUsageError("%s: %q is not HOST:PORT", flagName, addresses[index])
		}
	}
	return nil
}

func (c *connectionFlags) newClient() (*client.Client, error) {
	if err := normalizeAddresses("--endpoints", c.endpoints); err != nil {
		return nil, err
	}
	if c.timeout <= 0 {
		return nil, newUsageError("--timeout %s is not positive", c.timeout)
	}
	return client.New(c.endpoints, client.WithTable(c.table), client.WithToken(c.token), client.WithDefaultTimeout(c.timeout),
		client.WithClusterID(c.clusterID.String()), client.WithCredentialFiles(c.files.CAFile, c.files.CertFile, c.files.KeyFile))
}

// commandSession is one run of a client command.
type commandSession struct {
	output
	command *cobra.Command
	client  *client.Client
	admin   client.Admin
	table   string
	timeout time.Duration
}

// withSession returns a RunE function that calls run with a client.
func (c *connectionFlags) withSession(run func(s *commandSession, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		connected, err := c.newClient()
		if err != nil {
			return err
		}
		defer connected.Close()
		err = run(&commandSession{
			output: c.newOutput(command), command: command, client: connected, admin: connected.GetAdmin(), table: c.table, timeout: c.timeout,
		}, arguments)
		if errors.Is(err, client.ErrDeadlineExceeded) && strings.Contains(err.Error(), syscall.ECONNREFUSED.Error()) &&
			!command.Flags().Changed("endpoints") {
			return fmt.Errorf("%w\nStart \"keelson dev\", or select another cluster with --endpoints or KEELSON_ENDPOINTS", err)
		}
		return err
	}
}

// invokeMethod calls method with the deadline of --timeout.
func invokeMethod[Request, Response any](s *commandSession, method func(context.Context, Request) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(s.command.Context(), s.timeout)
	defer cancel()
	return method(ctx, request)
}

// executeRequest sends an item or workflow request.
func (s *commandSession) executeRequest(request *wire.Request) (*wire.Response, error) {
	return invokeMethod(s, s.client.Do, request)
}
