// Package datadir manages the data directory of a node or a manager member: its lock, its format version, its
// identity, its current and quarantined stores, and its free space. docs/internals/formats.md describes the layout.
package datadir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/gofrs/flock"
	"github.com/zeebo/xxh3"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/storage/medium"
	"github.com/dilworth-freight/keelson/internal/storage/wal"
)

const (
	lockName     = "LOCK"
	identityName = "identity.json"
	// identityCopyName keeps one damaged file from costing the whole store.
	identityCopyName = "identity-copy.json"
	storePrefix      = "store-"
	storeFormat      = storePrefix + "%016x"
	deletedSuffix    = ".deleted"
)

// Role is the type of process that owns a directory.
type Role string

// The roles.
const (
	RoleNode    Role = "node"
	RoleManager Role = "manager"
)

var (
	// ErrInUse means that another process holds the directory's lock.
	ErrInUse = errors.New("data directory is in use by another process")
	// ErrUnsupportedFormat means that another release wrote the directory in a format that this one cannot read.
	ErrUnsupportedFormat = errors.New("unsupported data directory format")
	// ErrMismatch means that the directory belongs to another role, name or cluster.
	ErrMismatch = errors.New("data directory has another owner")
)

// Identity is the durable description of a directory.
type Identity struct {
	// FormatVersion is the cluster version. A new directory has id.OldestClusterVersion.
	FormatVersion id.ClusterVersion `json:"format_version"`
	Role          Role              `json:"role"`
	Name          string            `json:"name"`
	// ClusterID is 0 until the process has joined a cluster.
	ClusterID uint64   `json:"cluster_id,string"`
	StoreID   id.Store `json:"store_id,string"`
	// Generation is the highest manager generation that the process has seen.
	Generation id.Generation `json:"generation,string"`
}

// identityFile is the content of identity.json.
type identityFile struct {
	Identity
	Checksum uint64 `json:"checksum,string"`
	// RollbackGuard means that the directory has version 1, although FormatVersion is 2. Releases up to 0.4.0 write it.
	RollbackGuard bool `json:"rollback_guard,omitempty"`
}

func (i Identity) computeChecksum() uint64 {
	return xxh3.Hash(fmt.Appendf(nil, "%d %q %q %d %d %d", i.FormatVersion, i.Role, i.Name, i.ClusterID, i.StoreID, i.Generation))
}

// Directory is a locked data directory. Its methods are safe for concurrent use.
type Directory struct {
	path string
	lock *flock.Flock

	// writeMutex serializes updates. mutex guards identity and is never held during I/O.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	identity   Identity
}

// Open locks the directory at path, and creates it if necessary. It refuses a directory that is in use, has an
// unknown format, needs migration, belongs to another role or name, or lacks a volume of its store. If both files of the
// identity are damaged or its store is missing, the directory continues with a new store, and any other store counts as
// quarantined.
func Open(path string, role Role, name string) (*Directory, error) {
	if err := createDirectory(path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	return openLocked(path, func(d *Directory) error { return d.loadIdentity(role, name) })
}

func openLocked(path string, load func(*Directory) error) (*Directory, error) {
	directory := &Directory{path: path, lock: flock.New(filepath.Join(path, lockName))}
	locked, err := directory.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	if !locked {
		return nil, fmt.Errorf("%w: %s", ErrInUse, path)
	}
	if err := wal.CheckAlignment(directory.lock.Path()); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), directory.Close())
	}
	if err := load(directory); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// readIdentity returns nil if the file is missing or damaged.
func (d *Directory) readIdentity(fileName string) (*Identity, error) {
	data, err := readExistingFile(filepath.Join(d.path, fileName))
	if err != nil {
		return nil, err
	}
	var saved identityFile
	// A newer format may have other field types. The decoder still sets FormatVersion in that case.
	// The byte order mark of an editor is not damage.
	isDecoded := json.Unmarshal(bytes.TrimPrefix(data, []byte("\uFEFF")), &saved) == nil
	if saved.RollbackGuard {
		saved.FormatVersion = id.ClusterVersion1
	}
	switch {
	case saved.FormatVersion > id.NewestClusterVersion:
		return nil, fmt.Errorf("%w: %s has format version %d, and this release reads versions up to %d",
			ErrUnsupportedFormat, d.path, saved.FormatVersion, id.NewestClusterVersion)
	case isDecoded && saved.Checksum == saved.computeChecksum():
		return &saved.Identity, nil
	default:
		return nil, nil
	}
}

// readIdentities returns nil if both files are missing or damaged. An unreadable one may be intact, so it is an error then.
func (d *Directory) readIdentities() (saved *Identity, areFilesEqual bool, err error) {
	original, originalErr := d.readIdentity(identityName)
	if originalErr != nil && !errors.Is(originalErr, medium.ErrUnreadable) {
		return nil, false, originalErr
	}
	copied, err := d.readIdentity(identityCopyName)
	switch {
	case original != nil:
		return original, copied != nil && *original == *copied, nil
	case copied != nil:
		return copied, false, nil
	case errors.Is(cmp.Or(err, originalErr), medium.ErrUnreadable):
		return nil, false, fmt.Errorf("no identity file can be loaded: %w; if that lasts, delete %s and %s there, and the store is quarantined",
			cmp.Or(err, originalErr), identityName, identityCopyName)
	default:
		return nil, false, err
	}
}

func (d *Directory) loadIdentity(role Role, name string) error {
	d.identity = Identity{FormatVersion: id.OldestClusterVersion, Role: role, Name: name}
	saved, areFilesEqual, err := d.readIdentities()
	switch {
	case err != nil:
		return err
	case saved == nil:
		return d.QuarantineStore()
	case saved.Role != role || saved.Name != name:
		return fmt.Errorf("%w: %s belongs to %s %q, not to %s %q", ErrMismatch, d.path, saved.Role, saved.Name, role, name)
	}
	d.identity = *saved
	if err := d.checkFormat(); err != nil {
		return err
	}
	if err := d.checkStoreVolumes(); err != nil {
		return err
	}
	if role == RoleNode {
		if err := d.RaiseFormatVersion(id.OldestClusterVersion); err != nil {
			return err
		}
	}
	if _, err := os.Stat(d.GetStorePath()); errors.Is(err, os.ErrNotExist) {
		return d.QuarantineStore()
	}
	if err := d.checkWAL(); err != nil {
		return err
	}
	if !areFilesEqual && d.GetIdentity().FormatVersion >= id.OldestClusterVersion {
		// The valid file suffices, and a full disk must not prevent the start.
		if err := d.saveIdentity(d.GetIdentity()); err != nil && !medium.IsFull(err) {
			return err
		}
	}
	// The previous process may have stopped between its rename of the identity file and the sync.
	if err := medium.SyncDirectory(d.path); err != nil {
		return err
	}
	_ = d.removeDeletedStores() // What cannot be removed, such as a mount point, is never read again.
	return nil
}

// checkWAL quarantines a node's store that has lost its whole WAL, and would otherwise vote as an empty one. A manager member
// without a log takes a new ID anyway.
func (d *Directory) checkWAL() error {
	identity := d.GetIdentity()
	if identity.Role != RoleNode {
		return nil
	}
	// Release 0.5.0 creates the bounds at the first activation at cluster version 5.
	hadBounds := identity.FormatVersion >= id.ClusterVersion5
	isLost, err := wal.IsLost(d.GetWALPath(), hadBounds)
	switch {
	case err != nil:
		return err
	case isLost && identity.ClusterID != 0:
		return d.QuarantineStore()
	case !hadBounds:
		return wal.CreateEmpty(d.GetWALPath())
	default:
		return nil
	}
}

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Unlock() }

// GetIdentity returns the durable identity.
func (d *Directory) GetIdentity() Identity {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity
}

// JoinCluster durably records the cluster ID, and the generation if it is higher than the recorded one. It writes
// nothing if neither changes. It returns ErrMismatch if the directory belongs to another cluster.
func (d *Directory) JoinCluster(clusterID uint64, generation id.Generation) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	if identity.ClusterID != 0 && identity.ClusterID != clusterID {
		return fmt.Errorf("%w: %s belongs to cluster %016x, not to cluster %016x", ErrMismatch, d.path, identity.ClusterID, clusterID)
	}
	if identity.ClusterID == clusterID && identity.Generation >= generation {
		return nil
	}
	identity.ClusterID = clusterID
	identity.Generation = max(identity.Generation, generation)
	return d.saveIdentity(identity)
}

// RaiseFormatVersion durably records version if it is higher than the recorded one. Earlier releases then refuse the
// directory.
func (d *Directory) RaiseFormatVersion(version id.ClusterVersion) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	if identity.FormatVersion >= version {
		return nil
	}
	identity.FormatVersion = version
	return d.saveIdentity(identity)
}

// QuarantineStore durably switches to a new, empty store with a new ID. The data of the previous store stays on disk.
func (d *Directory) QuarantineStore() error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	identity := d.GetIdentity()
	identity.StoreID = id.Store(max(1, rand.Uint64()))
	err := createDirectory(d.GetPathOfStore(identity.StoreID))
	if err == nil && identity.Role == RoleNode {
		err = wal.CreateEmpty(d.GetWALPathOf(identity.StoreID))
	}
	if err != nil {
		return fmt.Errorf("create store: %w", err)
	}
	return d.saveIdentity(identity)
}

func (d *Directory) saveIdentity(identity Identity) error {
	for _, fileName := range []string{identityName, identityCopyName} {
		file := identityFile{Identity: identity, Checksum: identity.computeChecksum()}
		data, err := json.MarshalIndent(file, "", "  ")
		if err != nil {
			return err
		}
		if err := replaceSmallFile(filepath.Join(d.path, fileName), append(data, '\n')); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.identity = identity
	return nil
}

// GetPathOfStore is GetStorePath for any store in the directory.
func (d *Directory) GetPathOfStore(store id.Store) string {
	return filepath.Join(d.path, fmt.Sprintf(storeFormat, uint64(store)))
}

// GetStorePath returns the directory of the current store.
func (d *Directory) GetStorePath() string { return d.GetPathOfStore(d.GetIdentity().StoreID) }

// GetWALPath returns the directory of the current store's WAL.
func (d *Directory) GetWALPath() string { return filepath.Join(d.GetStorePath(), "wal") }

// ListQuarantinedStores returns the IDs of the earlier stores whose data is still on disk, in order.
func (d *Directory) ListQuarantinedStores() ([]id.Store, error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	entries, err := os.ReadDir(d.path)
	var stores []id.Store
	for _, entry := range entries {
		digits, isStore := strings.CutPrefix(entry.Name(), storePrefix)
		store, parseErr := strconv.ParseUint(digits, 16, 64)
		if isStore && parseErr == nil && id.Store(store) != d.GetIdentity().StoreID {
			stores = append(stores, id.Store(store))
		}
	}
	return stores, err
}

// DeleteQuarantinedStore removes the data of a quarantined store. It does nothing if the data is already removed.
func (d *Directory) DeleteQuarantinedStore(store id.Store) error {
	if store == d.GetIdentity().StoreID {
		return fmt.Errorf("delete store %016x: it is the current store of %s", uint64(store), d.path)
	}
	// The rename keeps a crash from leaving a partial store under its original name.
	path := d.GetPathOfStore(store)
	if err := os.Rename(path, path+deletedSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(medium.SyncDirectory(d.path), d.removeDeletedStores())
}

func (d *Directory) removeDeletedStores() error {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, storePrefix) && strings.HasSuffix(name, deletedSuffix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.path, name)))
		}
	}
	return err
}
