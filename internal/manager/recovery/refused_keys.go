package recovery

import (
	"cmp"
	"slices"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// addCertificates sets the node_certificates and the refused_key_hashes of list. previous may be nil.
func (pb *Publisher) addCertificates(list, previous *wire.StoreList) {
	certificates := pb.listNodeCertificates(previous.GetNodeCertificates())
	list.RefusedKeyHashes = pb.listRefusedKeys(certificates, previous.GetRefusedKeyHashes())
	list.NodeCertificates = slices.DeleteFunc(certificates, func(listed *wire.NodeCertificate) bool {
		_, isRefused := slices.BinarySearch(list.RefusedKeyHashes, listed.Certificate.GetKeyHash())
		return isRefused
	})
}

// listNodeCertificates returns those of the nodes' records, and those of previous that the records have lost: in a manager
// rebuild, or because a removed node has joined again.
func (pb *Publisher) listNodeCertificates(previous []*wire.NodeCertificate) (certificates []*wire.NodeCertificate) {
	for _, n := range pb.nodes.All {
		if n.Record.Certificate != nil {
			certificates = append(certificates, &wire.NodeCertificate{NodeId: uint64(n.ID), Certificate: n.Record.Certificate, Removed: n.Record.Removed})
		}
	}
	for _, listed := range previous {
		var record *wire.NodeRecord
		if n := pb.nodes.ByID[id.Node(listed.NodeId)]; n != nil {
			record = n.Record
		}
		if record.GetCertificate().GetKeyHash() != listed.Certificate.GetKeyHash() && (listed.Removed || record.GetStoreId() == 0) {
			certificates = append(certificates,
				&wire.NodeCertificate{NodeId: listed.NodeId, Certificate: listed.Certificate, Removed: listed.Removed || record.GetRemoved()})
		}
	}
	slices.SortFunc(certificates, func(a, b *wire.NodeCertificate) int {
		return cmp.Or(cmp.Compare(a.NodeId, b.NodeId), cmp.Compare(a.Certificate.GetKeyHash(), b.Certificate.GetKeyHash()))
	})
	return certificates
}

// listRefusedKeys returns previous and the key of each removed node, once all other servers are known to use other certificates.
// An equal name counts as the same certificate, because the others may be about to get the removed node's renewed one.
func (pb *Publisher) listRefusedKeys(certificates []*wire.NodeCertificate, previous []uint64) []uint64 {
	var removed []*wire.NodeCertificate
	current := map[id.Node]*wire.ServerCertificate{}
	for _, listed := range certificates {
		if !listed.Removed {
			current[id.Node(listed.NodeId)] = listed.Certificate
		} else if _, isRefused := slices.BinarySearch(previous, listed.Certificate.GetKeyHash()); !isRefused {
			removed = append(removed, listed)
		}
	}
	if len(removed) == 0 || len(pb.MemberCertificates) == 0 {
		return previous
	}
	var used []*wire.NodeCertificate
	for _, certificate := range pb.MemberCertificates {
		used = append(used, &wire.NodeCertificate{Certificate: certificate})
	}
	for _, n := range pb.nodes.All {
		// A node that has been missing since a manager rebuild is not registered, and has its certificate only in the list.
		if current[n.ID] != nil || n.IsRegistered() || !n.Record.Removed && len(n.Partitions) > 0 {
			used = append(used, &wire.NodeCertificate{NodeId: uint64(n.ID), Certificate: current[n.ID]})
		}
	}
	keyHashes := slices.Clone(previous)
	for _, listed := range removed {
		if !slices.ContainsFunc(used, func(other *wire.NodeCertificate) bool {
			// A node that has joined again with a new key keeps its name.
			return other.Certificate == nil || other.Certificate.KeyHash == listed.Certificate.GetKeyHash() ||
				other.Certificate.NameHash == listed.Certificate.GetNameHash() && other.NodeId != listed.NodeId
		}) {
			keyHashes = append(keyHashes, listed.Certificate.GetKeyHash())
		}
	}
	slices.Sort(keyHashes)
	return slices.Compact(keyHashes)
}

// IsCertificateUnknown reports whether the servers use TLS, and the removal of node therefore leaves a valid key.
func (pb *Publisher) IsCertificateUnknown(node id.Node) bool {
	return slices.ContainsFunc(pb.MemberCertificates, func(certificate *wire.ServerCertificate) bool { return certificate != nil }) &&
		pb.nodes.GetNode(node).Record.Certificate == nil &&
		!slices.ContainsFunc(pb.lists.Published.GetList().GetNodeCertificates(),
			func(listed *wire.NodeCertificate) bool { return id.Node(listed.NodeId) == node })
}
