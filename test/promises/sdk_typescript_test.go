//go:build typescript

package promises

import (
	"os"
	"path/filepath"
	"testing"
)

func init() { sdkPrograms["TypeScript"] = findTypeScriptProgram }

func findTypeScriptProgram(t *testing.T) *sdkProgram {
	script, err := filepath.Abs("../../sdk/typescript/dist/test/promise-check.js")
	if err == nil {
		_, err = os.Stat(script)
	}
	if err != nil {
		t.Fatalf(`run "npm ci && npm run build" first: %v`, err)
	}
	return &sdkProgram{command: []string{"node", script}, hasMillisecondTimes: true}
}
