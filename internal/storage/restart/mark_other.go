//go:build !linux

package restart

import (
	"errors"
	"os"
)

// DefaultRuntimeDirectory is empty, because only Linux has a boot ID.
const DefaultRuntimeDirectory = ""

func mapMark(_, _ string) (*Mark, *os.File, error) { return nil, nil, errors.ErrUnsupported }
