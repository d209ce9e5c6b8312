// Command mutate shows that the simulator's checks can fail. It removes one rule at a time from the production logic,
// through a build overlay that leaves the source tree unchanged, and prints what detects each mutant as a Markdown
// table. Run it from the repository root.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var violationPattern = regexp.MustCompile(`seed (\d+) at \S+: (history:.*\n\s*)?(panic: (?:.*: )?.*|[^:\n]*)`)

func main() {
	seedCount := flag.Int("count", 20000, "number of seeds after which a mutant counts as missed")
	flag.Parse()
	fmt.Println("| Mutant | Detected by | Violation |\n|---|---|---|")
	exitCode := 0
	for _, candidate := range mutants {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), candidate.name) {
			continue
		}
		result, err := candidate.findDetection(*seedCount)
		if err != nil {
			result, exitCode = "**missed** | "+err.Error(), 1
		}
		fmt.Printf("| `%s` | %s |\n", candidate.name, result)
	}
	os.Exit(exitCode)
}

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
func (m mutant) writeOverlay(directory string) (string, error) {
	contents, err := m.applyEdits("internal")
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

// runGo returns the submatches of the first violation in the output of the go command, or nil if the command succeeds.
func runGo(arguments ...string) ([]string, error) {
	output, err := exec.Command("go", arguments...).CombinedOutput()
	match := violationPattern.FindStringSubmatch(string(output))
	if err != nil && match == nil {
		return nil, fmt.Errorf("go %s: %w: %s", arguments[0], err, output)
	}
	return match, nil
}

// findDetection returns the last two columns of the mutant's row. The run that fails with the mutant must pass without it.
func (m mutant) findDetection(seedCount int) (string, error) {
	directory, err := os.MkdirTemp("", "keelson-mutant-")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return "", err
	}
	command := []string{"run", "./internal/testing/sim/simulate", "-max-violations", "1", "-count", fmt.Sprint(seedCount)}
	if m.test != "" {
		command = []string{"test", "./internal/testing/sim", "-run", "^" + m.test + "$"}
	}
	match, err := runGo(slices.Insert(slices.Clone(command), 1, "-overlay", overlayPath)...)
	if match == nil {
		return "", errors.Join(errors.New("no violation"), err)
	}
	detector := "`" + m.test + "`"
	if m.test == "" {
		detector, command = "seed "+match[1], append(command, "-seed", match[1], "-count", "1")
	}
	if original, err := runGo(command...); original != nil || err != nil {
		return "", errors.Join(fmt.Errorf("%s fails without the mutation too", detector), err)
	}
	return detector + " | " + match[3], nil
}
