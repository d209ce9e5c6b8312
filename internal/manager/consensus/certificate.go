package consensus

import (
	"fmt"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// SetCertificate sets the certificate that this process uses, which is nil without TLS.
func (m *Member) SetCertificate(certificate *wire.ServerCertificate) {
	m.sender.certificate = certificate
}

// ListCertificates returns the certificate of each member, or nil in the place of one that has reported none to this process.
func (m *Member) ListCertificates() (certificates []*wire.ServerCertificate) {
	for _, slot := range m.membership.Slots {
		if slot.Address == m.config.Address {
			certificates = append(certificates, m.sender.certificate)
		} else {
			certificates = append(certificates, m.peers.ensurePeer(slot.Address).certificate)
		}
	}
	return certificates
}

// HandleRefusedKey stops the member. No present member has a refused key, and no server will send it the membership.
func (m *Member) HandleRefusedKey(refusal error) {
	m.stopWithError(fmt.Errorf("%w, or has the key of a removed node: %w", ErrRemoved, refusal))
}
