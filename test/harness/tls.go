package harness

import (
	"net/http"
	"path/filepath"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
)

// credentials are what the test presents to a cluster. They are empty without Options.TLS.
type credentials struct {
	clientOptions []client.Option
	urlScheme     string
	httpClient    *http.Client
}

func (c *Cluster) createCredentials() credentials {
	if !c.options.TLS {
		return credentials{urlScheme: "http://", httpClient: httpClient}
	}
	c.runCertificateCommand("ca")
	files := c.issueCertificate("test", "--grant", "admin")
	config, err := security.Load(files, nil)
	c.requireNoError(err)
	return credentials{
		clientOptions: []client.Option{client.WithCredentialFiles(files.CAFile, files.CertFile, files.KeyFile)},
		urlScheme:     "https://",
		httpClient:    &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: config.MakeClientTLS()}},
	}
}

func (c *Cluster) getCertificatePath(name string) string {
	return filepath.Join(c.Directory, "certs", name)
}

func (c *Cluster) runCertificateCommand(arguments ...string) {
	c.t.Helper()
	_, err := runCommand(c.t.Context(), nil, append(append([]string{"cert"}, arguments...), "--cert-dir", c.getCertificatePath("")))
	c.requireNoError(err)
}

func (c *Cluster) issueCertificate(name string, flags ...string) security.Files {
	c.runCertificateCommand(append([]string{"issue", name}, flags...)...)
	return security.Files{
		CAFile: c.getCertificatePath("ca.crt"), CertFile: c.getCertificatePath(name + ".crt"), KeyFile: c.getCertificatePath(name + ".key"),
	}
}

// configureTLS passes a new certificate in the environment, which a test's own worker program can read too.
func (c *Cluster) configureTLS(spec *devcluster.Spec) {
	flags := []string{"--grant", "node", "--host", spec.Host}
	if spec.Role == devcluster.RoleWorker {
		flags = []string{"--grant", "worker"}
	}
	files := c.issueCertificate(spec.Name, flags...)
	spec.Environment = append(spec.Environment, "KEELSON_TLS_CA="+files.CAFile, "KEELSON_TLS_CERT="+files.CertFile, "KEELSON_TLS_KEY="+files.KeyFile)
}

// GetURL returns the URL of the process's HTTP port.
func (p *Process) GetURL() string { return p.credentials.urlScheme + p.HTTPAddress }

// NewHTTPTransport returns a transport that the cluster accepts and that keeps connections. The end of the test closes them.
func (c *Cluster) NewHTTPTransport(maxIdleConnections int) *http.Transport {
	transport := &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnections, TLSClientConfig: c.credentials.httpClient.Transport.(*http.Transport).TLSClientConfig,
	}
	c.t.Cleanup(transport.CloseIdleConnections)
	return transport
}
