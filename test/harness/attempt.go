package harness

import (
	"context"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/rpc/transport"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// SendAttempt sends one attempt of an admin call to node, as a client library does.
func SendAttempt(ctx context.Context, node *Process, request *wire.Request) error {
	conn, err := transport.Dial(ctx, node.Address, transport.Config{Hello: func() *wire.Hello { return &wire.Hello{Role: wire.Role_ROLE_CLIENT} }})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, conn.Close)()
	conn.Send(wire.FrameType_FRAME_TYPE_REQUEST, request)
	result := fmt.Errorf("%s did not answer", node)
	_ = conn.ReadFrames(func(frames []transport.Frame) { // It always ends with the reason of Close.
		defer conn.Close()
		var response wire.Response
		if result = response.UnmarshalVT(frames[0].Payload); result == nil && response.Code != wire.Code_CODE_OK {
			result = fmt.Errorf("%s answered %v: %s", node, response.Code, response.Message)
		}
	})
	return result
}
