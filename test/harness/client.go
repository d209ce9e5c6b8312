package harness

import (
	"net/http"

	"github.com/dilworth-freight/keelson/internal/verify"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

// NewLoadClient returns a Go client for a load. It connects from host, or from the test's host if host is nil.
func (c *Cluster) NewLoadClient(host *sandbox.Host) verify.Client {
	transport := &http.Transport{}
	if host != nil {
		transport.DialContext = host.Dial
	}
	return verify.NewGatewayClient(&http.Client{Transport: transport}, "http://"+c.ListNodes()[0].HTTPAddress)
}
