package scale

import (
	"time"

	"github.com/dilworth-freight/keelson/bench/internal/rig"
	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
)

// issueCertificates creates an authority in directory, with one certificate for all servers and one for all clients.
func (b *trackingBenchmark) issueCertificates(directory string) error {
	const validity = 7 * 24 * time.Hour
	if _, err := security.CreateAuthority(directory, validity); err != nil {
		return err
	}
	server, err := security.IssueCertificate(directory, security.CertificateRequest{
		Name: "server", Grants: []security.Grant{{Role: security.RoleNode}}, Hosts: []string{"127.0.0.1"}, Validity: validity,
	})
	if err != nil {
		return err
	}
	b.serverFlags = []string{"--tls-ca", server.CAFile, "--tls-cert", server.CertFile, "--tls-key", server.KeyFile}
	b.credentials, err = security.IssueCertificate(directory, security.CertificateRequest{
		Name: "client", Grants: []security.Grant{{Role: security.RoleAdmin}, {Role: security.RoleWorker}}, Validity: validity,
	})
	if err != nil {
		return err
	}
	config, err := security.Load(b.credentials, nil)
	b.pages = rig.NewPageClient(config.MakeClientTLS())
	return err
}

func (b *trackingBenchmark) getCredentialOption() client.Option {
	return client.WithCredentialFiles(b.credentials.CAFile, b.credentials.CertFile, b.credentials.KeyFile)
}
