package security

import (
	"errors"
	"testing"
)

func TestReaderCannotOpenBackupURL(t *testing.T) {
	reader := &Identity{Name: "reader", Grants: []Grant{{Role: RoleReader}}}
	for method, isDenied := range map[string]bool{"ListBackups": true, "VerifyBackup": true, "CreateBackup": true, "GetBackupStatus": false} {
		if err := reader.AuthorizeAdmin(method); errors.Is(err, ErrPermissionDenied) != isDenied {
			t.Errorf("the result for %s is %v, expected a denial to be %v", method, err, isDenied)
		}
	}
}
