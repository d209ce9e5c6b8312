package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestStoreListOutlivesStoreAndDetectsDamage(t *testing.T) {
	path := t.TempDir()
	directory, err := Open(path, RoleNode, "node-1")
	testutil.RequireNoError(t, err)
	defer directory.Close()
	if list, err := directory.ReadStoreList(); list != nil || err != nil {
		t.Fatalf("a new directory has the list {%v} and the error %v", list, err)
	}
	testutil.RequireNoError(t, directory.SaveStoreList(&wire.StoreList{ClusterId: 7}))
	testutil.RequireNoError(t, directory.QuarantineStore())
	list, err := directory.ReadStoreList()
	testutil.RequireNoError(t, err)
	testutil.RequireValue(t, "the cluster ID", list.ClusterId, 7)

	filePath := filepath.Join(path, storeListName)
	data, err := os.ReadFile(filePath)
	testutil.RequireNoError(t, err)
	data[1] ^= 1
	for _, damaged := range [][]byte{data, data[:3], nil} {
		testutil.RequireNoError(t, os.WriteFile(filePath, damaged, 0o600))
		if list, err := directory.ReadStoreList(); err == nil {
			t.Errorf("the content %x was read as {%v}", damaged, list)
		}
	}
}
