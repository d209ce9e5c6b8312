package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// formatEnum turns PARTITION_HEALTH_NO_QUORUM into "no quorum".
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(value.String(), prefix), "_", " "))
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
}

// formatCopyProgress describes a copy. A secondsLeft of 0 is unknown.
func formatCopyProgress(copiedBytes, totalBytes uint64, secondsLeft float64) string {
	text := humanize.IBytes(copiedBytes) + " of " + humanize.IBytes(totalBytes)
	if secondsLeft > 0 {
		text += ", " + formatSeconds(secondsLeft) + " left"
	}
	return text
}
