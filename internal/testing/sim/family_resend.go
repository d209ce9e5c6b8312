package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The resend family is a proxy that passes one HTTP request to two gateways. Each gateway is a client with a session of
// its own, so only a request ID connects the two copies. Each has the metadata of another span.
var _ = registerFamily(family{name: "resend", faults: []fault{{"call resent by a proxy", 2, resendCall}}})

// resendCall records one charge. With a request ID it may be applied once, and without one not at all.
func resendCall(i *injector) bool {
	w := i.world
	l := &w.workload
	if len(w.workers) == 0 || len(w.oracle.partitions) == 0 || l.isStopped {
		return false
	}
	l.sequence++
	key := l.chooseKey(&l.workflows, "shipment-")
	body := &keelsonv1.CallRequest{
		Type: shipmentType, Id: key.name, Method: methodCharge, Input: binary.BigEndian.AppendUint64(nil, uint64(l.sequence)),
		RequestId: chooseValue(w.random, "", fmt.Sprint("request-", l.sequence)),
	}
	operation := checker.Operation{
		Kind: checker.KindCall, Key: key.name, Partition: w.findPartition(key.name), Start: w.now, End: w.now,
		Step: &checker.Step{Cents: int64(l.sequence)}, Outcome: checker.OutcomeUnknown,
	}
	if body.RequestId == "" {
		operation.Outcome = checker.OutcomeNotApplied
	}
	w.history.Operations = append(w.history.Operations, operation)
	traces := getState[traceOracle](w)
	traces.tracedCents = append(traces.tracedCents, operation.Step.Cents)
	for span := range 2 {
		request := &wire.Request{Partition: uint64(operation.Partition), Call: proto.CloneOf(body), ReadOnly: body.RequestId == ""}
		request.Call.Metadata = map[string]string{traceKey: fmt.Sprint(operation.Step.Cents, "/", span)}
		chooseValue(w.random, w.clients...).startCall(request, operationTimeout, func(response *wire.Response, _ bool) {
			if body.RequestId != "" && response.GetCode() == wire.Code_CODE_INVALID_ARGUMENT {
				w.reportViolation("metadata: a copy of %s from another span has the response {%v}", body.RequestId, response)
			}
		})
	}
	return true
}

const traceKey = "trace"

// traceOracle requires each billed effect to have the metadata of its call, and of no other.
type traceOracle struct{ tracedCents []int64 }

func (o *traceOracle) checkEffect(w *world, cents int64, metadata map[string]string) {
	trace, isTraced := metadata[traceKey], slices.Contains(o.tracedCents, cents)
	isMissing := trace == "" && isTraced && w.creationVersion != id.ClusterVersion4
	if isMissing || trace != "" && !strings.HasPrefix(trace, fmt.Sprint(cents, "/")) {
		w.reportViolation("metadata: the effect of %d cents has the trace %q", cents, trace)
	}
}
