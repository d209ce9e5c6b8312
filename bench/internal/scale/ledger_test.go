package scale

import (
	"io"
	"testing"

	"github.com/dilworth-freight/keelson/examples/freight"
)

func TestLedgerCheckAcceptsOnlyEachChargeOnce(t *testing.T) {
	makeEntry := func(key string, cents int64) freight.LedgerEntry {
		return freight.LedgerEntry{IdempotencyKey: key, WorkflowID: "shipment", Cents: cents}
	}
	first, second := makeEntry("a", majorityCents), makeEntry("b", minorityCents)
	for name, test := range map[string]struct {
		entries    []freight.LedgerEntry
		secondStep uint64
		isExact    bool
	}{
		"repeated delivery":  {[]freight.LedgerEntry{second, first, first}, 2, true},
		"empty ledger":       {nil, 2, false},
		"lost effect":        {[]freight.LedgerEntry{first}, 2, false},
		"repeated effect":    {[]freight.LedgerEntry{first, second, makeEntry("c", minorityCents)}, 2, false},
		"reused key":         {[]freight.LedgerEntry{first, second, makeEntry("a", minorityCents)}, 2, false},
		"step on both sides": {[]freight.LedgerEntry{first, second}, 1, false},
	} {
		billing := Billing{Entries: test.entries, Charges: []*Charge{
			{WorkflowID: "shipment", Status: freight.Status{Step: test.secondStep}}, {WorkflowID: "shipment", Status: freight.Status{Step: 1}},
		}}
		if err := billing.checkLedger(io.Discard, 1); (err == nil) != test.isExact {
			t.Errorf("%s: checkLedger returned %v, and isExact is %v", name, err, test.isExact)
		}
	}
}
