//go:build !linux

package wal

import "os"

func openDirectWriter(buffered *os.File) (*os.File, error) { return buffered, nil }

func (f *systemFile) Allocate(size int64) error { return f.appendZeroes(size) }

func enableDirectIO(*os.File) bool { return false }

func getDirectAlignment(*os.File) int { return PageSize }

func (systemFS) IdentifyFile(string) (FileIdentity, error) { return FileIdentity{}, nil }

func disableCopyOnWrite(string) {}
