package devcluster

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildBinary builds the keelson executable into outputDirectory and returns its path. The working directory must be
// in a module that requires Keelson. buildFlags are passed to "go build".
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	path := filepath.Join(outputDirectory, "keelson")
	arguments := append([]string{"build", "-buildvcs=false", "-o", path}, buildFlags...)
	command := exec.CommandContext(ctx, "go", append(arguments, "github.com/dilworth-freight/keelson/cmd/keelson")...)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}
