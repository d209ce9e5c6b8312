package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// heldRound lets a test end a confirmation round at the time of its choice.
type heldRound struct {
	*testPrimary
	done partition.Completion
}

func (h *heldRound) Confirm(done partition.Completion) { h.done = done }

// runColdRead ends the round and the load of a cold read in the given order, and describes its responses.
func runColdRead(t *testing.T, isScan, isLoadFirst, isConfirmed bool, loadError *partition.LoadError, value string) (responses []string) {
	p := &heldRound{testPrimary: newTestPrimary()}
	p.sendWrite(p.makeRequest(makePut("status", value)), false)
	p.SetCold(true)
	respond := func(response *wire.Response) {
		item := response.GetGet().GetItem()
		if items := response.GetScan().GetItems(); len(items) == 1 {
			item = items[0]
		}
		responses = append(responses, fmt.Sprint(response.Code, " ", string(item.GetValue()) == value))
	}
	if isScan {
		p.service.HandleScan(p, &keelsonv1.ScanRequest{PartitionKey: "shipment"}, respond)
	} else {
		p.service.HandleGet(p, &keelsonv1.GetRequest{PartitionKey: "shipment", SortKey: "status"}, respond)
	}
	if p.done == nil || p.CountLoads() != 1 {
		t.Fatalf("has a round: %v, loads: %d; expected a round and one load at once", p.done != nil, p.CountLoads())
	}
	steps := []func(){func() { p.done(isConfirmed) }, func() { p.FinishLoad(0, loadError) }}
	if isLoadFirst {
		steps[0], steps[1] = steps[1], steps[0]
	}
	steps[0]()
	testutil.RequireValue(t, "the number of responses after the first completion", len(responses), 0)
	steps[1]()
	p.FinishLoads()
	return responses
}

func TestColdReadRespondsOnceAfterRoundAndLoad(t *testing.T) {
	for variant := range 8 {
		isScan, isLoadFirst, value := variant&1 != 0, variant&2 != 0, strings.Repeat("v", 1+variant/4*maxHeldValueBytes)
		responses := runColdRead(t, isScan, isLoadFirst, true, nil, value)
		testutil.RequireEqual(t, fmt.Sprint(responses), "[CODE_OK true]")
		responses = runColdRead(t, isScan, isLoadFirst, false, nil, value)
		testutil.RequireEqual(t, fmt.Sprint(responses), "[CODE_NOT_PRIMARY false]")
		responses = runColdRead(t, isScan, isLoadFirst, true, &partition.LoadError{Code: wire.Code_CODE_UNAVAILABLE}, value)
		testutil.RequireEqual(t, fmt.Sprint(responses), "[CODE_UNAVAILABLE false]")
	}
}
