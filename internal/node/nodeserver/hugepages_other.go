//go:build !linux

package nodeserver

func adviseHugePages(int64) {}
