package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
)

// The primary answers only for entries that it has synced, so after a crash of its process it has every acknowledged write.
func TestFailoverWithCopiedVoterAndIntactLastPrimary(t *testing.T) {
	for name, isCopied := range map[string]bool{"original files": false, "copied files": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				returning := s.secondaries[0]
				s.commitWrite()
				s.runFor(2 * time.Second)
				image := returning.captureImage()
				s.stopNodes(s.primary, s.secondaries[0], s.secondaries[1])
				if isCopied {
					s.restoreImageUnseen(returning, image, restoreFiles)
				}
				primaryCount := len(s.history.Primaries)
				s.startNodes(s.primary, returning)
				var violation error
				if !s.runUntil(primaryTimeout, func() bool { return len(s.history.Primaries) > primaryCount }) {
					violation = fmt.Errorf("the partition has no primary after %v", primaryTimeout)
				}
				if isCopied {
					knownbug.ExpectFailure(t, violation)
				} else if violation != nil {
					t.Error(violation)
				}
			})
		})
	}
}
