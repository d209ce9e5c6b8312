package security

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestOrganizationalUnitThatIsNoGrantIsIgnored(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "tracker", OrganizationalUnit: []string{"Logistics", "admin:x", "writer:shipments"}},
		NotAfter: time.Now().Add(time.Hour),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	testutil.RequireNoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	testutil.RequireNoError(t, err)
	trusted := &credentials{authorities: x509.NewCertPool()}
	trusted.authorities.AddCert(certificate)
	identity, err := trusted.authenticateCertificate([]*x509.Certificate{certificate})
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the grants", fmt.Sprint(identity.Grants), "[writer:shipments]")
}
