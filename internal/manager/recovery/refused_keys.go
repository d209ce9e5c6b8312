package recovery

import (
	"slices"

	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// listRefusedKeys returns previous and the key of each removed node, once all other servers are known to use other certificates.
// An equal name counts as the same certificate, because the others may be about to get the removed node's renewed one.
func (pb *Publisher) listRefusedKeys(previous []uint64) []uint64 {
	var removed []*wire.ServerCertificate
	for _, n := range pb.nodes.All {
		if certificate := n.Record.Certificate; n.Record.Removed && certificate != nil {
			if _, isListed := slices.BinarySearch(previous, certificate.KeyHash); !isListed {
				removed = append(removed, certificate)
			}
		}
	}
	if len(removed) == 0 || len(pb.MemberCertificates) == 0 {
		return previous
	}
	used := slices.Clone(pb.MemberCertificates)
	for _, n := range pb.nodes.All {
		if n.IsRegistered() || !n.Record.Removed && len(n.Partitions) > 0 {
			used = append(used, n.Record.Certificate)
		}
	}
	keyHashes := slices.Clone(previous)
	for _, certificate := range removed {
		if !slices.ContainsFunc(used, func(other *wire.ServerCertificate) bool {
			return other == nil || other.NameHash == certificate.NameHash || other.KeyHash == certificate.KeyHash
		}) {
			keyHashes = append(keyHashes, certificate.KeyHash)
		}
	}
	slices.Sort(keyHashes)
	return slices.Compact(keyHashes)
}
