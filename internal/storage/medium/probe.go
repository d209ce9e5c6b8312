package medium

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// probeName is a temporary file of one page.
const probeName, probeBytes = "read-probe", 4096

// RetryFileRead is RetryRead for the file at path, except that it returns ErrUnreadable only if the disk has served another
// read just before and after the last attempt. Otherwise the whole disk is failing, which tells nothing about the file.
func RetryFileRead(path string, retryTime time.Duration, read func() error) error {
	return retryWithProbe(retryTime, read, func() error { return probeDisk(filepath.Dir(path)) })
}

func retryWithProbe(retryTime time.Duration, read, probe func() error) error {
	err := RetryRead(retryTime, read)
	if !errors.Is(err, ErrUnreadable) {
		return err
	}
	// A disk that is full or read-only cannot be probed, and must not prevent a start.
	probeErr := probe()
	if !IsMediumError(probeErr) {
		if err := read(); !IsMediumError(err) {
			return err
		}
		probeErr = probe()
	}
	if IsMediumError(probeErr) {
		return fmt.Errorf("the disk also fails for a new file: %w", probeErr)
	}
	return err
}

// probeDisk writes a page to a new file in directory and reads it back, around the page cache if the file system allows that.
func probeDisk(directory string) error {
	page, err := unix.Mmap(-1, 0, probeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(page) }() // It fails only for memory that is not mapped.
	// A file system that compresses would store no block for zeroes.
	_, _ = rand.Read(page) // It never fails.
	path := filepath.Join(directory, probeName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|directFlag, 0o600)
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(page, 0); err == nil {
		_, err = file.ReadAt(page, 0)
	}
	return errors.Join(err, file.Close(), os.Remove(path))
}
