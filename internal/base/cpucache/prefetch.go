//go:build amd64 || arm64

package cpucache

import "unsafe"

//go:noescape
func prefetchLines(start unsafe.Pointer, byteCount int)
