package upgrade_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/testing/knownbug"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestRequireExistingReachesNoNodeThatIgnoresIt(t *testing.T) {
	f := startSinglePartition(t, uint32(id.ClusterVersion4))
	_, err := f.NewClient().Call(t.Context(), client.Message{Type: "type", ID: "absent", Method: "method", RequireExisting: true})
	if !errors.Is(err, client.ErrInvalidArgument) || !strings.Contains(err.Error(), "cluster version 5") {
		t.Fatalf("the call returned %v, expected a refusal of require_existing", err)
	}
}

func TestHTTPPortOfOldNodeRefusesOtherClusterID(t *testing.T) {
	f := startSinglePartition(t, uint32(id.ClusterVersion4))
	url := "http://" + f.ListNodes()[0].HTTPAddress + "/keelson.v1.StoreService/Get"
	var violation error
	f.WaitUntil(timeout, "the node answers the get, or refuses its cluster ID", func() error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"partitionKey": "key"}`))
		testutil.RequireNoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set("Keelson-Cluster-Id", "0000000000000001")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if response.StatusCode == http.StatusOK {
			violation = errors.New("the node has answered a request for another cluster")
		} else if !strings.Contains(string(body), "does not belong to cluster") {
			return errors.Join(err, fmt.Errorf("the response is %s", body))
		}
		return nil
	})
	knownbug.ExpectFailure(t, violation)
}
