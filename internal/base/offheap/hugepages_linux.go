package offheap

import "golang.org/x/sys/unix"

func adviseHugePages(pages []byte, isEnabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(pages, advice) // It fails if the kernel has no huge pages.
}
