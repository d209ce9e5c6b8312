package cli

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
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

// byteSize is a flag value such as 512MiB or 4GB.
type byteSize int64

func addSizeFlag(command *cobra.Command, target *int64, name string, defaultValue int64, usage string) {
	*target = defaultValue
	command.Flags().Var((*byteSize)(target), name, usage)
}

func (b *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return errors.New("expected a size such as 512MiB or 4GiB")
	}
	*b = byteSize(size)
	return nil
}

func (b *byteSize) String() string { return strings.ReplaceAll(humanize.IBytes(uint64(*b)), " ", "") }

func (*byteSize) Type() string { return "size" }
