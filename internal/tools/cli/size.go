package cli

import (
	"errors"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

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
