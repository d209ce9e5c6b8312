package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const (
	authorityName  = "ca"
	secretFileMode = 0o600
	publicFileMode = 0o644
	directoryMode  = 0o700
	// backdating lets a machine with a slow clock accept a new certificate.
	backdating = time.Hour
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// CertificateRequest describes a certificate for IssueCertificate.
type CertificateRequest struct {
	// Name is the identity's name and the base name of its files.
	Name   string
	Grants []Grant
	// Hosts lists the DNS names and IP addresses at which a node is dialled. It is required with RoleNode.
	Hosts    []string
	Validity time.Duration
	// Overwrite replaces existing files of that name, for renewal.
	Overwrite bool
}

// CreateAuthority writes a new CA to ca.crt and ca.key in directory, which it creates if necessary. It never replaces
// an existing CA.
func CreateAuthority(directory string, validity time.Duration) (Files, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return Files{}, err
	}
	template := &x509.Certificate{
		// The random suffix distinguishes the old and the new CA during a rotation.
		Subject:               pkix.Name{CommonName: "Keelson CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	files := makeFiles(directory, authorityName)
	return files, writeCertificate(files, template, validity, nil, os.O_EXCL)
}

// IssueCertificate signs a new certificate with the CA in directory, and writes NAME.crt and NAME.key there.
func IssueCertificate(directory string, request CertificateRequest) (Files, error) {
	template, err := request.makeTemplate()
	if err != nil {
		return Files{}, err
	}
	contents := makeFiles(directory, authorityName).readContents()
	authority, err := parseKeyPair(contents.certificate, contents.key)
	if err != nil {
		return Files{}, fmt.Errorf("load the CA in %s: %w", directory, err)
	}
	openFlag := os.O_EXCL
	if request.Overwrite {
		openFlag = os.O_TRUNC
	}
	files := makeFiles(directory, request.Name)
	return files, writeCertificate(files, template, request.Validity, &authority, openFlag)
}

func (r *CertificateRequest) makeTemplate() (*x509.Certificate, error) {
	isNode := slices.Contains(r.Grants, Grant{Role: RoleNode})
	switch {
	case !namePattern.MatchString(r.Name) || r.Name == authorityName:
		return nil, fmt.Errorf("certificate name %q must match %s and differ from %q", r.Name, namePattern, authorityName)
	case len(r.Grants) == 0:
		return nil, fmt.Errorf("certificate %q requires at least one grant", r.Name)
	case isNode != (len(r.Hosts) != 0):
		return nil, fmt.Errorf("certificate %q: hosts are required with the role %q, and not allowed without it", r.Name, RoleNode)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: r.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if isNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, grant := range r.Grants {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, grant.String())
	}
	for _, host := range r.Hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if _, _, err := net.SplitHostPort(host); err == nil || host == "" {
			return nil, fmt.Errorf("host %q must be a DNS name or an IP address, without a port", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template, nil
}

func makeFiles(directory, name string) Files {
	return Files{
		CAFile:   filepath.Join(directory, authorityName+".crt"),
		CertFile: filepath.Join(directory, name+".crt"),
		KeyFile:  filepath.Join(directory, name+".key"),
	}
}

// writeCertificate signs template with authority, or with its own key if authority is nil.
func writeCertificate(files Files, template *x509.Certificate, validity time.Duration, authority *tls.Certificate, openFlag int) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(validity)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, &key.PublicKey, authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	// The key may have been moved to a safe location, so its absence alone does not show that the name is free.
	if _, err := os.Lstat(files.CertFile); err == nil && openFlag == os.O_EXCL {
		return fmt.Errorf("certificate %s: %w", files.CertFile, os.ErrExist)
	}
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	if err := writeFile(files.KeyFile, keyPEM, openFlag, secretFileMode); err != nil {
		return err
	}
	return writeFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), openFlag, publicFileMode)
}

func writeFile(path string, content []byte, openFlag int, mode os.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|openFlag, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
