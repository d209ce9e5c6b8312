//go:build !linux

package node

func adviseHugePages(int64) {}
