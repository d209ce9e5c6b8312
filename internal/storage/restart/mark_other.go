//go:build !linux

package restart

import "errors"

// DefaultRuntimeDirectory is empty, because only Linux has a boot ID.
const DefaultRuntimeDirectory = ""

func mapMark(_, _ string) (*Mark, error) { return nil, errors.ErrUnsupported }
