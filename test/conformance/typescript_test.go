//go:build typescript

package conformance

import (
	"os"
	"path/filepath"
	"testing"
)

// TestTypeScriptSDK needs Node.js, which the default tests do not:
//
//	npm ci && npm run build && go test -tags typescript -run TypeScript ./test/conformance
func TestTypeScriptSDK(t *testing.T) { runSuite(t, findTypeScriptWorker(t)) }

func TestTypeScriptBacklog(t *testing.T) { runBacklog(t, findTypeScriptWorker(t)) }

func findTypeScriptWorker(t *testing.T) (command []string) {
	script, err := filepath.Abs("../../sdk/typescript/dist/test/conformance-worker.js")
	if err == nil {
		_, err = os.Stat(script)
	}
	if err != nil {
		t.Fatalf(`run "npm ci && npm run build" first: %v`, err)
	}
	return []string{"node", script}
}
