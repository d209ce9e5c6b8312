package usage_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
	"github.com/dilworth-freight/keelson/test/harness/sandbox"
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// listShellBlocks returns the shell code blocks between a heading of a page and the next heading.
func listShellBlocks(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	_, section, _ := strings.Cut(readFile(t, repositoryRoot, page), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	for _, match := range shellBlockPattern.FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no shell block under the heading %q", page, heading)
	}
	return blocks
}

// requirePrivateNetwork protects a cluster of the developer's from commands that use the documented ports.
func requirePrivateNetwork(t *testing.T) {
	t.Helper()
	if !sandbox.IsInside() {
		harness.RequireFeature(t, "a private network namespace", os.ErrPermission)
	}
}

func prependToPath(t *testing.T, directory string) {
	t.Setenv("PATH", directory+string(os.PathListSeparator)+os.Getenv("PATH"))
}

func runScript(t *testing.T, directory, script string) result {
	t.Helper()
	return runProgram(t, directory, nil, "sh", "-ec", script)
}

// startScript runs script in a process group of its own, which the end of the test kills.
func startScript(t *testing.T, directory, script string) *backgroundProcess {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process := startCommand(t, directory, command)
	t.Cleanup(func() { _ = syscall.Kill(-process.Process.Pid, syscall.SIGKILL) })
	return process
}

func checkReadmeCommands(t *testing.T, clone string) {
	requirePrivateNetwork(t)
	prefix := t.TempDir()
	t.Setenv("GOBIN", prefix)
	prependToPath(t, prefix)
	blocks := listShellBlocks(t, "README.md", "Run it")
	// The test command is what runs this test.
	blocks = slices.DeleteFunc(blocks, func(block string) bool { return strings.HasPrefix(block, "go test") })

	// This fills the build cache, so that the wait for the cluster does not include the compilation.
	runProgram(t, clone, nil, "go", "build", "-o", t.TempDir(), "./cmd/keelson").requireSuccess(t)
	dev := startScript(t, clone, blocks[0])
	cluster := waitForDevCluster(t, dev, filepath.Join(prefix, "keelson"), filepath.Join(clone, "keelson-data"))
	t.Log(readFile(t, dev.logPath))
	output := runScript(t, clone, strings.Join(blocks[1:], "")).requireSuccess(t)
	requireContains(t, output, "\nin-transit\n", `"billed_cents":500`, "0 without a primary", `"aW4tdHJhbnNpdA=="`)

	for _, heading := range []string{"Items", "Workflows", "Administration"} {
		runScript(t, clone, strings.Join(listShellBlocks(t, "docs/reference/cli.md", heading), "")).requireSuccess(t)
	}

	// Ctrl-C signals the foreground process group.
	testutil.RequireEqual(t, syscall.Kill(-dev.Process.Pid, syscall.SIGINT), nil)
	testutil.WaitUntil(t, waitTimeout, "the cluster has stopped", func() bool { return len(cluster.listRunningPIDs()) == 0 })
}

func TestDeploymentGuide(t *testing.T) {
	requirePrivateNetwork(t)
	directory := t.TempDir()
	prependToPath(t, filepath.Dir(harness.GetBinary()))
	getScript := func(heading string) string {
		// Each machine of the guide becomes a loopback address.
		return strings.ReplaceAll(listShellBlocks(t, "docs/operations/deploy.md", heading)[0], "10.0.", "127.0.")
	}
	runScript(t, directory, getScript("1. Create the certificates")).requireSuccess(t)
	for index := 1; index <= 3; index++ {
		startScript(t, directory, fmt.Sprintf("index=%d\n%s wait", index, getScript("2. Start the servers")))
	}
	check := getScript("3. Create and check the cluster")
	requireContains(t, runScript(t, directory, check).requireSuccess(t), "0 without a primary, 0 under-replicated", "\nloaded")
	runScript(t, directory, "keelson get shipment-42 status --endpoints 127.0.1.10:7410 --tls-ca certs/ca.crt").requireFailure(t, 1, "unauthenticated")

	runScript(t, directory, "keelson cert issue server-4 --grant node --host 127.0.4.10").requireSuccess(t)
	startScript(t, directory, "index=4\n"+strings.Replace(getScript("2. Start the servers"), "MANAGERS=", "MANAGERS=127.0.4.10:7400,", 1)+"wait")
	t.Setenv("KEELSON_YES", "true")
	members := runScript(t, directory, "{\n"+check+getScript("Replace a manager member")+"} >/dev/null; keelson manager list").requireSuccess(t)
	requireContains(t, members, "127.0.4.10:7400")
	testutil.RequireEqual(t, strings.Contains(members, "127.0.1.10:7400"), false)
	nodes := runScript(t, directory, "{\n"+check+getScript("Add or remove a node")+"} >/dev/null; keelson node list").requireSuccess(t)
	testutil.RequireEqual(t, strings.Contains(nodes, "node-4"), false)
}

func TestRecoveryGuideReplacesLostMachine(t *testing.T) {
	requirePrivateNetwork(t)
	directory := t.TempDir()
	prependToPath(t, filepath.Dir(harness.GetBinary()))
	// The addresses differ from those of TestDeploymentGuide, whose servers may not have exited yet.
	getScript := func(page, heading string) string {
		return strings.ReplaceAll(listShellBlocks(t, "docs/operations/"+page, heading)[0], "10.0.", "127.1.")
	}
	runScript(t, directory, getScript("deploy.md", "1. Create the certificates")).requireSuccess(t)
	start := getScript("deploy.md", "2. Start the servers") + "wait"
	var lastMachine *backgroundProcess
	for index := 1; index <= 3; index++ {
		lastMachine = startScript(t, directory, fmt.Sprintf("index=%d\n%s", index, start))
	}
	check := getScript("deploy.md", "3. Create and check the cluster")
	runScript(t, directory, check).requireSuccess(t)
	exports, _, _ := strings.Cut(check, "keelson cluster init")

	testutil.RequireNoError(t, syscall.Kill(-lastMachine.Process.Pid, syscall.SIGKILL))
	testutil.WaitUntil(t, waitTimeout, "the status shows the lost node", func() bool {
		return strings.Contains(runScript(t, directory, exports+"keelson status").stdout, "1 down")
	})
	runScript(t, directory, "keelson cert issue server-4 --grant node --host 127.1.4.10").requireSuccess(t)
	startScript(t, directory, "index=4\n"+strings.Replace(start, "MANAGERS=", "MANAGERS=127.1.4.10:7400,", 1))
	testutil.WaitUntil(t, waitTimeout, "the new node has joined", func() bool {
		return strings.Contains(runScript(t, directory, exports+"keelson node list").stdout, "node-4")
	})
	t.Setenv("KEELSON_YES", "true")
	replace := exports + getScript("recovery.md", "A machine is lost") + "keelson get shipment-42 status"
	requireContains(t, runScript(t, directory, replace).requireSuccess(t), "\nloaded")
	healthyStatus := regexp.MustCompile(`(?s)3 members, 0 unreachable.* 3, 0 down.* 0 without a primary, 0 under-replicated`)
	testutil.WaitUntil(t, waitTimeout, "the cluster is healthy", func() bool {
		return healthyStatus.MatchString(runScript(t, directory, exports+"keelson status").stdout)
	})
}
