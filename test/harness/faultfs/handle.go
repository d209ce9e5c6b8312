package faultfs

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// handle is an open file.
type handle struct {
	node  *node
	file  *os.File
	inode uint64
	// isSynchronous is set for O_SYNC and O_DSYNC.
	isSynchronous bool
}

func duplicateDescriptor(file *os.File) (*os.File, error) {
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), file.Name()), nil
}

// Read implements fusefs.FileReader.
func (h *handle) Read(_ context.Context, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	time.Sleep(time.Duration(h.node.disk.readDelay.Load()))
	if h.node.disk.isUnreadable(h.inode, offset, offset+int64(len(buffer))) {
		return nil, syscall.EIO
	}
	length, err := h.file.ReadAt(buffer, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fusefs.ToErrno(err)
	}
	return fuse.ReadResultData(buffer[:length]), 0
}

// Write implements fusefs.FileWriter.
func (h *handle) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	errno := h.node.disk.runModification(func() syscall.Errno {
		end := offset + int64(len(data))
		unsynced, err := h.node.disk.prepareChangeLocked(h, end)
		if err == nil {
			err = unsynced.savePages(offset, end)
		}
		if err == nil {
			_, err = h.file.WriteAt(data, offset)
		}
		return fusefs.ToErrno(err)
	})
	if errno == 0 && h.isSynchronous {
		errno = h.node.Fsync(ctx, h, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return uint32(len(data)), 0
}

// Allocate implements fusefs.FileAllocater for mode 0. Other modes reserve nothing.
func (h *handle) Allocate(_ context.Context, offset, length uint64, mode uint32) syscall.Errno {
	if mode != 0 {
		return 0
	}
	return h.node.disk.runModification(func() syscall.Errno {
		end := int64(offset + length)
		info, err := h.file.Stat()
		if err != nil || info.Size() >= end {
			return fusefs.ToErrno(err)
		}
		if _, err := h.node.disk.prepareChangeLocked(h, end); err != nil {
			return fusefs.ToErrno(err)
		}
		return fusefs.ToErrno(h.file.Truncate(end))
	})
}

// Getattr implements fusefs.FileGetattrer.
func (h *handle) Getattr(_ context.Context, out *fuse.AttrOut) syscall.Errno {
	info, err := h.file.Stat()
	if err != nil {
		return fusefs.ToErrno(err)
	}
	out.FromStat(info.Sys().(*syscall.Stat_t))
	return 0
}

// Release implements fusefs.FileReleaser.
func (h *handle) Release(context.Context) syscall.Errno { return fusefs.ToErrno(h.file.Close()) }
