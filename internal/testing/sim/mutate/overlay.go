package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// applyEdits returns the mutated content of each edited file, by its absolute path.
func (m mutant) applyEdits(internalDirectory string) (map[string]string, error) {
	contents := map[string]string{}
	for _, change := range m.edits {
		path, err := filepath.Abs(filepath.Join(internalDirectory, change.path))
		if err != nil {
			return nil, err
		}
		if contents[path] == "" {
			data, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			contents[path] = string(data)
		}
		if count := strings.Count(contents[path], change.original); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once", change.path, change.original, count)
		}
		contents[path] = strings.Replace(contents[path], change.original, change.replacement, 1)
	}
	return contents, nil
}

// writeOverlay writes the input of the -overlay flag of the go command to directory, and returns its path.
func (m mutant) writeOverlay(rootDirectory, directory string) (string, error) {
	contents, err := m.applyEdits(filepath.Join(rootDirectory, "internal"))
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		err = errors.Join(err, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	data, marshalErr := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, errors.Join(err, marshalErr, os.WriteFile(overlayPath, data, 0o600))
}
