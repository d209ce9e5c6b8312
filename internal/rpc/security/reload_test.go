package security

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
)

func writeText(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), secretFileMode); err != nil {
		t.Fatal(err)
	}
}

func readText(path string) string { return string(requireValue(os.ReadFile(path))) }

func TestEditedTokensFileRevokes(t *testing.T) {
	// A stands for the record of the token that the edit must revoke, and B for that of another.
	for _, test := range []struct {
		content      string
		isOtherValid bool
		warning      string
	}{
		{"# A\nB", true, ""},
		{"  //A\r\nB\r\n", true, ""},
		{"A # revoked\nB", true, "line 1: text follows"},
		{"A}\nB", true, "line 1: text follows"},
		{"A\nB\nEXPIRED", true, "line 3: token \"a\" has another record"},
		{"B\n/*\nA\n*/", false, "line 2: expected a JSON object"},
		{"\xff\xfe{\x00", false, "UTF-16"},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory := createAuthority(t)
			files := issueFiles(directory, "node", time.Hour, "node")
			files.TokensFile = filepath.Join(directory, "tokens")
			revoked := requireValue(CreateToken(files.TokensFile, "a", []Grant{{Role: RoleReader}}, 0))
			other := requireValue(CreateToken(files.TokensFile, "b", []Grant{{Role: RoleReader}}, 0))
			server := requireValue(LoadServer(files, false, nil))
			records := strings.Split(readText(files.TokensFile), "\n")
			expired := strings.Replace(records[0], "{", `{"expires":"1999-01-01T00:00:00Z",`, 1)
			writeText(t, files.TokensFile, strings.NewReplacer("EXPIRED", expired, "A", records[0], "B", records[1]).Replace(test.content))
			time.Sleep(reloadInterval)
			tokens := server.getCredentials().tokens
			_, revokedError := tokens.authenticateDigest(hashToken(revoked))
			_, otherError := tokens.authenticateDigest(hashToken(other))
			warnings := strings.Join(server.ListWarnings(), " ")
			if revokedError == nil || (otherError == nil) != test.isOtherValid || !strings.Contains(warnings, test.warning) || (warnings == "") != (test.warning == "") {
				t.Errorf("with %q the errors are %v and %v, and the warnings %q", test.content, revokedError, otherError, warnings)
			}
		})
	}
}

func TestEditedAuthoritiesFileRevokes(t *testing.T) {
	for name, edit := range map[string]func(own, old string) string{
		"comment":              func(own, old string) string { return own + "# " + strings.ReplaceAll(old, "\n", "\n# ") },
		"comment with slashes": func(own, old string) string { return own + "//" + strings.ReplaceAll(old, "\n", "\n//") },
		"broken marker":        func(own, old string) string { return own + strings.Replace(old, "-----END", "END", 1) },
		"broken content":       func(own, old string) string { return own + strings.Replace(old, "\nMII", "\nAAA", 1) },
		"empty":                func(string, string) string { return "" },
		"another charset":      func(own, _ string) string { return strings.Join(strings.Split(own, ""), "\x00") },
	} {
		synctest.Test(t, func(t *testing.T) {
			ownDirectory, oldDirectory := createAuthority(t), createAuthority(t)
			files := issueFiles(ownDirectory, "node", time.Hour, "node")
			kept, revoked := issueFiles(ownDirectory, "kept", time.Hour, "reader"), issueFiles(oldDirectory, "revoked", time.Hour, "reader")
			own, old := readText(kept.CAFile), readText(revoked.CAFile)
			files.CAFile = concatenateFiles(t, "\n", kept.CAFile, revoked.CAFile)
			revoked.CAFile = kept.CAFile
			server := requireValue(LoadServer(files, false, nil))
			writeText(t, files.CAFile, edit(own, old))
			writeText(t, files.KeyFile, "") // A fault in another file must not block the revocation.
			time.Sleep(reloadInterval)
			_, _, keptError := connectPeers(server, requireValue(Load(kept, nil)), "")
			_, _, revokedError := connectPeers(server, requireValue(Load(revoked, nil)), "")
			warnings := strings.Join(server.ListWarnings(), " ")
			if keptError != nil || revokedError == nil || strings.Contains(warnings, "CA file") == strings.HasPrefix(name, "comment") {
				t.Errorf("%s: the errors are %v and %v, and the warnings %q", name, keptError, revokedError, warnings)
			}
		})
	}
}

func TestRewriteInProgressRevokesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createAuthority(t)
		files := issueFiles(directory, "node", time.Hour, "node")
		files.TokensFile = filepath.Join(directory, "tokens")
		token := requireValue(CreateToken(files.TokensFile, "a", []Grant{{Role: RoleReader}}, 0))
		server, content := requireValue(LoadServer(files, false, nil)), readText(files.TokensFile)
		time.Sleep(reloadInterval)
		writeText(t, files.TokensFile, "")
		time.AfterFunc(rewriteDelay/2, func() { writeText(t, files.TokensFile, content) })
		requireValue(server.getCredentials().tokens.authenticateDigest(hashToken(token)))
	})
}

func TestFaultyRenewalKeepsPreviousCertificate(t *testing.T) {
	for expected, renew := range map[string]func(t *testing.T, directory string) Files{
		"expired": func(_ *testing.T, directory string) Files {
			return issueFiles(directory, "renewed", time.Second, "node")
		},
		// A certificate without its intermediate has the same error.
		"unknown authority": func(t *testing.T, _ string) Files {
			return issueFiles(createAuthority(t), "renewed", time.Hour, "node")
		},
		"not node.test": func(_ *testing.T, directory string) Files {
			return requireValue(IssueCertificate(directory, CertificateRequest{
				Name: "renewed", Grants: []Grant{{Role: RoleNode}}, Hosts: []string{"other.test"}, Validity: time.Hour,
			}))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory := createAuthority(t)
			files, renewed := issueFiles(directory, "node", time.Hour, "node"), renew(t, directory)
			server := requireValue(LoadServer(files, false, nil))
			if server.RequireHost("other.test") == nil || server.RequireHost("node.test") != nil {
				t.Fatal("RequireHost does not accept exactly the certificate's host")
			}
			writeText(t, files.CertFile, readText(renewed.CertFile))
			writeText(t, files.KeyFile, readText(renewed.KeyFile))
			time.Sleep(2 * reloadInterval)
			_, serverName, err := connectPeers(server, requireValue(Load(issueFiles(directory, "client", time.Hour, "reader"), nil)), "")
			if warnings := server.ListWarnings(); err != nil || serverName != "node" || len(warnings) != 1 || !strings.Contains(warnings[0], expected) {
				t.Errorf("%s: the server is %q, the error %v and the warnings %q", expected, serverName, err, warnings)
			}
		})
	}
}

func TestExpiringCertificateHasWarning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := requireValue(LoadServer(issueFiles(createAuthority(t), "node", 50*time.Hour, "node"), false, nil))
		before := server.ListWarnings()
		time.Sleep(49 * time.Hour)
		if after := server.ListWarnings(); len(before) != 0 || len(after) != 1 || !strings.Contains(after[0], "expires at") {
			t.Fatalf("the warnings are %q, and %q one hour before the expiry", before, after)
		}
		time.Sleep(reloadInterval) // ListWarnings has started a reload.
	})
}

// About one certificate in 500 has a base64 line that starts like a comment.
func TestEveryAuthorityIsParsed(t *testing.T) {
	testutil.SkipIfShort(t, "it creates 20,000 certificates")
	_, key, _ := ed25519.GenerateKey(nil)
	slashLineCount := 0
	for range 20_000 {
		template := &x509.Certificate{IsCA: true, BasicConstraintsValid: true, SubjectKeyId: make([]byte, 200)}
		_, _ = rand.Read(template.SubjectKeyId)
		encoded := requireValue(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
		content := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
		slashLineCount += strings.Count(content, "\n//")
		if authorities, err := parseAuthorities(textFile{path: "ca.crt", content: content}); err != nil || !bytes.Equal(authorities[0].Raw, encoded) {
			t.Fatalf("parse %s: %v", content, err)
		}
	}
	if slashLineCount == 0 {
		t.Fatal("no certificate had a line that starts with //")
	}
}

func TestSameLeafWithoutIntermediateKeepsPreviousChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		createIssuer := func(name string, parent *tls.Certificate) (Files, *tls.Certificate) {
			files := makeFiles(t.TempDir(), authorityName)
			template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true}
			requireValue(files, writeCertificate(files, template, time.Hour, parent, os.O_EXCL))
			return files, new(requireValue(tls.LoadX509KeyPair(files.CertFile, files.KeyFile)))
		}
		root, rootPair := createIssuer("root", nil)
		intermediate, _ := createIssuer("intermediate", rootPair)
		files := issueFiles(filepath.Dir(intermediate.CertFile), "node", time.Hour, "node")
		files.CAFile = root.CertFile
		leaf := readText(files.CertFile)
		writeText(t, files.CertFile, leaf+readText(intermediate.CertFile))
		server := requireValue(LoadServer(files, false, nil))

		writeText(t, files.CertFile, leaf)
		time.Sleep(2 * reloadInterval)
		client := requireValue(Load(issueFiles(filepath.Dir(root.CertFile), "client", time.Hour, "reader"), nil))
		if _, _, err := connectPeers(server, client, ""); err != nil || len(server.ListWarnings()) != 1 {
			t.Errorf("the error is %v and the warnings are %q, expected no error and one warning", err, server.ListWarnings())
		}
	})
}
