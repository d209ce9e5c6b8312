package harness

import (
	"net/http"
	"slices"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/tools/verify"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// NewClient returns a Go client that knows every node. The end of the test closes it.
func (c *Cluster) NewClient(options ...client.Option) *client.Client {
	c.t.Helper()
	created, err := client.New(c.ListEndpoints(), slices.Concat(c.credentials.clientOptions, options)...)
	c.requireNoError(err)
	c.t.Cleanup(func() { _ = created.Close() })
	return created
}

// NewLoadClient returns a Go client for a load. It connects from host, or from the test's host if host is nil.
func (c *Cluster) NewLoadClient(host *sandbox.Host) verify.Client {
	c.t.Helper()
	if host == nil {
		return verify.NewNativeClient(c.NewClient())
	}
	return verify.NewNativeClient(c.NewClient(client.WithDialer(host.Dial)))
}

// NewGatewayClient returns a client for a load that calls the HTTP gateway of node.
func (c *Cluster) NewGatewayClient(node *Process) verify.Client {
	const maxIdleConnections = 64
	return verify.NewGatewayClient(&http.Client{Transport: c.NewHTTPTransport(maxIdleConnections)}, node.GetURL())
}
