package conversion

import (
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/storage/engine"
)

// guardedCursor is a cursor of Pebble that is stale once its partition has switched, because Pebble then deletes the
// rows, and may close. It also wraps the cursor's DiskRead.
type guardedCursor struct {
	engine.Cursor
	partition.DiskRead
	owner       *Engine
	partitionID id.Partition
}

func (e *Engine) guardCursors(cursors []engine.Cursor, partitionID id.Partition) {
	for index, cursor := range cursors {
		cursors[index] = &guardedCursor{Cursor: cursor, owner: e, partitionID: partitionID}
	}
}

func (c *guardedCursor) ReadRows() (rows []partition.Mutation, pending partition.DiskRead, err error) {
	if c.owner.findPebble(c.partitionID) == nil {
		return nil, nil, engine.ErrStale
	}
	if rows, c.DiskRead, err = c.Cursor.ReadRows(); c.DiskRead != nil {
		pending = c
	}
	return rows, pending, err
}

func (c *guardedCursor) Execute() {
	c.owner.closeMutex.RLock()
	defer c.owner.closeMutex.RUnlock()
	if c.owner.findPebble(c.partitionID) != nil {
		c.DiskRead.Execute()
	}
}
