package entrylog

import (
	"fmt"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestHoldEvictsOnlyItsOwnKind(t *testing.T) {
	const otherKind = ReaderBackup + 1
	holds := AddHold(nil, &wire.LogHold{ReaderKind: ReaderBackup, HolderId: 1, FirstIndex: 10})
	for _, holderID := range []uint64{1, 2, 3, 4, 5, 3} {
		holds = AddHold(holds, &wire.LogHold{ReaderKind: otherKind, HolderId: holderID, FirstIndex: 20})
	}
	var readers string
	for _, hold := range holds {
		readers += fmt.Sprintf("%d/%d ", hold.ReaderKind, hold.HolderId)
	}
	testutil.RequireValue(t, "the readers", readers, "0/1 1/2 1/4 1/5 1/3 ")
	testutil.RequireValue(t, "the highest index that is not held", FindUnheldIndex(holds, 30), 9)
}
