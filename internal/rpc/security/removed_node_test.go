package security

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func TestServerReloadsNoCertificateOfRemovedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createAuthority(t)
		files, removedFiles := issueFiles(directory, "own", time.Hour, "node"), issueFiles(directory, "removed", time.Hour, "node")
		server := requireValue(LoadServer(files, false, nil))
		ownKeyHash := server.DescribeCertificate().KeyHash
		server.SetRefusedKeys([]uint64{requireValue(LoadServer(removedFiles, false, nil)).DescribeCertificate().KeyHash})
		writeText(t, files.CertFile, readText(removedFiles.CertFile))
		writeText(t, files.KeyFile, readText(removedFiles.KeyFile))
		time.Sleep(reloadInterval)
		server.getCredentials()
		testutil.RequireValue(t, "the hash of the key", server.DescribeCertificate().KeyHash, ownKeyHash)
		testutil.RequireValue(t, "the warning", strings.Contains(strings.Join(server.ListWarnings(), " "), "was removed"), true)
	})
}
