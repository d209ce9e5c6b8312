package nodeserver

import wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"

func (d coreDriver) DescribeCertificate() *wire.ServerCertificate {
	return d.config.Security.DescribeCertificate()
}

func (d coreDriver) SetRefusedKeys(keyHashes []uint64) { d.config.Security.SetRefusedKeys(keyHashes) }
