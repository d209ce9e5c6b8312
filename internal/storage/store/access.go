package store

import "github.com/cockroachdb/pebble/v2"

// read runs a function that reads from Pebble. It must not keep an iterator or a snapshot, because Pebble may be reopened
// afterwards, and it must be restartable.
func (db *DB) read(readPebble func(*pebble.DB) error) {
	db.failOnError("read", readPebble(db.pebble))
}

// write runs a function that commits to Pebble or flushes it.
func (db *DB) write(writePebble func(*pebble.DB) error) error { return writePebble(db.pebble) }
