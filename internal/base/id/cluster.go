package id

import (
	"fmt"
	"strconv"
)

// ParseClusterID parses the form in which the status shows a cluster ID. It returns 0 for an empty text.
func ParseClusterID(text string) (uint64, error) {
	const digitCount = 16
	if text == "" {
		return 0, nil
	}
	clusterID, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != digitCount || clusterID == 0 {
		return 0, fmt.Errorf("the cluster ID is %q, expected the %d hexadecimal digits that the status shows", text, digitCount)
	}
	return clusterID, nil
}
