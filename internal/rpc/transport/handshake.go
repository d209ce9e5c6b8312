package transport

import (
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// ErrRefused means that the handshake failed for a reason that a retry will not remove: credentials, wire versions
// or the cluster ID.
var ErrRefused = errors.New("connection refused by the handshake")

// tlsHandshakeRecord is the first byte that a TLS client sends.
const tlsHandshakeRecord = 0x16

func makeLocalHello(config *Config) *wire.Hello {
	hello := proto.CloneOf(config.Hello())
	hello.MinVersion = MinWireVersion
	hello.MaxVersion = MaxWireVersion
	hello.Protocol = "keelson\n"
	return hello
}

func writeHello(writer io.Writer, hello *wire.Hello) error {
	frame := make([]byte, headerBytes+hello.SizeVT())
	if err := encodeFrame(frame, wire.FrameType_FRAME_TYPE_HELLO, hello); err != nil {
		return err
	}
	_, err := writer.Write(frame)
	return err
}

// readHello reads exactly one frame, which must be a Hello.
func readHello(reader io.Reader) (*wire.Hello, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	if header[0] == tlsHandshakeRecord {
		return nil, fmt.Errorf("%w: received a TLS handshake, but TLS is not enabled on this port", ErrProtocol)
	}
	_, length, err := helloPolicy.decodeHeader(header[:])
	if err != nil {
		return nil, err
	}
	payload := make([]byte, length-headerBytes)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	hello := &wire.Hello{}
	if err := hello.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("%w: malformed Hello: %w", ErrProtocol, err)
	}
	return hello, nil
}

// checkCompatibility compares the Hellos of the dialling and the accepting end.
func checkCompatibility(dialler, acceptor *wire.Hello) error {
	if max(dialler.MinVersion, acceptor.MinVersion) > min(dialler.MaxVersion, acceptor.MaxVersion) {
		return fmt.Errorf("no common wire version: the dialling end supports %d to %d, the accepting end %d to %d",
			dialler.MinVersion, dialler.MaxVersion, acceptor.MinVersion, acceptor.MaxVersion)
	}
	if err := errors.Join(checkServerVersion(dialler, acceptor), checkServerVersion(acceptor, dialler)); err != nil {
		return err
	}
	if dialler.ClusterId != 0 && acceptor.ClusterId != 0 && dialler.ClusterId != acceptor.ClusterId {
		return fmt.Errorf("cluster ID mismatch: the dialling end belongs to cluster %016x, the accepting end to %016x",
			dialler.ClusterId, acceptor.ClusterId)
	}
	if _, known := wire.Role_name[int32(dialler.Role)]; !known || dialler.Role == wire.Role_ROLE_UNSPECIFIED {
		return fmt.Errorf("role %v of the dialling end is invalid", dialler.Role)
	}
	if _, known := wire.TrafficClass_name[int32(dialler.TrafficClass)]; !known {
		return fmt.Errorf("traffic class %v of the dialling end is invalid", dialler.TrafficClass)
	}
	return nil
}

// checkServerVersion refuses a server that cannot read the formats of the other end's cluster version, and one of release
// 0.4.0 whose cluster is still at an earlier version. Any message of this release would finalize that upgrade.
func checkServerVersion(checked, other *wire.Hello) error {
	isServer := checked.Role == wire.Role_ROLE_NODE || checked.Role == wire.Role_ROLE_MANAGER
	if isServer && checked.MaxVersion < other.ClusterVersion {
		return fmt.Errorf("the cluster has version %d, but the server at %s supports versions up to %d; install a newer release there",
			other.ClusterVersion, checked.Address, checked.MaxVersion)
	}
	if isServer && checked.ClusterId != 0 && checked.ClusterVersion != 0 && id.ClusterVersion(checked.ClusterVersion) < id.OldestClusterVersion {
		return fmt.Errorf("the server at %s has cluster version %d, expected at least %d; finalize the upgrade to release 0.4.0, "+
			"or stop it and run keelson-migrate", checked.Address, checked.ClusterVersion, id.OldestClusterVersion)
	}
	return nil
}
