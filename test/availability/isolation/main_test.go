// Package isolation checks on real processes that no log, connection, table or slow disk stops the service.
package isolation

import (
	"strconv"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// writeKeys stores one item under each of keyCount partition keys.
func writeKeys(t *testing.T, store *client.Client, keyCount, valueBytes int) {
	t.Helper()
	for index := range keyCount {
		write := client.Write{PartitionKey: strconv.Itoa(index), Mutations: []client.Mutation{client.Put("item", make([]byte, valueBytes))}}
		_, err := store.Write(t.Context(), write)
		testutil.RequireNoError(t, err)
	}
}
