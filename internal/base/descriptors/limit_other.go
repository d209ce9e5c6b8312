//go:build !unix

package descriptors

func getLimit() int { return maxLimit }
