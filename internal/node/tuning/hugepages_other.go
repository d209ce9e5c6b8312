//go:build !linux

package tuning

import "github.com/dilworth-freight/keelson/internal/base/offheap"

func adviseHugePages(int64) {}

func setHugePages(bool) {}

type pageCollapser struct{}

func (pageCollapser) collapsePages(*offheap.Arena) {}
