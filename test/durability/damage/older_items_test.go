package damage_test

import (
	"errors"
	"testing"

	"github.com/dilworth-freight/keelson/client"
)

func TestItemsOfVoterBehindTheLogSurviveDiscard(t *testing.T) {
	f := startFixture(t, 3, 1, false)
	const key = 0
	lagging, others := f.ListNodes()[0], f.ListNodes()[1:]
	f.stopWithItem(lagging, key)
	// The voter falls behind by several times the log's retention.
	const writtenBytes = 32 << 20
	for range writtenBytes / (itemCount * valueBytes) {
		f.writeKey(keyCount - 1)
	}
	for _, node := range others {
		f.waitForFlush(node)
	}
	f.Kill(others...)
	for _, node := range others {
		f.flipBitInItem(node, key)
	}
	f.StartProcesses(f.ListNodes()...)
	f.WaitUntil(waitTimeout, "a read reports the loss", func() error {
		if err := f.readItem(t.Context(), key, damagedItem); !errors.Is(err, client.ErrDataLoss) {
			return errors.Join(errors.New("the read has another result"), err)
		}
		return nil
	})
	f.WaitUntil(waitTimeout, "the older item is readable", func() error {
		f.movePrimary(0, lagging)
		_, err := f.RunCommand(t.Context(), "partition", "discard-lost", "0", "--keep-items-of", lagging.Name, "--yes")
		return errors.Join(err, f.readItem(t.Context(), key, damagedItem))
	})
	f.WaitUntilHealthy()
	for _, node := range f.ListNodes() {
		f.requireKeysOn(node)
	}
}
