package security

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// Errors of authentication and authorization.
var (
	ErrUnauthenticated  = errors.New("unauthenticated")
	ErrPermissionDenied = errors.New("permission denied")
)

// Role is a set of permissions. Each role includes those of the roles listed before it, except that RoleAdmin does
// not include running workflow handlers.
type Role string

const (
	// RoleReader gets and scans items, and describes workflows.
	RoleReader Role = "reader"
	// RoleWriter also writes items and invokes workflows.
	RoleWriter Role = "writer"
	// RoleWorker also runs workflow handlers.
	RoleWorker Role = "worker"
	// RoleAdmin manages the cluster.
	RoleAdmin Role = "admin"
	// RoleNode is for nodes and manager members. Only it may send peer and manager messages.
	RoleNode Role = "node"
)

// Grant gives a role on one table, or on all if Table is empty. Its text form is ROLE or ROLE:TABLE.
type Grant struct {
	Role  Role
	Table string
}

// ParseGrants parses the text forms of grants.
func ParseGrants(texts []string) ([]Grant, error) {
	grants := make([]Grant, len(texts))
	for index, text := range texts {
		if err := grants[index].UnmarshalText([]byte(text)); err != nil {
			return nil, err
		}
	}
	return grants, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (g *Grant) UnmarshalText(text []byte) error {
	role, table, hasTable := strings.Cut(string(text), ":")
	*g = Grant{Role(role), table}
	switch g.Role {
	case RoleReader, RoleWriter, RoleWorker:
		if hasTable && table == "" {
			return fmt.Errorf("grant %q has an empty table name", text)
		}
	case RoleAdmin, RoleNode:
		if hasTable {
			return fmt.Errorf("grant %q: role %s cannot be limited to a table", text, role)
		}
	default:
		return fmt.Errorf("grant %q has an unknown role; expected reader, writer, worker, admin or node", text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (g Grant) MarshalText() ([]byte, error) { return []byte(g.String()), nil }

func (g Grant) String() string {
	if g.Table == "" {
		return string(g.Role)
	}
	return string(g.Role) + ":" + g.Table
}

func (r Role) includesRole(other Role) bool {
	switch r {
	case RoleNode:
		return true
	case RoleAdmin, RoleWorker:
		return other == r || other == RoleWriter || other == RoleReader
	default:
		return other == r || other == RoleReader
	}
}

// Identity is an authenticated remote. A nil Identity, the result of running without TLS, has all permissions.
type Identity struct {
	Name   string
	Grants []Grant

	// The credential, for WatchIdentity: either a certificate chain or a token's digest.
	chain       []*x509.Certificate
	tokenDigest [sha256.Size]byte
}

// GetName returns the name of the identity, or "anonymous" for nil.
func (i *Identity) GetName() string {
	if i == nil {
		return "anonymous"
	}
	return i.Name
}

// AuthorizeTable requires role on the named table. An empty name is the default table.
func (i *Identity) AuthorizeTable(role Role, table string) error {
	if i == nil {
		return nil
	}
	return i.authorizeGrant(Grant{role, routing.ResolveTableName(table)})
}

// AuthorizeCluster requires role on all tables.
func (i *Identity) AuthorizeCluster(role Role) error {
	if i == nil {
		return nil
	}
	return i.authorizeGrant(Grant{Role: role})
}

func (i *Identity) authorizeGrant(required Grant) error {
	for _, grant := range i.Grants {
		if grant.Role.includesRole(required.Role) && (grant.Table == "" || grant.Table == required.Table) {
			return nil
		}
	}
	return fmt.Errorf("%w: %q has the grants %q, and the operation requires %.256q", ErrPermissionDenied, i.Name, i.Grants, required)
}

// AuthorizeConnection checks the role that a remote claims in its Hello. That role limits its frame types.
func (i *Identity) AuthorizeConnection(role wire.Role) error {
	switch {
	case i == nil || role == wire.Role_ROLE_CLIENT:
		return nil
	case role != wire.Role_ROLE_WORKER:
		return i.AuthorizeCluster(RoleNode)
	case slices.ContainsFunc(i.Grants, func(grant Grant) bool { return grant.Role == RoleWorker }):
		return nil
	default:
		return i.AuthorizeCluster(RoleWorker)
	}
}

// AuthorizeRequest checks one request. table is the name of the table of request.Partition, not the name in the
// request's body; it is ignored for routing, locate and admin requests.
func (i *Identity) AuthorizeRequest(request *wire.Request, table string) error {
	if i == nil {
		return nil
	}
	// Every body that is set is checked, so a second body cannot pass under the permission of the first.
	if request.Admin != nil {
		if err := i.AuthorizeAdmin(request.Admin.Method); err != nil {
			return err
		}
	}
	if request.Workflow != nil {
		if err := i.AuthorizeTable(cmp.Or(workflowMethodRoles[request.Workflow.Method], RoleNode), table); err != nil {
			return err
		}
	}
	switch {
	case request.Write != nil, request.Call != nil, request.Send != nil:
		return i.AuthorizeTable(RoleWriter, table)
	case request.Get != nil, request.Scan != nil, request.ScanTable != nil:
		return i.AuthorizeTable(RoleReader, table)
	}
	return nil
}

// workflowMethodRoles lists the public methods of wire.Request.Workflow. Any other method requires RoleNode.
var workflowMethodRoles = map[string]Role{
	"Describe": RoleReader, "List": RoleReader, "Retry": RoleWriter, "Cancel": RoleWriter, "DeleteDeadLetters": RoleWriter,
	"Purge": RoleWriter, "ListTypes": RoleReader, "GetHistory": RoleReader,
}

// dashboardMethods are the methods of AdminService that the dashboard calls. Other read-only methods return internal
// records or a backup's URL, or open a URL with the node's credentials.
var dashboardMethods = []string{
	"DescribePartition", "GetPartitionMap", "GetStatus", "GetTraffic", "ListNodes", "ListOperations", "ListTables",
}

// AuthorizeAdmin checks a method of AdminService. dashboardMethods require RoleReader on all tables. So does the
// horizon that precedes a change, so that a reader's denied change has one audit record.
func (i *Identity) AuthorizeAdmin(method string) error {
	if slices.Contains(dashboardMethods, method) || method == "GetAdminHorizon" {
		return i.AuthorizeCluster(RoleReader)
	}
	return i.AuthorizeCluster(RoleAdmin)
}
