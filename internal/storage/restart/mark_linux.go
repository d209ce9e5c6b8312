package restart

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/dilworth-freight/keelson/internal/base/monotonic"
)

// DefaultRuntimeDirectory is a tmpfs in which every user may create a directory.
const DefaultRuntimeDirectory = "/dev/shm"

const (
	markSuffix = ".mark"
	// markFileSize bytes hold a markFile, and are followed by the absolute path of the store.
	markFileSize = 1024
	// keptMarkCount marks take 512 KiB. Up to that number none is removed, because a store that looks deleted may be on an
	// unmounted volume, or belong to a crashed container that shares the runtime directory.
	keptMarkCount = 128
)

// markFile is the mapped part of a file. bootID voids it after a reboot, even outside a tmpfs.
type markFile struct {
	bootID atomic.Uint64
	mark   Mark
}

const _ = uint(markFileSize - unsafe.Sizeof(markFile{}))

// mapMark returns the Mark of the store at storePath, which is the caller's until it closes lock.
func mapMark(runtimeDirectory, storePath string) (_ *Mark, lock *os.File, err error) {
	storePath, err = filepath.Abs(storePath)
	if err != nil {
		return nil, nil, err
	}
	root, err := openPrivateDirectory(filepath.Join(runtimeDirectory, fmt.Sprint("keelson-", os.Geteuid())))
	if err != nil {
		return nil, nil, err
	}
	defer root.Close()
	removeOrphanedMarks(root)
	name := fmt.Sprintf("%016x%s", xxh3.HashString(storePath), markSuffix)
	if lock, err = openLocked(root, name, os.O_CREATE); err != nil {
		return nil, nil, err
	}
	mark, err := mapFile(root, name, storePath)
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return mark, lock, nil
}

// mapFile opens the file a second time. A mapping would keep the lock, and the kernel can free the memory of a process after
// its successor has started.
func mapFile(root *os.Root, name, storePath string) (*Mark, error) {
	bootID := monotonic.ReadBootID()
	if bootID == 0 {
		return nil, errors.New("the boot ID in /proc is unreadable")
	}
	file, err := root.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// This write also allocates the page, so that a full tmpfs causes an error here and no SIGBUS later.
	if _, err := file.WriteAt([]byte(storePath), markFileSize); err != nil {
		return nil, err
	}
	data, err := unix.Mmap(int(file.Fd()), 0, markFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, &os.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	mapped := (*markFile)(unsafe.Pointer(&data[0])) //nolint:gosec // The page is aligned and larger than markFile.
	if mapped.bootID.Load() != bootID {
		clear(data)
		mapped.bootID.Store(bootID)
	}
	return &mapped.mark, nil
}

// openPrivateDirectory refuses a directory in which another user could forge, read or remove a mark.
func openPrivateDirectory(path string) (*os.Root, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	opened, err := root.Stat(".")
	named, linkErr := os.Lstat(path)
	if err = errors.Join(err, linkErr); err == nil {
		ownerID, mode := int(opened.Sys().(*syscall.Stat_t).Uid), opened.Mode().Perm()
		if !os.SameFile(opened, named) || ownerID != os.Geteuid() || mode&0o007 != 0 {
			err = fmt.Errorf("%s has the owner %d and the mode %v, expected a directory of user %d without access for others",
				path, ownerID, named.Mode(), os.Geteuid())
		}
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

func openLocked(root *os.Root, name string, flags int) (*os.File, error) {
	file, err := root.OpenFile(name, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(&os.PathError{Op: "lock", Path: file.Name(), Err: err}, file.Close())
	}
	return file, nil
}

// removeOrphanedMarks removes the marks of deleted stores. What fails is left to the next start. It locks only those marks,
// because a lock on any other could refuse a process that is starting.
func removeOrphanedMarks(root *os.Root) {
	entries, _ := os.ReadDir(root.Name())
	if len(entries) < keptMarkCount {
		return
	}
	for _, entry := range entries {
		content, _ := root.ReadFile(entry.Name())
		if !strings.HasSuffix(entry.Name(), markSuffix) || len(content) <= markFileSize {
			continue
		}
		if _, err := os.Lstat(string(content[markFileSize:])); !errors.Is(err, os.ErrNotExist) {
			continue
		}
		// A process in another mount namespace may be using it.
		if file, err := openLocked(root, entry.Name(), 0); err == nil {
			_ = errors.Join(root.Remove(entry.Name()), file.Close())
		}
	}
}
