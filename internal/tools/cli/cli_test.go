package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/creack/pty"
	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func runCommand(t *testing.T, arguments ...string) (exitCode int, stdout, stderr string) {
	t.Helper()
	var output, errorOutput bytes.Buffer
	exitCode = Run(t.Context(), arguments, strings.NewReader(""), &output, &errorOutput)
	return exitCode, output.String(), errorOutput.String()
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, subcommand := range command.Commands() {
		visitCommands(subcommand, visit)
	}
}

func TestInvalidCommandLinesAreUsageErrors(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	node := "node --name n --rack r --data-dir " + directory + " --managers 127.0.0.1:0 "
	for commandLine, expected := range map[string]string{
		"gett":                                     "Did you mean",
		"table lst":                                `unknown command "lst"`,
		"node lst":                                 `unknown command "lst"`,
		"put key":                                  "missing argument SORT_KEY",
		"put key sort":                             "missing argument VALUE or flag --file",
		"put key sort value --file path":           "exclude each other",
		"get key sort extra":                       `unexpected argument "extra"`,
		"get key --endpoints http://localhost":     `"http://localhost" is not HOST:PORT`,
		"get key --timeout 0":                      "--timeout 0s is not positive",
		"incr key sort 1.5":                        `DELTA "1.5"`,
		"incr key sort -3":                         "a negative DELTA follows --",
		"partition describe":                       "exactly one of INDEX and --partition-key",
		"workflow list --status asleep":            "running, parked",
		"workflow cancel shipment s":               "pass --yes",
		"node remove node-1":                       "pass --yes",
		"manager rebuild":                          "pass --yes",
		"manager remove 127.0.0.1:0":               "pass --yes",
		"node":                                     `"data-dir", "managers", "name", "rack" not set`,
		node + "--memory much":                     "expected a size",
		node + "--log-level loud":                  `--log-level "loud"`,
		node + "--listen :0 --insecure":            "set --advertise",
		"dev --nodes 2 --data-dir " + directory:    "node count 2 is below the replica count 3",
		"dev --replicas 2 --data-dir " + directory: "replica count 2",
		"cert issue name --grant admin --days 0":   "expired certificate",
		"cert ca --days 0 --cert-dir " + directory: "expired certificate",
		"cert issue name --grant owner":            `"owner"`,
	} {
		// Port 0 cannot be dialled, so a command that wrongly proceeds reaches no server.
		t.Setenv("KEELSON_ENDPOINTS", "127.0.0.1:0")
		exitCode, stdout, stderr := runCommand(t, strings.Fields(commandLine)...)
		if exitCode != exitUsage || stdout != "" || !strings.Contains(stderr, expected) {
			t.Errorf("keelson %s: exit code %d, stdout %q, stderr %q; expected exit code 2 and %q", commandLine, exitCode, stdout, stderr, expected)
		}
	}
	if _, err := os.Stat(directory); err == nil {
		t.Errorf("an invalid command line created %s", directory)
	}
}

func TestEnvironmentSetsFlags(t *testing.T) {
	t.Setenv("KEELSON_JSON", "true\r")
	t.Setenv("KEELSON_HELP", "not a flag value")
	if _, stdout, _ := runCommand(t, "version"); !json.Valid([]byte(stdout)) {
		t.Errorf("with KEELSON_JSON the output is %q, expected JSON", stdout)
	}
	if _, stdout, _ := runCommand(t, "version", "--json=false"); !strings.HasPrefix(stdout, "keelson version ") {
		t.Errorf("with --json=false the output is %q, expected text", stdout)
	}
	t.Setenv("KEELSON_TIMEOUT", "soon")
	if exitCode, _, stderr := runCommand(t, "version"); exitCode != exitUsage || !strings.Contains(stderr, "KEELSON_TIMEOUT") {
		t.Errorf("exit code %d and stderr %q, expected a usage error that names KEELSON_TIMEOUT", exitCode, stderr)
	}
}

func TestEmptyVariableDoesNotSelectDefaultTableOrOmitRequestID(t *testing.T) {
	for _, name := range []string{"KEELSON_TABLE", "KEELSON_REQUEST_ID"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "\r")
			exitCode, _, stderr := runCommand(t, "incr", "key", "sort", "1", "--endpoints", "127.0.0.1:0", "--timeout", "1ms")
			if exitCode != exitUsage || !strings.Contains(stderr, name) {
				t.Errorf("exit code %d and stderr %q, expected a usage error that names the variable", exitCode, stderr)
			}
		})
	}
}

var (
	shellWordPattern = regexp.MustCompile(`'[^']*'|"[^"]*"|\S+`)
	// commandLinePattern matches the arguments of a keelson command, up to a shell operator or a comment.
	commandLinePattern = regexp.MustCompile(`(?m)^[ \t]*(?:\$ )?(?:\./)?keelson ((?:'[^']*'|"[^"]*"|[^\n&>|#;])*?)(?: 2>|[&>|#;]|$)`)
)

// checkCommandLines parses each keelson command in text, without running it, and returns their number.
func checkCommandLines(t *testing.T, source, text string) int {
	t.Helper()
	matches := commandLinePattern.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", " "), -1)
	for _, match := range matches {
		root := newRootCommand()
		root.InitDefaultCompletionCmd()
		root.InitDefaultVersionFlag()
		words := shellWordPattern.FindAllString(match[1], -1)
		for index, word := range words {
			words[index] = strings.Trim(word, `'"`)
		}
		command, arguments, err := root.Find(words)
		if err == nil {
			command.InitDefaultHelpFlag()
			err = command.ParseFlags(arguments)
		}
		if err == nil && !command.Flags().Changed("help") {
			err = command.ValidateArgs(command.Flags().Args())
		}
		if err != nil {
			t.Errorf("%s: keelson %s: %v", source, match[1], err)
		}
	}
	return len(matches)
}

func TestEveryCommandHasValidExamples(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		if checkCommandLines(t, command.CommandPath(), command.Example) == 0 && !command.HasSubCommands() {
			t.Errorf("%s has no example", command.CommandPath())
		}
	})
}

func TestManualHasValidCommands(t *testing.T) {
	paths, err := filepath.Glob("../../../docs/*.md")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d pages: %v", len(paths), err)
	}
	nestedPaths, _ := filepath.Glob("../../../docs/*/*.md")
	paths = append(paths, nestedPaths...)
	var manual strings.Builder
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		manual.Write(content)
		for _, block := range regexp.MustCompile("(?s)```(?:sh|bash|console)\n(.*?)```").FindAllStringSubmatch(string(content), -1) {
			checkCommandLines(t, path, block[1])
		}
	}
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		if name := strings.TrimPrefix(command.CommandPath(), "keelson "); !strings.Contains(manual.String(), name) {
			t.Errorf("the manual does not mention %q", command.CommandPath())
		}
	})
}

func TestDeploymentFilesNameExistingFlags(t *testing.T) {
	for path, commandName := range map[string]string{
		"systemd/node.env": "node", "systemd/keelson-node.service": "node", "kubernetes/keelson.yaml": "node",
		"systemd/manager.env": "manager", "systemd/keelson-manager.service": "manager", "Dockerfile": "node",
	} {
		content, err := os.ReadFile(filepath.Join("../../../deploy", path))
		if err != nil {
			t.Fatal(err)
		}
		command, _, err := newRootCommand().Find([]string{commandName})
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(`KEELSON_([A-Z_]+)`).FindAllStringSubmatch(string(content), -1) {
			if command.Flag(strings.ToLower(strings.ReplaceAll(match[1], "_", "-"))) == nil {
				t.Errorf("%s: keelson %s has no flag for %s", path, commandName, match[0])
			}
		}
	}
}

func TestDeploymentFilesPermitBackups(t *testing.T) {
	for path, pattern := range map[string]string{
		"Dockerfile":                   `(?s)FROM scratch.*\nCOPY [^\n]*/etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/\n`,
		"systemd/keelson-node.service": `(?m)^ReadWritePaths=-/mnt/backups$`,
	} {
		if content, err := os.ReadFile(filepath.Join("../../../deploy", path)); err != nil || !regexp.MustCompile(pattern).Match(content) {
			t.Errorf("%s does not match %s (error: %v)", path, pattern, err)
		}
	}
}

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		`<b>"Zürich" 東京 \n 📦` + "\ufffd": `<b>"Zürich" 東京 \n 📦` + "\ufffd",
		"\x1b[2J\a\t\r\n\x7f":            `\x1b[2J\a\t\r\n\x7f`,
		"\u009b\u202e\u2028":             `\u009b\u202e\u2028`,
		"\x9b\xff":                       `\x9b\xff`,
	} {
		if actual := escapeText(text); actual != expected {
			t.Errorf("escapeText(%q) = %s, expected %s", text, actual, expected)
		}
	}
}

func TestJSONOutput(t *testing.T) {
	var printed bytes.Buffer
	item := &keelsonv1.Item{SortKey: "<\x1b\u009b\u202eé", Version: 1<<63 + 1}
	if err := (output{writer: &printed}).printMessage(&keelsonv1.ScanResponse{Items: []*keelsonv1.Item{item}}); err != nil {
		t.Fatal(err)
	}
	expected := `{"items":[{"expire_time":null,"sort_key":"<\u001b\u009b\u202eé","value":"","version":"9223372036854775809"}],"next_page_token":""}` + "\n"
	if printed.String() != expected {
		t.Errorf("printed %s, expected %s", &printed, expected)
	}
}

func openTerminal(t *testing.T) (controller, terminal *os.File) {
	t.Helper()
	controller, terminal, err := pty.Open()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = controller.Close(), terminal.Close() })
	return controller, terminal
}

func TestValueIsEscapedOnlyOnTerminal(t *testing.T) {
	const value = "a\x1b]0;title\a\nb"
	var piped bytes.Buffer
	if err := (output{writer: &piped}).printValue([]byte(value)); err != nil || piped.String() != value+"\n" {
		t.Errorf("a pipe received %q (%v), expected the exact value", &piped, err)
	}
	controller, terminal := openTerminal(t)
	if err := (output{writer: terminal}).printValue([]byte(value)); err != nil {
		t.Fatal(err)
	}
	const expected = `a\x1b]0;title\a` + "\r\nb\r\n"
	_ = terminal.Close()
	// The read ends with EIO, because the terminal is closed.
	if shown, _ := io.ReadAll(controller); string(shown) != expected {
		t.Errorf("a terminal received %q, expected %q", shown, expected)
	}
}

func TestConfirmationPrompt(t *testing.T) {
	for answer, expected := range map[string]bool{"y\n": true, "YES\n": true, "\n": false, "no\n": false, "\x04": false} {
		controller, terminal := openTerminal(t)
		if _, err := controller.WriteString(answer); err != nil {
			t.Fatal(err)
		}
		command := &cobra.Command{}
		command.SetContext(t.Context())
		command.SetIn(terminal)
		command.SetErr(io.Discard)
		if err := requireConfirmation(command)("This deletes data."); (err == nil) != expected {
			t.Errorf("the answer %q gives the error %v; expected acceptance: %t", answer, err, expected)
		}
	}
}

func TestHTTPAdvertiseAddress(t *testing.T) {
	for httpListenAddress, expected := range map[string]string{
		":7411": "node-1.example:7411", "10.0.0.1:7411": "node-1.example:7411", "10.9.9.9:7411": "10.9.9.9:7411",
	} {
		flags := serverFlags{listenAddress: "10.0.0.1:7410", advertiseAddress: "node-1.example:7410", httpListenAddress: httpListenAddress}
		if actual := flags.getHTTPAdvertiseAddress(); actual != expected {
			t.Errorf("--http-listen %s advertises %s, expected %s", httpListenAddress, actual, expected)
		}
	}
}
