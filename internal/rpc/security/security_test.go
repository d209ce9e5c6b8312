package security

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func createAuthority(t *testing.T) string {
	directory := t.TempDir()
	requireValue(CreateAuthority(directory, 100*time.Hour))
	return directory
}

func issueFiles(directory, name string, validity time.Duration, grants ...string) Files {
	request := CertificateRequest{Name: name, Grants: requireValue(ParseGrants(grants)), Validity: validity, Overwrite: true}
	if grants[0] == "node" {
		request.Hosts = []string{"node.test"}
	}
	return requireValue(IssueCertificate(directory, request))
}

// pipeConn is an in-memory connection whose writes do not wait for the reader.
type pipeConn struct {
	*tls.Conn // Supplies the methods of net.Conn that a handshake does not call.
	input     <-chan []byte
	output    chan<- []byte
	unread    []byte
}

func (c *pipeConn) Write(data []byte) (int, error) {
	c.output <- bytes.Clone(data)
	return len(data), nil
}

func (c *pipeConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.unread = <-c.input; c.unread == nil {
			return 0, io.EOF
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// connectPeers performs a handshake and authenticates the client. It also returns the name in the server's certificate.
func connectPeers(server, client *Config, token string) (*Identity, string, error) {
	toServer, toClient := make(chan []byte, 100), make(chan []byte, 100)
	clientTLS := client.MakeClientTLS()
	clientTLS.ServerName = "node.test"
	clientConn := tls.Client(&pipeConn{input: toClient, output: toServer}, clientTLS)
	serverConn := tls.Server(&pipeConn{input: toServer, output: toClient}, server.MakeServerTLS())
	clientResult := make(chan error)
	go func() { clientResult <- clientConn.Handshake() }()
	if err := errors.Join(serverConn.Handshake(), <-clientResult); err != nil {
		return nil, "", err
	}
	identity, err := server.Authenticate(new(serverConn.ConnectionState()), token)
	return identity, clientConn.ConnectionState().PeerCertificates[0].Subject.CommonName, err
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected the text %q", err, expected)
	}
}

func TestPermissionsOfEachGrant(t *testing.T) {
	invoke := func(method string) *wire.Invocation { return &wire.Invocation{Method: method} }
	checkRequest := func(request *wire.Request, table string) func(*Identity) error {
		return func(identity *Identity) error { return identity.AuthorizeRequest(request, table) }
	}
	checkConnection := func(role wire.Role) func(*Identity) error {
		return func(identity *Identity) error { return identity.AuthorizeConnection(role) }
	}
	get, write := &keelsonv1.GetRequest{Table: "a"}, &keelsonv1.WriteRequest{Table: "a"}
	for name, test := range map[string]struct {
		check   func(*Identity) error
		allowed string
	}{
		"get":                  {checkRequest(&wire.Request{Get: get}, "a"), "reader:a reader writer:a writer worker:a admin node"},
		"get in another table": {checkRequest(&wire.Request{Get: get}, "b"), "reader writer admin node"},
		"get in default table": {checkRequest(&wire.Request{Scan: &keelsonv1.ScanRequest{}}, ""), "reader writer admin node"},
		"write":                {checkRequest(&wire.Request{Write: write}, "a"), "writer:a writer worker:a admin node"},
		"write beside a get":   {checkRequest(&wire.Request{Get: get, Write: write}, "a"), "writer:a writer worker:a admin node"},
		"describe":             {checkRequest(&wire.Request{Workflow: invoke("Describe")}, "a"), "reader:a reader writer:a writer worker:a admin node"},
		"cancel":               {checkRequest(&wire.Request{Workflow: invoke("Cancel")}, "a"), "writer:a writer worker:a admin node"},
		"transfer":             {checkRequest(&wire.Request{Workflow: invoke("Transfer")}, "a"), "node"},
		"status":               {checkRequest(&wire.Request{Admin: invoke("GetStatus")}, ""), "reader writer admin node"},
		"drop table":           {checkRequest(&wire.Request{Admin: invoke("DropTable")}, ""), "admin node"},
		"worker connection":    {checkConnection(wire.Role_ROLE_WORKER), "worker:a node"},
		"node connection":      {checkConnection(wire.Role_ROLE_NODE), "node"},
		"manager connection":   {checkConnection(wire.Role_ROLE_MANAGER), "node"},
	} {
		var allowed []string
		for _, grant := range requireValue(ParseGrants(strings.Fields("reader:a reader writer:a writer worker:a admin node"))) {
			if err := test.check(&Identity{Grants: []Grant{grant}}); err == nil {
				allowed = append(allowed, grant.String())
			} else if !errors.Is(err, ErrPermissionDenied) {
				t.Errorf("%s: error = %v", name, err)
			}
		}
		if actual := strings.Join(allowed, " "); actual != test.allowed || test.check(nil) != nil {
			t.Errorf("%s is allowed for %q, expected %q and the plaintext identity", name, actual, test.allowed)
		}
	}
}

func TestInvalidGrantsAndRequestsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{"root": "unknown role", "admin:a": "cannot be limited", "reader:": "empty table name"} {
		_, err := ParseGrants([]string{text})
		checkErrorText(t, err, expected)
	}
	directory, reader := createAuthority(t), []Grant{{Role: RoleReader}}
	issueFiles(directory, "used", time.Hour, "reader")
	for expected, request := range map[string]CertificateRequest{
		"must match":         {Name: "../x", Grants: reader},
		`differ from "ca"`:   {Name: "ca", Grants: reader, Overwrite: true},
		"at least one grant": {Name: "a"},
		"hosts are required": {Name: "a", Grants: []Grant{{Role: RoleNode}}},
		"without a port":     {Name: "a", Grants: []Grant{{Role: RoleNode}}, Hosts: []string{"a:1"}},
		"already exists":     {Name: "used", Grants: reader},
	} {
		_, err := IssueCertificate(directory, request)
		checkErrorText(t, err, expected)
	}
	_, err := CreateAuthority(directory, time.Hour)
	checkErrorText(t, err, "already exists")
	_, err = CreateToken(filepath.Join(directory, "tokens"), "a", []Grant{{Role: RoleNode}}, 0)
	checkErrorText(t, err, "requires a certificate")
	if mode := requireValue(os.Stat(filepath.Join(directory, "used.key"))).Mode(); mode != secretFileMode {
		t.Errorf("key file mode = %v", mode)
	}
}

func TestLoadServerRefusesUnsafeConfigurations(t *testing.T) {
	for _, address := range []string{":7410", "0.0.0.0:7410", "[::]:7410", "192.0.2.1:7410", "node.test:7410"} {
		_, err := LoadServer(Files{}, false, nil, "127.0.0.1:7411", address)
		checkErrorText(t, err, "refusing to listen on "+address)
		requireValue(LoadServer(Files{}, true, nil, address))
	}
	requireValue(LoadServer(Files{}, false, nil, "127.0.0.2:1", "localhost:1", "[::1]:1"))
	directory := createAuthority(t)
	foreign := issueFiles(createAuthority(t), "foreign", time.Hour, "node")
	foreign.CAFile = filepath.Join(directory, "ca.crt")
	for expected, files := range map[string]Files{
		`lacks the role "node"`:  issueFiles(directory, "admin", time.Hour, "admin"),
		"expired":                issueFiles(directory, "old", -time.Minute, "node"),
		"unknown authority":      foreign,
		"requires a certificate": {CAFile: foreign.CAFile},
		"requires a CA file":     {TokensFile: "tokens"},
	} {
		_, err := LoadServer(files, true, nil)
		checkErrorText(t, err, expected)
	}
}

func TestFilesFromWindowsEditorsLoad(t *testing.T) {
	directory := createAuthority(t)
	files := issueFiles(directory, "node", time.Hour, "node")
	files.TokensFile = filepath.Join(directory, "tokens")
	token := requireValue(CreateToken(files.TokensFile, "app", []Grant{{Role: RoleReader}}, 0))
	for _, path := range []string{files.CAFile, files.CertFile, files.KeyFile, files.TokensFile} {
		content := "\uFEFF" + strings.ReplaceAll(string(requireValue(os.ReadFile(path))), "\n", "\r\n")
		if err := os.WriteFile(path, []byte(content), secretFileMode); err != nil {
			t.Fatal(err)
		}
	}
	server := requireValue(LoadServer(files, false, nil))
	bundle := concatenateFiles(t, "\n", filepath.Join(createAuthority(t), "ca.crt"), files.CAFile)
	for _, authorities := range []string{files.CAFile, bundle} {
		for _, saved := range []string{token, token + "\n", "\uFEFF" + token + "\r\n", " " + token + " "} {
			identity, _, err := connectPeers(server, requireValue(Load(Files{CAFile: authorities}, nil)), saved)
			if err != nil || identity.Name != "app" {
				t.Errorf("connect with CA file %s and token %q = %+v, %v", authorities, saved, identity, err)
			}
		}
	}
}

// concatenateFiles returns the path of a new file in which separator replaces the last line ending of each part.
func concatenateFiles(t *testing.T, separator string, paths ...string) string {
	var content []byte
	for _, path := range paths {
		content = append(append(content, bytes.TrimSpace(requireValue(os.ReadFile(path)))...), separator...)
	}
	path := filepath.Join(t.TempDir(), "concatenated")
	if err := os.WriteFile(path, content, secretFileMode); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestConcatenationWithoutLineEndingIsRefused(t *testing.T) {
	directory, reader := createAuthority(t), []Grant{{Role: RoleReader}}
	authority, tokens := filepath.Join(directory, "ca.crt"), filepath.Join(directory, "tokens")
	_, err := Load(Files{CAFile: concatenateFiles(t, "\n", authority, concatenateFiles(t, "", authority, authority))}, nil)
	checkErrorText(t, err, "malformed PEM block")
	requireValue(CreateToken(tokens, "app", reader, 0))
	tokens = concatenateFiles(t, "", tokens, tokens)
	_, err = Load(Files{CAFile: authority, TokensFile: tokens}, nil)
	checkErrorText(t, err, `line 1: text follows the record of token "app"`)
	_, err = CreateToken(tokens, "other", reader, 0)
	checkErrorText(t, err, "line 1: text follows")
}

func TestCertificatesReloadAndSurviveInvalidFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createAuthority(t)
		files := issueFiles(directory, "first", time.Hour, "node")
		server := requireValue(LoadServer(files, false, nil))
		client := requireValue(Load(issueFiles(directory, "app", time.Hour, "writer:a", "reader"), nil))
		replacement := issueFiles(directory, "replacement", time.Hour, "node")
		// Both keys then have the same size and modification time.
		if err := os.Chtimes(replacement.KeyFile, time.Time{}, requireValue(os.Stat(files.KeyFile)).ModTime()); err != nil {
			t.Fatal(err)
		}
		checkServerName := func(expected string) {
			t.Helper()
			time.Sleep(reloadInterval)
			if identity, name, err := connectPeers(server, client, ""); err != nil || name != expected || identity.Name != "app" || len(identity.Grants) != 2 {
				t.Fatalf("connect = %+v, %q, %v; expected the server %q", identity, name, err, expected)
			}
		}
		checkServerName("first")
		if err := os.Rename(replacement.CertFile, files.CertFile); err != nil {
			t.Fatal(err)
		}
		checkServerName("first")
		if err := os.Rename(replacement.KeyFile, files.KeyFile); err != nil {
			t.Fatal(err)
		}
		checkServerName("replacement")
		issueFiles(directory, "first", time.Hour, "admin")
		checkServerName("replacement")
	})
}

func TestOpenConnectionsLoseExpiredAndRevokedCredentials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createAuthority(t)
		files := issueFiles(directory, "node", 50*time.Hour, "node")
		files.TokensFile = filepath.Join(directory, "tokens")
		shortToken := requireValue(CreateToken(files.TokensFile, "short", []Grant{{Role: RoleReader}}, time.Minute))
		longToken := requireValue(CreateToken(files.TokensFile, "long", []Grant{{Role: RoleReader}}, 0))
		if bytes.Contains(requireValue(os.ReadFile(files.TokensFile)), []byte(longToken)) {
			t.Fatal("the tokens file holds a token")
		}
		server, anonymous := requireValue(LoadServer(files, false, nil)), requireValue(Load(Files{CAFile: files.CAFile}, nil))
		revocations := make(chan error, 4)
		watch := func(client *Config, token string) {
			identity, _, err := connectPeers(server, client, token)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(server.WatchIdentity(identity, func(reason error) { revocations <- reason }))
		}
		watch(anonymous, shortToken)
		watch(anonymous, longToken)
		watch(requireValue(Load(issueFiles(directory, "short", 2*time.Minute, "reader"), nil)), "")
		watch(requireValue(Load(issueFiles(directory, "long", 50*time.Hour, "reader"), nil)), "")
		for token, expected := range map[string]string{"": "a client certificate or a token is required", "x": "the token is unknown"} {
			_, _, err := connectPeers(server, anonymous, token)
			checkErrorText(t, err, expected)
		}
		checkErrorText(t, <-revocations, `token "short" expired`)
		checkErrorText(t, <-revocations, `certificate "short" expired`)
		if err := os.Truncate(files.TokensFile, 0); err != nil {
			t.Fatal(err)
		}
		checkErrorText(t, <-revocations, "the token is unknown")
		if err := os.Rename(filepath.Join(createAuthority(t), "ca.crt"), files.CAFile); err != nil {
			t.Fatal(err)
		}
		checkErrorText(t, <-revocations, "no longer trusted")
	})
}

func TestAuditLogRecordsChangesAndDenials(t *testing.T) {
	var output bytes.Buffer
	auditor := NewCallAuditor(slog.New(slog.NewTextHandler(&output, nil)))
	drop := &wire.Invocation{Method: "DropTable", Body: requireValue((&keelsonv1.DropTableRequest{Table: "orders\n\x1b"}).MarshalVT())}
	admin, reader := &Identity{Name: "ops", Grants: []Grant{{Role: RoleAdmin}}}, &Identity{Name: "app", Grants: []Grant{{Role: RoleReader}}}
	if err := errors.Join(auditor.AuditAdmin(Caller{admin, "a:1"}, &wire.Invocation{Method: "GetStatus"}), auditor.AuditAdmin(Caller{admin, "a:1"}, drop)); err != nil {
		t.Fatal(err)
	}
	checkErrorText(t, auditor.AuditAdmin(Caller{reader, "a:1"}, drop), "permission denied")
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	if len(lines) != 2 || !strings.Contains(lines[0], "identity=ops remote=a:1 allowed=true method=DropTable") ||
		!strings.Contains(lines[0], "orders") || !strings.Contains(lines[1], "allowed=false") || strings.Contains(lines[0], "\x1b") {
		t.Fatalf("audit log = %q", lines)
	}
}
