package sim

import (
	"encoding/binary"
	"fmt"

	"github.com/dilworth-freight/keelson/internal/tools/checker"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// The resend family is a proxy that passes one HTTP request to two gateways. Each gateway is a client with a session of
// its own, so only a request ID connects the two copies.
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
	for range 2 {
		request := &wire.Request{Partition: uint64(operation.Partition), Call: body, ReadOnly: body.RequestId == ""}
		chooseValue(w.random, w.clients...).startCall(request, operationTimeout, func(*wire.Response, bool) {})
	}
	return true
}
