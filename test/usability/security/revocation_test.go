package security_test

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/dilworth-freight/keelson/client"
	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/internal/tools/devcluster"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const revocationTimeout = time.Minute

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(content)
}

// writeText replaces a file atomically, so that no process sees it empty.
func writeText(t *testing.T, path, content string) {
	t.Helper()
	testutil.RequireNoError(t, os.WriteFile(path+".new", []byte(content), 0o600))
	testutil.RequireNoError(t, os.Rename(path+".new", path))
}

func encodeUTF16(text string) string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, utf16.Encode([]rune("\ufeff"+text)))
	return string(encoded)
}

func tryGet(t *testing.T, store *client.Client) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := store.Get(ctx, "k", "")
	return err
}

// waitForAccess opens the connections of store.
func waitForAccess(t *testing.T, store *client.Client) {
	t.Helper()
	testutil.WaitUntil(t, revocationTimeout, "the credential is accepted", func() bool { return tryGet(t, store) == nil })
}

func waitForRefusal(t *testing.T, store *client.Client) {
	t.Helper()
	testutil.WaitUntil(t, revocationTimeout, "the open connections are closed and new ones refused", func() bool {
		return errors.Is(tryGet(t, store), client.ErrUnauthenticated)
	})
}

// waitForWarnings waits until expectedCount warnings of the status contain text.
func waitForWarnings(t *testing.T, admin *client.Client, text string, expectedCount int) {
	t.Helper()
	testutil.WaitUntil(t, revocationTimeout, "the status has the expected warnings about "+text, func() bool {
		status, err := admin.GetAdmin().GetStatus(t.Context(), &keelsonv1.GetStatusRequest{})
		return err == nil && len(slices.DeleteFunc(status.Warnings, func(warning string) bool { return !strings.Contains(warning, text) })) == expectedCount
	})
}

func TestEditedTokensFileRevokes(t *testing.T) {
	t.Parallel()
	var revoked, other credential
	c := startSecuredCluster(t, func(c *securedCluster) {
		revoked = c.useToken(runKeelson(t, "cert", "token", "revoked", "--grant", "reader", "--tokens-file", c.getPath("tokens")))
		other = c.useToken(runKeelson(t, "cert", "token", "other", "--grant", "reader", "--tokens-file", c.getPath("tokens")))
	})
	admin := c.newClient(t, c.issueCertificate(t, "ops", "--grant", "admin"))
	servers, original := c.ListProcesses(devcluster.RoleNode, devcluster.RoleManager), readText(t, c.getPath("tokens"))
	for name, edit := range map[string]func(t *testing.T, path string){
		"comment": func(t *testing.T, path string) { writeText(t, path, "# "+readText(t, path)) },
		"removed": func(t *testing.T, path string) { testutil.RequireNoError(t, os.Remove(path)) },
		"UTF-16": func(t *testing.T, path string) {
			writeText(t, path, encodeUTF16(strings.SplitAfter(readText(t, path), "\n")[1]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			writeText(t, c.getPath("tokens"), original)
			open := c.newClient(t, revoked)
			waitForAccess(t, open)
			edit(t, c.getPath("tokens"))
			waitForRefusal(t, open)
			for _, server := range servers {
				testutil.WaitUntil(t, revocationTimeout, server.Name+" refuses the token", func() bool {
					return strings.HasPrefix(revoked.sendHTTP(t, server, "/metrics", ""), "401")
				})
			}
			if name != "comment" {
				waitForWarnings(t, admin, "tokens file", len(servers))
				writeText(t, c.getPath("tokens"), original)
			}
			waitForWarnings(t, admin, "tokens file", 0)
			waitForAccess(t, c.newClient(t, other))
		})
	}
}

func TestUnreadableAuthoritiesFileRevokesOtherAuthorities(t *testing.T) {
	t.Parallel()
	old := &securedCluster{certificateDirectory: t.TempDir()}
	runKeelson(t, "cert", "ca", "--cert-dir", old.certificateDirectory)
	c := startSecuredCluster(t, func(*securedCluster) {})
	own, clientAuthority := readText(t, c.getPath("ca.crt")), filepath.Join(t.TempDir(), "ca.crt")
	writeText(t, clientAuthority, own)
	kept, revoked := c.issueCertificate(t, "ops", "--grant", "admin"), old.issueCertificate(t, "former", "--grant", "reader")
	kept.files.CAFile = clientAuthority
	revoked.files.CAFile = clientAuthority
	writeText(t, c.getPath("ca.crt"), own+readText(t, old.getPath("ca.crt")))
	admin, open := c.newClient(t, kept), c.newClient(t, revoked)
	waitForAccess(t, open)

	writeText(t, c.getPath("ca.crt"), encodeUTF16(own))
	waitForRefusal(t, open)
	waitForWarnings(t, admin, "CA file", len(c.ListProcesses(devcluster.RoleNode, devcluster.RoleManager)))
	waitForAccess(t, c.newClient(t, kept))
}

func TestClientLeavesServersOfRemovedAuthority(t *testing.T) {
	t.Parallel()
	replacement := &securedCluster{certificateDirectory: t.TempDir()}
	runKeelson(t, "cert", "ca", "--cert-dir", replacement.certificateDirectory)
	c := startSecuredCluster(t, func(*securedCluster) {})
	reader := c.issueCertificate(t, "reader", "--grant", "reader")
	reader.files.CAFile = filepath.Join(t.TempDir(), "ca.crt")
	writeText(t, reader.files.CAFile, readText(t, c.getPath("ca.crt")))
	open := c.newClient(t, reader)
	waitForAccess(t, open)
	writeText(t, reader.files.CAFile, readText(t, replacement.getPath("ca.crt")))
	waitForRefusal(t, open)
}
