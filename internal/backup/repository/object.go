package repository

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/dilworth-freight/keelson/internal/base/id"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

const (
	// ManifestDirectoryName follows the names of the partitions' directories.
	ManifestDirectoryName = "manifests"
	checksumBytes         = 16
	// An encrypted object is a salt and the result of AES-256-GCM. Its key is derived from the salt and used once, so the
	// nonce is constant, and the number of objects has no limit.
	saltBytes, nonceBytes, tagBytes = 32, 12, 16
	// maxObjectBytes is above the manifest of the largest table, and above a chunk with the largest log entry.
	maxObjectBytes = 256 << 20
	// maxPlainBytes bounds a header or a summary.
	maxPlainBytes = 64 << 10
)

var errChecksum = errors.New("its checksum does not match")

// Message is a protobuf message.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// Buffers is memory that consecutive transfers reuse. After an error other than an *ObjectError, an abandoned call may
// still access it.
type Buffers struct {
	// Content is the result of ReadObject. WriteObject does not use it, so its caller may.
	Content []byte
	stored  []byte
}

// Directory holds the immutable objects of one partition, or the manifests of one table.
type Directory struct {
	repository *Repository
	prefix     string
}

// GetPartitionDirectory returns the directory of a partition's chunks, log and object lists.
func (r *Repository) GetPartitionDirectory(table id.Table, partitionIndex uint32) Directory {
	return r.getDirectory(table, fmt.Sprint(partitionIndex))
}

// GetManifestDirectory returns the directory of a table's manifests.
func (r *Repository) GetManifestDirectory(table id.Table) Directory {
	return r.getDirectory(table, ManifestDirectoryName)
}

func (r *Repository) getDirectory(table id.Table, name string) Directory {
	return Directory{r, fmt.Sprintf("tables/%010x/%s/", uint64(table), name)}
}

func formatSequence(sequence uint64) string { return fmt.Sprintf("%010d", sequence) }

func formatName(reference *wire.ObjectReference) string {
	return fmt.Sprintf("%s-%x", formatSequence(reference.GetSequence()), reference.GetChecksum())
}

func computeChecksum(data []byte) []byte {
	sum := sha256.Sum256(data)
	return sum[:checksumBytes]
}

// requireValue takes the result of a function that fails only for a key of the wrong size.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (r *Repository) computeKeyCheck() []byte {
	if len(r.key) == 0 {
		return nil
	}
	return requireValue(hkdf.Key(sha256.New, r.key, nil, "key check", checksumBytes))
}

// makeCipher binds an object to its directory.
func (d Directory) makeCipher(salt []byte) cipher.AEAD {
	key := requireValue(hkdf.Key(sha256.New, d.repository.key, salt, d.prefix, KeyBytes))
	return requireValue(cipher.NewGCM(requireValue(aes.NewCipher(key))))
}

// WriteObject stores content as a part of the backup with sequence, and reads it back.
func (d Directory) WriteObject(
	ctx context.Context, sequence uint64, content []byte, buffers *Buffers,
) (*wire.ObjectReference, error) {
	maxSize := saltBytes + s2.MaxEncodedLen(len(content)) + tagBytes
	buffers.stored = slices.Grow(buffers.stored[:0], maxSize)[:maxSize]
	stored := s2.Encode(buffers.stored[saltBytes:], content)
	if len(d.repository.key) != 0 {
		salt := buffers.stored[:saltBytes]
		_, _ = rand.Read(salt) // It never fails.
		stored = d.makeCipher(salt).Seal(salt, make([]byte, nonceBytes), stored, nil)
	}
	reference := &wire.ObjectReference{Sequence: sequence, Checksum: computeChecksum(stored), SizeBytes: uint64(len(stored))}
	if err := d.repository.writeBytes(ctx, d.prefix+formatName(reference), stored, false); err != nil {
		return nil, err
	}
	if err := d.CheckObject(ctx, reference, buffers); err != nil {
		// The result is no *ObjectError, because a repetition replaces the object.
		return nil, fmt.Errorf("after its upload to %s: %s", d.repository.url, err.Error())
	}
	return reference, nil
}

// CheckObject reads an object, and fails with an *ObjectError unless it has the checksum of reference.
func (d Directory) CheckObject(ctx context.Context, reference *wire.ObjectReference, buffers *Buffers) error {
	name := d.prefix + formatName(reference)
	stored, err := d.repository.readBytes(ctx, name, buffers.stored, int64(min(reference.GetSizeBytes(), maxObjectBytes)))
	if err != nil {
		return err
	}
	if buffers.stored = stored; !bytes.Equal(computeChecksum(stored), reference.GetChecksum()) {
		return newDamageError(name, errChecksum)
	}
	return nil
}

// ReadObject verifies an object, and puts its content into buffers.Content. An error of validate counts as damage.
func (d Directory) ReadObject(
	ctx context.Context, reference *wire.ObjectReference, buffers *Buffers, validate func([]byte) error,
) error {
	err := d.CheckObject(ctx, reference, buffers)
	if err != nil {
		return err
	}
	if buffers.Content, err = d.decodeObject(buffers.stored, buffers.Content); err == nil {
		err = validate(buffers.Content)
	}
	if err != nil {
		return newDamageError(d.prefix+formatName(reference), err)
	}
	return nil
}

// decodeObject overwrites stored.
func (d Directory) decodeObject(stored, buffer []byte) (content []byte, err error) {
	if len(d.repository.key) != 0 {
		salt := stored[:min(saltBytes, len(stored))]
		encrypted := stored[len(salt):]
		if stored, err = d.makeCipher(salt).Open(encrypted[:0], make([]byte, nonceBytes), encrypted, nil); err != nil {
			return nil, err
		}
	}
	if size, _ := s2.DecodedLen(stored); size > maxObjectBytes {
		return nil, fmt.Errorf("its content has %d bytes; the limit is %d", size, maxObjectBytes)
	}
	return s2.Decode(buffer, stored)
}

// WriteMessage is WriteObject for a message.
func (d Directory) WriteMessage(ctx context.Context, sequence uint64, message Message) (*wire.ObjectReference, error) {
	content, err := message.MarshalVT()
	if err != nil {
		return nil, err
	}
	return d.WriteObject(ctx, sequence, content, &Buffers{})
}

// ReadMessage is ReadObject for a message.
func (d Directory) ReadMessage(ctx context.Context, reference *wire.ObjectReference, message Message) error {
	return d.ReadObject(ctx, reference, &Buffers{}, message.UnmarshalVT)
}

// SequenceRange selects the objects of the backups from First to Last, both included.
type SequenceRange struct{ First, Last uint64 }

func (d Directory) listRange(ctx context.Context, sequences SequenceRange) ([]string, error) {
	names, err := d.repository.listNames(ctx, d.prefix, formatSequence(sequences.Last+1))
	index, _ := slices.BinarySearch(names, formatSequence(sequences.First))
	return names[index:], err
}

// HasObjects reports whether the directory has an object in sequences.
func (d Directory) HasObjects(ctx context.Context, sequences SequenceRange) (bool, error) {
	names, err := d.listRange(ctx, sequences)
	return len(names) > 0, err
}

// ListSuspectObjects returns those of objects that the directory's listing lacks, or shows with another size.
func (d Directory) ListSuspectObjects(ctx context.Context, objects []*wire.ObjectReference) ([]*wire.ObjectReference, error) {
	if len(objects) == 0 {
		return nil, nil
	}
	sizes, err := d.repository.listSizes(ctx, listing{directory: d.prefix, delimiter: "/", needsSizes: true})
	return slices.DeleteFunc(slices.Clone(objects), func(object *wire.ObjectReference) bool {
		return sizes[formatName(object)] == int64(object.SizeBytes)
	}), err
}

// DeleteUnreferenced lists the directory, and deletes the objects in sequences, except for kept.
func (d Directory) DeleteUnreferenced(ctx context.Context, sequences SequenceRange, kept []*wire.ObjectReference) error {
	names, err := d.listRange(ctx, sequences)
	if err != nil {
		return err
	}
	return d.deleteNames(ctx, names, kept)
}

// DeleteObjects deletes objects, except for kept.
func (d Directory) DeleteObjects(ctx context.Context, objects, kept []*wire.ObjectReference) error {
	var names []string
	for _, reference := range objects {
		names = append(names, formatName(reference))
	}
	return d.deleteNames(ctx, slices.Compact(names), kept)
}

func (d Directory) deleteNames(ctx context.Context, names []string, kept []*wire.ObjectReference) (err error) {
	isKept := map[string]bool{}
	for _, reference := range kept {
		isKept[formatName(reference)] = true
	}
	for _, name := range names {
		if err == nil && !isKept[name] {
			err = d.repository.deleteObject(ctx, d.prefix+name)
		}
	}
	return err
}

// writePlainMessage is writeBytes for a message that is followed by its checksum.
func (r *Repository) writePlainMessage(ctx context.Context, name string, message Message, mustBeNew bool) error {
	content, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return r.writeBytes(ctx, name, append(content, computeChecksum(content)...), mustBeNew)
}

func (r *Repository) readPlainMessage(ctx context.Context, name string, message Message) error {
	stored, err := r.readBytes(ctx, name, nil, maxPlainBytes)
	if err != nil {
		return err
	}
	content := stored[:max(len(stored)-checksumBytes, 0)]
	if !bytes.Equal(computeChecksum(content), stored[len(content):]) {
		return newDamageError(name, errChecksum)
	}
	if err := message.UnmarshalVT(content); err != nil {
		return newDamageError(name, err)
	}
	return nil
}
