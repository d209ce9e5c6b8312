package harness

import (
	"bytes"
	"fmt"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
)

// ListStoreIDs returns the store ID that the manager records for each node, by the node's name.
func (c *Cluster) ListStoreIDs() map[string]string {
	storeIDs := map[string]string{}
	for _, node := range CallAdmin(c, keelsonv1connect.AdminServiceClient.ListNodes, &keelsonv1.ListNodesRequest{}).Nodes {
		storeIDs[node.Name] = node.StoreId
	}
	return storeIDs
}

// WaitForLogText waits until the log of process contains text.
func (c *Cluster) WaitForLogText(timeout time.Duration, process *Process, text string) {
	c.WaitUntil(timeout, fmt.Sprintf("%s logs %q", process, text), func() error {
		if !bytes.Contains(process.ReadLog(), []byte(text)) {
			return fmt.Errorf("the log ends with:\n%s", process.ReadLogTail(5))
		}
		return nil
	})
}
