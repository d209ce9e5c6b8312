package wal

import "github.com/dilworth-freight/keelson/internal/base/id"

// The bounds file changes with every sync, so every tool that restores the log writes it. Unless the tool overwrites it in
// place, the result has another identity than the one that the file records.

const (
	// originOffset is the offset of the record with the identity in the page. Release 0.4.0 ignores and clears it.
	originOffset = 64
	// generationPosition marks the record that takes its place without a birth time: FileIdentity.Generation, or 0 for no
	// identity. Release 0.5.0 ignores and clears it.
	generationPosition = boundsPosition - 3
	// originChecksumSeed replaces the log's identity, which a log without segments lacks.
	originChecksumSeed identity = 0
)

// FileIdentity tells a file from its copies. A field is 0 if the file system does not report it.
type FileIdentity struct {
	// BirthTime is in nanoseconds. It survives a rename, a new owner and a new mount.
	BirthTime uint64
	// Inode decides only where BirthTime is hidden. A new file can get the number of a deleted one, and resize2fs and some
	// network file systems renumber files.
	Inode uint64
	// Generation is the inode's, which is recorded if there is no BirthTime. Each new file gets another.
	Generation uint64
}

// foreignIdentity is recorded for originCopy, and replacedIdentity for originReplaced.
var foreignIdentity, replacedIdentity = FileIdentity{BirthTime: 1}, FileIdentity{BirthTime: 2}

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
	// originReplaced is originCopy for bounds that Open has replaced because they were lost.
	originReplaced
)

// IsCopy reports whether the log was copied, or MarkAsCopy was called, since the last MarkAsOriginal or ClearIdentity.
func (l *Log) IsCopy() bool { return l.segments.bounds.getOrigin() >= originCopy }

// HasLostBounds implies IsCopy, and ends with it. The oldest segments of such a log may be missing too.
func (l *Log) HasLostBounds() bool { return l.segments.bounds.getOrigin() == originReplaced }

func (b *boundsFile) getOrigin() fileOrigin {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.origin
}

// MarkAsOriginal records the identity of the log's files. Only a full disk postpones that to a later sync.
func (l *Log) MarkAsOriginal() error { return l.segments.recordOrigin(originOriginal) }

// MarkAsCopy records an identity that no file has.
func (l *Log) MarkAsCopy() error { return l.segments.recordOrigin(originCopy) }

// ClearIdentity records no identity, as release 0.4.0 does.
func (l *Log) ClearIdentity() error { return l.segments.recordOrigin(originUnknown) }

// CheckIdentityRecord follows Open. The bounds of a log that this release has opened always have a record, if only one
// without an identity. If isRequired, its absence is therefore damage that may hide a copy.
func (l *Log) CheckIdentityRecord(isRequired bool) error {
	b := &l.segments.bounds
	if !b.lacksOriginRecord || l.GetEnd() == 0 {
		return nil
	}
	if isRequired {
		return l.MarkAsCopy()
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return ignoreDiskFull(l.segments.saveBoundsLocked())
}

func (s *segmentSet) recordOrigin(origin fileOrigin) error {
	b := &s.bounds
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.origin == origin || b.origin == originReplaced && origin == originCopy {
		return nil
	}
	b.origin = origin
	return ignoreDiskFull(s.saveBoundsLocked())
}

func (s *segmentSet) findOrigin(page []byte) (fileOrigin, error) {
	birthTime, inode, isValid := originChecksumSeed.findPair(page[originOffset:], boundsPosition)
	if !isValid {
		return s.findOriginByGeneration(page)
	}
	recorded := FileIdentity{BirthTime: uint64(birthTime), Inode: uint64(inode)}
	if recorded == replacedIdentity {
		return originReplaced, nil
	}
	fileIdentity, err := s.fs.IdentifyFile(s.getPath(boundsName))
	if fileIdentity.isCopyOf(recorded) {
		return originCopy, err
	}
	return originOriginal, err
}

func (s *segmentSet) findOriginByGeneration(page []byte) (fileOrigin, error) {
	generation, _, isValid := originChecksumSeed.findPair(page[originOffset:], generationPosition)
	if s.bounds.lacksOriginRecord = !isValid; generation == 0 {
		return originUnknown, nil
	}
	fileIdentity, err := s.fs.IdentifyFile(s.getPath(boundsName))
	// A file with a birth time and without a generation is on another file system.
	if fileIdentity.Generation != uint64(generation) && (fileIdentity.Generation != 0 || fileIdentity.BirthTime != 0) {
		return originCopy, err
	}
	return originOriginal, err
}

func (b *boundsFile) encodeOriginLocked() {
	recorded := b.fileIdentity
	if b.origin == originCopy {
		recorded = foreignIdentity
	}
	if b.origin == originReplaced {
		recorded = replacedIdentity
	}
	if b.origin == originUnknown {
		recorded = FileIdentity{}
	}
	if recorded.BirthTime != 0 {
		originChecksumSeed.encodePair(b.page[originOffset:], boundsPosition, id.Position(recorded.BirthTime), id.Position(recorded.Inode))
	} else {
		originChecksumSeed.encodePair(b.page[originOffset:], generationPosition, id.Position(recorded.Generation), 0)
	}
}
