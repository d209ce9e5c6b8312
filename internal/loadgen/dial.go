package loadgen

// Protocol is the interface through which load reaches a Keelson cluster.
type Protocol string

// The protocols. ProtocolHTTP is JSON over HTTP/1.1.
const (
	ProtocolNative Protocol = "native"
	ProtocolGRPC   Protocol = "grpc"
	ProtocolHTTP   Protocol = "http"
)
