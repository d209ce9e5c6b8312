package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

const simulatorPackage = "testing/sim"

var (
	violationPattern = regexp.MustCompile(`seed (\d+) at \S+: (history:.*\n\s*)?(panic: (?:.*: )?.*|[^:\n]*)`)
	// failurePattern matches the first failure of a test that is no script.
	failurePattern = regexp.MustCompile(`(?m)^(?:\s*--- FAIL.*\n\s+\S+_test\.go:\d+: |panic: )(.{1,80})`)
)

// trial is the search for the detection of one mutant. It builds its binaries in directory.
type trial struct {
	mutant
	options
	directory, overlayPath string
}

// findDetection returns the last two columns of the mutant's row. The run that fails with the mutant must pass without it.
func (m mutant) findDetection(o options) (string, error) {
	directory, err := os.MkdirTemp("", "keelson-mutant-")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	overlayPath, err := m.writeOverlay(o.rootDirectory, directory)
	if err != nil {
		return "", err
	}
	t := trial{m, o, directory, overlayPath}
	if m.test != "" {
		return t.runTest()
	}
	return t.runSeeds()
}

func runCommand(directory, name string, arguments ...string) (output string, err error) {
	command := exec.Command(name, arguments...)
	command.Dir = directory
	data, err := command.CombinedOutput()
	return string(data), err
}

// buildMutant runs a go command that compiles the package at packagePath, and returns the path of the binary.
func (t trial) buildMutant(packagePath string, arguments ...string) (string, error) {
	path := filepath.Join(t.directory, "mutant")
	arguments = append(arguments, "-overlay", t.overlayPath, "-ldflags=-s -w", "-o", path, packagePath)
	if output, err := runCommand(t.rootDirectory, "go", arguments...); err != nil {
		return "", fmt.Errorf("build the mutant: %w: %s", err, output)
	}
	return path, nil
}

func (t trial) runTest() (string, error) {
	testPackage := cmp.Or(t.testPackage, simulatorPackage)
	packagePath := "./internal/" + testPackage
	pattern := "^" + t.test + "$"
	binary, err := t.buildMutant(packagePath, "test", "-c", "-vet=off")
	if err != nil {
		return "", err
	}
	argumentLists := [][]string{{"-test.run", pattern}}
	for seed := 1; testPackage == simulatorPackage && seed < t.scriptSeedCount; seed++ {
		argumentLists = append(argumentLists, []string{"-test.run", pattern, "-script-seed", fmt.Sprint(seed)})
	}
	var violation string
	for _, arguments := range argumentLists {
		output, err := runCommand(filepath.Join(t.rootDirectory, packagePath), binary, append(arguments, "-test.timeout=10m")...)
		if err == nil {
			return "", fmt.Errorf("no failure with %s", strings.Join(arguments, " "))
		}
		violation = cmp.Or(violation, describeFailure(output))
	}
	if output, err := runCommand(t.rootDirectory, "go", "test", "-vet=off", packagePath, "-run", pattern); err != nil {
		return "", fmt.Errorf("%s fails without the mutation too: %s", t.test, describeFailure(output))
	}
	return "`" + t.test + "` | " + violation, nil
}

func describeFailure(output string) string {
	if match := violationPattern.FindStringSubmatch(output); match != nil {
		return match[3]
	}
	if match := failurePattern.FindStringSubmatch(output); match != nil {
		return match[1]
	}
	return "the test fails"
}

func (t trial) runSeeds() (string, error) {
	const packagePath = "./internal/" + simulatorPackage + "/simulate"
	binary, err := t.buildMutant(packagePath, "build")
	if err != nil {
		return "", err
	}
	arguments := []string{"-max-violations", "1", "-count", fmt.Sprint(t.seedCount)}
	suffix := ""
	if t.focus != "" {
		arguments = append(arguments, "-focus", t.focus)
		suffix = " with `-focus " + t.focus + "`"
	}
	output, err := runCommand(t.rootDirectory, binary, arguments...)
	match := violationPattern.FindStringSubmatch(output)
	if match == nil {
		return "", errors.Join(errors.New("no violation"), err)
	}
	arguments = append(arguments, "-seed", match[1], "-count", "1")
	if _, err := runCommand(t.rootDirectory, "go", append([]string{"run", packagePath}, arguments...)...); err != nil {
		return "", fmt.Errorf("seed %s fails without the mutation too: %w", match[1], err)
	}
	return "seed " + match[1] + suffix + " | " + match[3], nil
}
