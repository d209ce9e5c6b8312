package limits

const (
	// maxItemEncodingBytes bounds what protobuf adds to an item's keys and value: tags, lengths, version and expiry time.
	maxItemEncodingBytes = 56
	// maxPageTokenBytes bounds an encoded page token, which has up to two keys in base64.
	maxPageTokenBytes = 4 * MaxKeyBytes
)

// FitsPage reports whether a response of itemCount items, whose keys and values have contentBytes, is encoded in at most
// MaxScanBytes. That is the largest message that gRPC clients accept by default.
func FitsPage(itemCount, contentBytes int) bool {
	return contentBytes+itemCount*maxItemEncodingBytes+maxPageTokenBytes <= MaxScanBytes
}
