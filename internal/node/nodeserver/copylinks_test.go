package nodeserver

import (
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestActiveLinksShareCopyRate(t *testing.T) {
	const copyRate, totalRate = 100 << 20, linkRateFactor * (100 << 20)
	var links activeLinks
	start := time.Now()
	testutil.RequireValue(t, "the rate of the only link", links.computeShare(1, start, copyRate), totalRate)
	testutil.RequireValue(t, "the rate of a second link", links.computeShare(2, start, copyRate), totalRate/2)
	testutil.RequireValue(t, "the lowest rate", links.computeShare(2, start, 1), minLinkRate)
	later := start.Add(2 * activeLinkDuration)
	testutil.RequireValue(t, "the rate beside an idle link", links.computeShare(1, later, copyRate), totalRate)
}
