package nodeserver

import (
	"time"

	"github.com/dilworth-freight/keelson/internal/dataplane/workflow/dispatch"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Most of the processor time of an operation arises after its time slice: in a confirmation, a load, the secondaries, a
// merge or a socket. It is therefore estimated from the operation's size.
const (
	costPerOperation                    = 5 * time.Microsecond
	costPerCommit                       = 15 * time.Microsecond
	costPerTask, costPerLoad            = 30 * time.Microsecond, 30 * time.Microsecond
	costPerReadRow, costPerWrittenRow   = 500 * time.Nanosecond, 5 * time.Microsecond
	costPerReadByte, costPerWrittenByte = 2 * time.Nanosecond, 8 * time.Nanosecond
	costPerGatewayCall                  = 150 * time.Microsecond
	// maxSmallCost is the cost above which an operation is large.
	maxSmallCost = 100 * time.Microsecond
)

// usage is the size of an operation, or of a part of one.
type usage struct {
	cost                      time.Duration
	operationCount, byteCount int
}

func (u *usage) addRead(rowCount, byteCount int) {
	u.cost += time.Duration(rowCount)*costPerReadRow + time.Duration(byteCount)*costPerReadByte
	u.byteCount += byteCount
}

func (u *usage) addWrite(rowCount, byteCount int) {
	u.cost += time.Duration(rowCount)*costPerWrittenRow + time.Duration(byteCount)*costPerWrittenByte
	u.byteCount += byteCount
}

func measureRequest(request *wire.Request, payloadBytes int) usage {
	measured := usage{cost: costPerOperation, operationCount: 1}
	switch {
	case request.Write != nil:
		measured.cost += costPerCommit
		measured.addWrite(len(request.Write.Mutations)+len(request.Write.Conditions), payloadBytes)
	case request.Call != nil || request.Send != nil || request.Workflow != nil:
		measured.cost += costPerCommit + costPerTask
		measured.addWrite(0, payloadBytes)
	default:
		measured.addRead(0, payloadBytes)
	}
	return measured
}

func (u *usage) addResponse(response *wire.Response) {
	u.addRead(len(response.Scan.GetItems()), response.SizeVT())
}

func measureWork(work dispatch.Usage) usage {
	measured := usage{cost: time.Duration(work.TaskCount) * (costPerTask + costPerCommit), operationCount: work.TaskCount}
	measured.addRead(work.ReadRows, work.ReadBytes)
	measured.addWrite(work.WrittenRows, work.WrittenBytes)
	return measured
}
