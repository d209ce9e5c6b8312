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
	c.certificates.runCertificateCommand("ca")
	files := c.certificates.issueCertificate("test", "--grant", "admin")
	config, err := security.Load(files, nil)
	c.requireNoError(err)
	return credentials{
		clientOptions: []client.Option{client.WithCredentialFiles(files.CAFile, files.CertFile, files.KeyFile)},
		urlScheme:     "https://",
		httpClient:    &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: config.MakeClientTLS()}},
	}
}

// certificateIssuer runs "keelson cert" for a cluster with Options.TLS.
type certificateIssuer struct {
	reporter
	directory string
}

func (i *certificateIssuer) getCertificatePath(name string) string {
	return filepath.Join(i.directory, name)
}

func (i *certificateIssuer) runCertificateCommand(arguments ...string) {
	i.t.Helper()
	_, err := runCommand(i.t.Context(), nil, append(append([]string{"cert"}, arguments...), "--cert-dir", i.getCertificatePath("")))
	i.requireNoError(err)
}

func (i *certificateIssuer) issueCertificate(name string, flags ...string) security.Files {
	i.runCertificateCommand(append([]string{"issue", name}, flags...)...)
	return security.Files{
		CAFile: i.getCertificatePath("ca.crt"), CertFile: i.getCertificatePath(name + ".crt"), KeyFile: i.getCertificatePath(name + ".key"),
	}
}

// configureTLS passes a new certificate in the environment, which a test's own worker program can read too.
func (i *certificateIssuer) configureTLS(spec *devcluster.Spec) {
	flags := []string{"--grant", "node", "--host", spec.Host}
	if spec.Role == devcluster.RoleWorker {
		flags = []string{"--grant", "worker"}
	}
	files := i.issueCertificate(spec.Name, flags...)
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
