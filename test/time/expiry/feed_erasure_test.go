package expiry_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/client"
)

func TestPurgedBytesLeaveTheBacklogOfASubscription(t *testing.T) {
	f := startFixture(t, "--log-retention", "1MiB", "--erasure-delay", "1s")
	f.runCommand("subscription", "create", "stopped")
	secret := rand.Text()
	values := map[string]string{"customer": secret, "other": rand.Text()}
	for _, partitionKey := range []string{"customer", "other", "customer"} {
		f.writeItems(partitionKey, client.Put("", []byte(values[partitionKey])))
	}
	f.flushStores(secret)
	f.runCommand("purge", "customer", "--yes")
	f.WaitUntil(cleanupTimeout, "no file holds the changes", func() error {
		// Writes cause the checkpoints that flush the deletion.
		_, err := f.store.Put(t.Context(), "filler", "", make([]byte, 16<<10))
		if paths := f.listFilesWith("*.run", secret); len(paths) > 0 {
			return errors.Join(err, fmt.Errorf("the files %q hold them", paths))
		}
		return err
	})
}
