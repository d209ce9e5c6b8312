//go:build !linux

package medium

const directFlag = 0
