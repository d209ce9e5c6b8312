package loadgen

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
)

// Protocol is the interface through which load reaches a Keelson cluster.
type Protocol string

// The protocols. ProtocolHTTP is JSON over HTTP/1.1.
const (
	ProtocolNative Protocol = "native"
	ProtocolGRPC   Protocol = "grpc"
	ProtocolHTTP   Protocol = "http"
)

// Cluster is the System of a Keelson cluster.
type Cluster struct {
	Protocol                 Protocol
	Endpoints, HTTPEndpoints []string
	Credentials              security.Files
	Token                    string
}

// BindFlags implements System.
func (c *Cluster) BindFlags(flags *pflag.FlagSet) {
	c.BindNativeFlags(flags)
	flags.StringVar((*string)(&c.Protocol), "protocol", string(ProtocolNative), "native, grpc or http")
	flags.StringSliceVar(&c.HTTPEndpoints, "http-endpoints", []string{"127.0.0.1:7411", "127.0.0.1:7413", "127.0.0.1:7415"},
		"HTTP addresses of nodes, for grpc and http")
}

// BindNativeFlags declares the flags that NewClient needs.
func (c *Cluster) BindNativeFlags(flags *pflag.FlagSet) {
	flags.StringSliceVarP(&c.Endpoints, "endpoints", "e", []string{"127.0.0.1:7410", "127.0.0.1:7412", "127.0.0.1:7414"}, "native addresses of nodes")
	flags.StringVar(&c.Credentials.CAFile, "tls-ca", "", "PEM file of the cluster's CA; enables TLS")
	flags.StringVar(&c.Credentials.CertFile, "tls-cert", "", "PEM file of the client certificate")
	flags.StringVar(&c.Credentials.KeyFile, "tls-key", "", "PEM file of the client key")
	flags.StringVar(&c.Token, "token", "", "bearer token, in place of a certificate")
}

// NewClient returns a native client with connections of its own.
func (c *Cluster) NewClient() (*client.Client, error) {
	return client.New(c.Endpoints, client.WithToken(c.Token),
		client.WithCredentialFiles(c.Credentials.CAFile, c.Credentials.CertFile, c.Credentials.KeyFile))
}

// OpenTarget implements System.
func (c *Cluster) OpenTarget(_ context.Context, index int) (Target, error) {
	switch {
	case c.Protocol == ProtocolNative:
		native, err := c.NewClient()
		if err != nil {
			return nil, err
		}
		return NewNativeTarget(native), nil
	case c.Protocol != ProtocolGRPC && c.Protocol != ProtocolHTTP:
		return nil, fmt.Errorf("unknown protocol %q; the protocols are native, grpc and http", c.Protocol)
	case len(c.HTTPEndpoints) == 0:
		return nil, fmt.Errorf("protocol %s requires --http-endpoints", c.Protocol)
	case c.Token != "" && c.Credentials.CAFile == "":
		return nil, errors.New("--token requires --tls-ca")
	}
	credentials, err := security.Load(c.Credentials, nil)
	if err != nil {
		return nil, err
	}
	var options []connect.ClientOption
	if c.Token != "" {
		options = append(options, connect.WithInterceptors(newTokenInterceptor(c.Token)))
	}
	return newConnectTarget(c.HTTPEndpoints[index%len(c.HTTPEndpoints)], c.Protocol, credentials.MakeClientTLS(), options...), nil
}

func newTokenInterceptor(token string) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", "Bearer "+token)
			return next(ctx, request)
		}
	}
}

// NewCommand returns "keelson bench".
func NewCommand() *cobra.Command {
	cluster := &Cluster{}
	command := NewSystemCommand("bench", cluster)
	command.Long = describeWorkloads()
	command.Example = `  keelson bench --workload kv --concurrency 1024
  keelson bench --workload tracking --keys 100000 --rate 20000 --duration 1m
  keelson bench --workload workflow --protocol http --json`
	runWorker := command.Flags().Bool("worker", true, `run the workflow workloads' handlers in this process, in place of "keelson bench worker"`)
	runLoad := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*runWorker || !definitions[command.Flag("workload").Value.String()].NeedsWorker {
			return runLoad(command, arguments)
		}
		ctx, cancel := context.WithCancel(command.Context())
		workerErrors := make(chan error, 1)
		go func() {
			defer cancel() // The load cannot succeed without the worker.
			workerErrors <- cluster.RunWorker(ctx)
		}()
		command.SetContext(ctx)
		err := runLoad(command, arguments)
		cancel()
		return errors.Join(err, <-workerErrors)
	}
	command.AddCommand(newWorkerCommand())
	return command
}

func newWorkerCommand() *cobra.Command {
	cluster := &Cluster{}
	command := &cobra.Command{
		Use: "worker", Short: "Run the handlers of the workloads workflow, shipment-steps, send and timers", Args: cobra.NoArgs,
		Example: "  keelson bench worker &\n  keelson bench --workload workflow --worker=false",
		RunE: func(command *cobra.Command, _ []string) error {
			defer ReduceGarbageCollection()()
			return cluster.RunWorker(command.Context())
		},
	}
	cluster.BindNativeFlags(command.Flags())
	return command
}

func describeWorkloads() string {
	var text strings.Builder
	text.WriteString(`Preload a workload's keys, run its load, and check every answer. Latency runs from the intended send time, includes
retries, and is infinite for an error. The exit status is not 0 after a wrong answer. The keys start with "keelson." and
stay in the table, so prefer a table of its own.

Workloads:`)
	for _, name := range ListWorkloads() {
		fmt.Fprintf(&text, "\n  %-14s %s; --keys %d", name, definitions[name].Description, definitions[name].defaults.KeyCount)
	}
	return text.String()
}
