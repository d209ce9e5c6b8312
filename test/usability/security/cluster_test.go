package security_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/rpc/security"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	"github.com/dilworth-freight/keelson/test/harness"
)

// securedCluster has TLS on every port, with credentials from "keelson cert".
type securedCluster struct {
	*devcluster.Cluster
	certificateDirectory string
	// removedNode is the only process that may exit.
	removedNode   atomic.Pointer[devcluster.Process]
	node, manager *devcluster.Process
}

// credential is what a caller presents. The zero value is plaintext.
type credential struct {
	files security.Files
	token string
}

func runKeelson(t *testing.T, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), harness.GetBinary(), arguments...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("keelson %v: %v: %s", arguments, err, errorOutput.String())
	}
	return strings.TrimSpace(string(output))
}

func (c *securedCluster) getPath(name string) string {
	return filepath.Join(c.certificateDirectory, name)
}

func (c *securedCluster) issueCertificate(t *testing.T, name string, flags ...string) credential {
	t.Helper()
	runKeelson(t, append([]string{"cert", "issue", name, "--cert-dir", c.certificateDirectory}, flags...)...)
	return credential{files: security.Files{CAFile: c.getPath("ca.crt"), CertFile: c.getPath(name + ".crt"), KeyFile: c.getPath(name + ".key")}}
}

// useToken returns the credential that trusts the cluster's CA and presents token, which may be empty.
func (c *securedCluster) useToken(token string) credential {
	return credential{files: security.Files{CAFile: c.getPath("ca.crt")}, token: token}
}

func (c credential) listFlags() []string {
	return []string{"--tls-ca", c.files.CAFile, "--tls-cert", c.files.CertFile, "--tls-key", c.files.KeyFile}
}

// startSecuredCluster runs prepare before any process starts, so that the tokens that it creates are loaded.
func startSecuredCluster(t *testing.T, prepare func(*securedCluster)) *securedCluster {
	t.Helper()
	c := &securedCluster{certificateDirectory: t.TempDir()}
	runKeelson(t, "cert", "ca", "--cert-dir", c.certificateDirectory)
	testutil.RequireNoError(t, os.WriteFile(c.getPath("tokens"), nil, 0o600))
	prepare(c)
	var err error
	c.Cluster, err = devcluster.Start(devcluster.Options{
		Shape: devcluster.Shape{NodeCount: 3, RackCount: 3, WorkerCount: 1, PartitionCount: 4}, Binary: harness.GetBinary(), Directory: t.TempDir(),
		Configure: func(spec *devcluster.Spec) {
			if spec.Role == devcluster.RoleWorker {
				spec.Flags = c.issueCertificate(t, spec.Name, "--grant", "worker").listFlags()
			} else {
				spec.Flags = append(c.issueCertificate(t, spec.Name, "--grant", "node", "--host", spec.Host).listFlags(), "--tokens-file", c.getPath("tokens"))
			}
		},
		OnExit: func(process *devcluster.Process, err error) {
			if process != c.removedNode.Load() {
				t.Errorf("%s exited: %v\n%s", process.Name, err, process.ReadLogTail(10))
			}
		},
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, c.Close()) })
	c.node, c.manager = c.FindProcess("node-0"), c.FindProcess("manager-0")
	admin := c.newClient(t, c.issueCertificate(t, "setup", "--grant", "admin")).GetAdmin()
	testutil.WaitUntil(t, harness.RecoveryTimeout, "every partition has a primary", func() bool {
		status, err := admin.GetStatus(t.Context(), &keelsonv1.GetStatusRequest{})
		if status.GetInitRequired() {
			_, err = admin.InitCluster(t.Context(), &keelsonv1.InitClusterRequest{})
		}
		return err == nil && status.PartitionCount != 0 && status.PartitionsWithoutPrimary == 0
	})
	return c
}

func (c *securedCluster) newClient(t *testing.T, presented credential) *client.Client {
	t.Helper()
	files := presented.files
	created, err := client.New(c.ListEndpoints(), client.WithCredentialFiles(files.CAFile, files.CertFile, files.KeyFile), client.WithToken(presented.token))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}

func (c credential) makeTLSConfig(t *testing.T) *tls.Config {
	t.Helper()
	config, err := security.Load(c.files, nil)
	testutil.RequireNoError(t, err)
	return config.MakeClientTLS()
}

// sendHTTP calls path on a new connection to the HTTP port of process.
func (c credential) sendHTTP(t *testing.T, process *devcluster.Process, path, body string) string {
	t.Helper()
	transport := &http.Transport{TLSClientConfig: c.makeTLSConfig(t), DisableKeepAlives: true}
	scheme, headers := "https://", map[string]string{}
	if transport.TLSClientConfig == nil {
		scheme = "http://"
	}
	if c.token != "" {
		headers["Authorization"] = "Bearer " + c.token
	}
	return sendHTTP(t, &http.Client{Transport: transport}, scheme+process.HTTPAddress+path, body, headers)
}
