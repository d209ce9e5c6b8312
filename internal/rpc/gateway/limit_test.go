package gateway

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/proto/keelson/v1/keelsonv1connect"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// postJSON returns the status and the outcome header, and the body.
func (g *testGateway) postJSON(t *testing.T, path, body string) (summary, content string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, g.url+path, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := g.http1.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return response.Status[:4] + response.Header.Get(outcomeHeader), string(received)
}

func TestEveryResponseIsWithinMemoryBudget(t *testing.T) {
	large := make([]byte, 1<<20)
	g := startGatewayWith(t, 512<<10, func(_ int, request *wire.Request) *wire.Response {
		body, _ := (&keelsonv1.DescribeResponse{State: large}).MarshalVT()
		if request.Admin != nil {
			body, _ = (&keelsonv1.GetStatusResponse{ClusterId: string(large)}).MarshalVT()
		}
		return &wire.Response{
			Body: body, Get: &keelsonv1.GetResponse{Item: &keelsonv1.Item{Value: large}}, Call: &keelsonv1.CallResponse{Output: large},
		}
	})
	for _, test := range []struct{ path, body, expected string }{
		{getPath, `{}`, "429 not-applied"},
		{keelsonv1connect.WorkflowServiceDescribeProcedure, `{}`, "429 not-applied"},
		{keelsonv1connect.AdminServiceGetStatusProcedure, `{}`, "429 not-applied"},
		{keelsonv1connect.WorkflowServiceCallProcedure, `{}`, "429 not-applied"},
		{keelsonv1connect.WorkflowServiceCallProcedure, `{"requestId":"r"}`, "503 unknown"},
	} {
		if summary, _ := g.postJSON(t, test.path, test.body); summary != test.expected {
			t.Errorf("the result of %s with %s is %q, expected %q", test.path, test.body, summary, test.expected)
		}
	}
}

func TestLongListsAreRefusedBeforeDecoding(t *testing.T) {
	g := startGatewayWith(t, 0, func(int, *wire.Request) *wire.Response { return &wire.Response{} })
	list := `[` + strings.Repeat(`"",`, 1<<17) + `""]}`
	for path, body := range map[string]string{
		keelsonv1connect.WorkflowServiceDeleteDeadLettersProcedure: `{"deadLetterIds":` + list,
		keelsonv1connect.AdminServiceContinueRebuildProcedure:      `{"missingNodes":` + list,
	} {
		if summary, content := g.postJSON(t, path, body); !strings.Contains(content, "the limit is") {
			t.Errorf("the result of %s is %s %.200s, expected an error that names the limit", path, summary, content)
		}
	}
}
