package sim

import (
	"testing"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

// A receiver rewrites the first message of its inbox when it resolves the arrival time, possibly in a later epoch.
func TestCutOracleDistinguishesRewriteFromReceipt(t *testing.T) {
	// The prefix has a table ID, a hash and the partition key "relay-0". The value is a wire.StoredMessage.
	const prefix, value = "tableID0hash0000\x01\x00\arelay-0", "\n\x06charge"
	w, o := &world{counters: map[string]int{}}, makeCutOracle()
	observeMutation := func(epoch uint64, kind string, operation partition.Operation) {
		o.epochs[0] = epoch
		o.observeMutation(w, logPosition{}, partition.Mutation{Operation: operation, Key: []byte(prefix + kind), Value: []byte(value)})
	}
	observeMutation(1, "e", partition.OperationPut)
	message := o.messagesByContent["charge"]
	observeMutation(2, "i", partition.OperationPut)
	observeMutation(3, "i", partition.OperationPut)
	testutil.RequireValue(t, "the message's epoch after a rewrite", message.epoch, 2)
	observeMutation(3, "i", partition.OperationDelete)
	observeMutation(4, "i", partition.OperationPut)
	testutil.RequireValue(t, "the message's epoch after a second receipt", message.epoch, 4)
}
