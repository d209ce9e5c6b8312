package wal

import "encoding/binary"

// The bounds file changes with every sync, so every tool that restores the log writes it. Unless the tool overwrites it in
// place, the result has another identity than the one that the file records.

const (
	// originOffset is the offset of the record with the identity in the page. Release 0.4.0 ignores and clears it.
	originOffset = 64
	originSize   = 16
	// originChecksumSeed replaces the log's identity, which a log without segments lacks.
	originChecksumSeed identity = 0
)

// FileIdentity tells a file from its copies. A field is 0 if the file system does not report it.
type FileIdentity struct {
	// BirthTime is in nanoseconds. It survives a rename, a new owner and a new mount. Without it, no identity is recorded.
	BirthTime uint64
	// Inode decides only where BirthTime is hidden. A new file can get the number of a deleted one, and resize2fs and some
	// network file systems renumber files.
	Inode uint64
}

// foreignIdentity is recorded for originCopy.
var foreignIdentity = FileIdentity{BirthTime: 1}

func (i FileIdentity) isCopyOf(recorded FileIdentity) bool {
	if i.BirthTime != 0 || recorded == foreignIdentity {
		return i.BirthTime != recorded.BirthTime
	}
	return i.Inode != 0 && i.Inode != recorded.Inode
}

// fileOrigin tells whether the bounds file is the one that has recorded its identity.
type fileOrigin int

const (
	originUnknown fileOrigin = iota
	originOriginal
	originCopy
)

// IsCopy reports whether the log was copied, or MarkAsCopy was called, since the last MarkAsOriginal.
func (l *Log) IsCopy() bool {
	b := &l.segments.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.origin == originCopy
}

// MarkAsOriginal records the identity of the log's files. Only a full disk postpones that to a later sync.
func (l *Log) MarkAsOriginal() error { return l.segments.recordOrigin(originOriginal) }

// MarkAsCopy records an identity that no file has.
func (l *Log) MarkAsCopy() error { return l.segments.recordOrigin(originCopy) }

func (s *segmentSet) recordOrigin(origin fileOrigin) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.origin == origin {
		return nil
	}
	b.origin = origin
	return s.trySaveBoundsLocked()
}

func (s *segmentSet) findOrigin(page []byte) (fileOrigin, error) {
	payload, isValid := originChecksumSeed.decodeRecord(page[originOffset:], boundsPosition)
	if !isValid || len(payload) != originSize {
		return originUnknown, nil
	}
	fileIdentity, err := s.fs.IdentifyFile(s.getPath(boundsName))
	if fileIdentity.isCopyOf(FileIdentity{binary.LittleEndian.Uint64(payload), binary.LittleEndian.Uint64(payload[8:])}) {
		return originCopy, err
	}
	return originOriginal, err
}

func (b *boundsFile) encodeOriginLocked() {
	recorded := b.fileIdentity
	if b.origin == originCopy {
		recorded = foreignIdentity
	}
	frame := b.page[originOffset:][:recordHeaderSize+originSize]
	if b.origin != originUnknown && recorded.BirthTime != 0 {
		binary.LittleEndian.PutUint64(frame[recordHeaderSize:], recorded.BirthTime)
		binary.LittleEndian.PutUint64(frame[recordHeaderSize+8:], recorded.Inode)
		originChecksumSeed.encodeRecordHeader(frame, boundsPosition)
	}
}
