package gateway

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestStreamHoldsTheBudgetFromHeaderUntilNextRead(t *testing.T) {
	const messageBytes = 2 * freeBodyBytes
	budget, errNoMemory := semaphore.NewWeighted(messageBytes), errors.New("the budget is exhausted")
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, messageBytes), make([]byte, messageBytes)...)
	openBody := func() *streamBody {
		return &streamBody{
			source: iotest.OneByteReader(bytes.NewReader(envelope)), budget: budget, maxChargeBytes: messageBytes, cancelStream: func(error) {},
			acquireMemory: func(byteCount int64) error {
				if !budget.TryAcquire(byteCount) {
					return errNoMemory
				}
				return nil
			},
		}
	}
	readMessage := func(body *streamBody) error {
		_, err := io.ReadFull(body, make([]byte, len(envelope)))
		return err
	}
	first, second := openBody(), openBody()
	testutil.RequireNoError(t, readMessage(first))
	testutil.RequireValue(t, "whether another stream lacks memory", errors.Is(readMessage(openBody()), errNoMemory), true)
	testutil.RequireValue(t, "whether the first stream has ended", errors.Is(readMessage(first), io.EOF), true)
	testutil.RequireNoError(t, readMessage(second))
	second.endStream()
	testutil.RequireValue(t, "whether the budget is free", budget.TryAcquire(messageBytes), true)
}

func TestWorkerStreamsTakeTurnsAtTheirBudget(t *testing.T) {
	const messageBytes = 1 << 20
	g := startGatewayWith(t, messageBytes, answerRequest)
	workers := keelsonv1connect.NewWorkerServiceClient(g.http2, g.url, connect.WithGRPC())
	for range 3 {
		stream, err := workers.Attach(t.Context())
		testutil.RequireNoError(t, err)
		for range 2 {
			testutil.RequireNoError(t, stream.Send(&keelsonv1.WorkerBatch{Results: []*keelsonv1.TaskResult{{Output: make([]byte, messageBytes)}}}))
			_, err = stream.Receive()
			testutil.RequireNoError(t, err)
		}
		t.Cleanup(func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	}
}

func TestFieldLimitCoversTheListsOfARegisteredType(t *testing.T) {
	names := make([]string, wire.MaxWorkerBatchFields+1)
	for _, definition := range []*keelsonv1.WorkflowType{{Methods: names}, {ResidentIds: names}} {
		encoded, err := (&keelsonv1.WorkerBatch{Registration: &keelsonv1.Registration{Types: []*keelsonv1.WorkflowType{definition}}}).MarshalVT()
		testutil.RequireNoError(t, err)
		testutil.RequireValue(t, "whether the batch is refused", binaryCodec{}.Unmarshal(encoded, &keelsonv1.WorkerBatch{}) != nil, true)
	}
}
