package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
)

// storedCursor is the position of a scan in Pebble.
type storedCursor struct {
	iterator *pebble.Iterator
	query    *partition.Query
	// key is nil at the end of the range and after an error.
	key, value []byte
	// records holds the rest of the current bucket, after key, in the order of the scan.
	records []partition.Mutation
	err     error
}

// compareTo is positive if the scan reaches the cursor before key, and negative if after key or never.
func (c *storedCursor) compareTo(key []byte) int {
	switch {
	case c.key == nil:
		return -1
	case c.query.Reverse:
		return bytes.Compare(c.key, key)
	default:
		return bytes.Compare(key, c.key)
	}
}

func (c *storedCursor) seekFirst() {
	if c.query.Reverse {
		c.loadPosition(c.iterator.Last())
	} else {
		c.loadPosition(c.iterator.First())
	}
}

func (c *storedCursor) stepIterator() bool {
	if c.query.Reverse {
		return c.iterator.Prev()
	}
	return c.iterator.Next()
}

func (c *storedCursor) loadPosition(isValid bool) {
	for ; isValid; isValid = c.stepIterator() {
		c.key = c.iterator.Key()
		c.value, c.err = c.iterator.ValueAndErr()
		if c.err != nil {
			break
		}
		if !isSessionKey(c.key) {
			return
		}
		c.records = unpackBucket(c.key, c.value, c.query.Range)
		if c.query.Reverse {
			slices.Reverse(c.records)
		}
		if len(c.records) > 0 {
			c.advanceCursor()
			return
		}
	}
	c.key = nil
}

func (c *storedCursor) advanceCursor() {
	if len(c.records) == 0 {
		c.loadPosition(c.stepIterator())
		return
	}
	c.key = c.records[0].Key
	c.value = c.records[0].Value
	c.records = c.records[1:]
}
