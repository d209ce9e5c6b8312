package faultfs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// node is a file or directory. It adds fault injection and undo logging to the loopback implementation. Truncation
// is durable at once, which is one of its legal outcomes.
type node struct {
	*fusefs.LoopbackNode
	disk *Disk
}

// WrapChild implements fusefs.NodeWrapChilder.
func (n *node) WrapChild(_ context.Context, child fusefs.InodeEmbedder) fusefs.InodeEmbedder {
	return &node{child.(*fusefs.LoopbackNode), n.disk}
}

func (n *node) getBackingPath(name string) string {
	return filepath.Join(n.disk.backingDirectory, n.Path(nil), name)
}

// Statfs implements fusefs.NodeStatfser.
func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	n.disk.mutex.Lock()
	defer n.disk.mutex.Unlock()
	capacity := n.disk.capacity
	if n.disk.isQuota {
		capacity = defaultCapacity
	}
	freePageCount := uint64(max(capacity-n.disk.measureUsage(), 0) / pageSize)
	*out = fuse.StatfsOut{
		Blocks: defaultCapacity / pageSize, Bfree: freePageCount, Bavail: freePageCount, Bsize: pageSize, Frsize: pageSize,
		NameLen: 255,
	}
	return 0
}

func (n *node) openHandle(path string, flags uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	file, err := os.OpenFile(path, os.O_RDWR|int(flags&syscall.O_TRUNC), 0)
	if err != nil {
		return nil, 0, fusefs.ToErrno(err)
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close()
		return nil, 0, fusefs.ToErrno(err)
	}
	return &handle{n, file, info.Sys().(*syscall.Stat_t).Ino, flags&syscall.O_DSYNC != 0}, fuse.FOPEN_DIRECT_IO, 0
}

// Open implements fusefs.NodeOpener.
func (n *node) Open(_ context.Context, flags uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	return n.openHandle(n.getBackingPath(""), flags)
}

// changeDirectory runs change and, if it succeeds, logs undo. The file at replacedPath, if any, is restored after undo.
func (n *node) changeDirectory(replacedPath string, change func() syscall.Errno, undo func() error) syscall.Errno {
	return n.disk.runModification(func() syscall.Errno {
		logLength := len(n.disk.directoryUndoLog)
		if replacedPath != "" {
			n.disk.keepInTrashLocked(replacedPath)
		}
		errno := change()
		if errno != 0 {
			n.disk.directoryUndoLog = n.disk.directoryUndoLog[:logLength]
		} else if undo != nil {
			if log := n.disk.directoryUndoLog; len(log) > logLength {
				// A rename replaces its target atomically, so both steps are one entry.
				restore := log[logLength]
				log[logLength] = func() error { return errors.Join(undo(), restore()) }
			} else {
				n.disk.directoryUndoLog = append(log, undo)
			}
		}
		return errno
	})
}

// Create implements fusefs.NodeCreater.
func (n *node) Create(
	ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut,
) (*fusefs.Inode, fusefs.FileHandle, uint32, syscall.Errno) {
	path := n.getBackingPath(name)
	var child *fusefs.Inode
	errno := n.changeDirectory("", func() (errno syscall.Errno) {
		var file fusefs.FileHandle
		child, file, _, errno = n.LoopbackNode.Create(ctx, name, syscall.O_EXCL, mode, out)
		if errno != 0 {
			return errno
		}
		return file.(fusefs.FileReleaser).Release(ctx)
	}, func() error { return os.Remove(path) })
	if errno != 0 {
		return nil, nil, 0, errno
	}
	file, openFlags, errno := child.Operations().(*node).openHandle(path, flags)
	return child, file, openFlags, errno
}

// Mkdir implements fusefs.NodeMkdirer.
func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fusefs.Inode, syscall.Errno) {
	path := n.getBackingPath(name)
	var child *fusefs.Inode
	errno := n.changeDirectory("", func() (errno syscall.Errno) {
		child, errno = n.LoopbackNode.Mkdir(ctx, name, mode, out)
		return errno
	}, func() error { return os.RemoveAll(path) })
	return child, errno
}

// Rmdir implements fusefs.NodeRmdirer.
func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno {
	path := n.getBackingPath(name)
	return n.changeDirectory("", func() syscall.Errno { return n.LoopbackNode.Rmdir(ctx, name) },
		func() error { return os.Mkdir(path, 0o700) })
}

// Unlink implements fusefs.NodeUnlinker.
func (n *node) Unlink(ctx context.Context, name string) syscall.Errno {
	return n.changeDirectory(n.getBackingPath(name), func() syscall.Errno { return n.LoopbackNode.Unlink(ctx, name) }, nil)
}

// Rename implements fusefs.NodeRenamer.
func (n *node) Rename(ctx context.Context, name string, parent fusefs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	oldPath := n.getBackingPath(name)
	newPath := parent.(*node).getBackingPath(newName)
	return n.changeDirectory(newPath, func() syscall.Errno { return n.LoopbackNode.Rename(ctx, name, parent, newName, flags) },
		func() error { return os.Rename(newPath, oldPath) })
}

// OpendirHandle implements fusefs.NodeOpendirHandler. It hides the loopback's directory sync, so that Fsync gets it.
func (n *node) OpendirHandle(ctx context.Context, flags uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	type directoryReader interface {
		fusefs.FileReaddirenter
		fusefs.FileReleasedirer
		fusefs.FileSeekdirer
	}
	directory, openFlags, errno := n.LoopbackNode.OpendirHandle(ctx, flags)
	if errno != 0 {
		return nil, 0, errno
	}
	return struct{ directoryReader }{directory.(directoryReader)}, openFlags, 0
}

// Fsync implements fusefs.NodeFsyncer for files and directories.
func (n *node) Fsync(_ context.Context, file fusefs.FileHandle, _ uint32) syscall.Errno {
	return n.disk.runSync(func() syscall.Errno {
		if open, isFile := file.(*handle); isFile {
			return fusefs.ToErrno(n.disk.syncFileLocked(open.inode, filepath.Base(n.Path(nil))))
		}
		return fusefs.ToErrno(n.disk.syncDirectoriesLocked())
	})
}

// CopyFileRange implements fusefs.NodeCopyFileRanger. The kernel falls back to Read and Write.
func (n *node) CopyFileRange(
	context.Context, fusefs.FileHandle, uint64, *fusefs.Inode, fusefs.FileHandle, uint64, uint64, uint64,
) (uint32, syscall.Errno) {
	return 0, syscall.ENOSYS
}
