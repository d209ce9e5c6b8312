//go:build !linux

package tuning

func adviseHugePages(int64) {}

func setHugePages(bool) {}
