package security

import (
	"slices"
	"strings"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

func TestRolesBelowAdminHaveOnlyDashboardMethods(t *testing.T) {
	const expected = "DescribePartition GetPartitionMap GetStatus GetTraffic ListNodes ListOperations ListTables"
	methods := keelsonv1.File_keelson_v1_admin_proto.Services().ByName("AdminService").Methods()
	for _, role := range []Role{RoleReader, RoleWriter, RoleWorker} {
		identity := &Identity{Grants: []Grant{{Role: role}}}
		var allowed []string
		for index := range methods.Len() {
			if name := string(methods.Get(index).Name()); identity.AuthorizeAdmin(name) == nil {
				allowed = append(allowed, name)
			}
		}
		slices.Sort(allowed)
		testutil.RequireValue(t, "the admin methods of "+string(role), strings.Join(allowed, " "), expected)
	}
}
