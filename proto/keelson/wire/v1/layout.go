package wire

import "github.com/dilworth-freight/keelson/internal/base/layout"

// GetLayout returns the partitions of the table. A nil table has none.
func (t *Table) GetLayout() layout.Layout { return layout.New(t.GetPartitionCount()) }
