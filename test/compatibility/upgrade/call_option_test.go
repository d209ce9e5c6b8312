package upgrade_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
)

func TestRequireExistingReachesNoNodeThatIgnoresIt(t *testing.T) {
	f := startSinglePartition(t, uint32(id.ClusterVersion4))
	_, err := f.NewClient().Call(t.Context(), client.Message{Type: "type", ID: "absent", Method: "method", RequireExisting: true})
	if !errors.Is(err, client.ErrInvalidArgument) || !strings.Contains(err.Error(), "cluster version 5") {
		t.Fatalf("the call returned %v, expected a refusal of require_existing", err)
	}
}
