package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

func TestSuffixOutlivesItsStoreAndIsChecksummed(t *testing.T) {
	directory, err := Open(t.TempDir(), RoleNode, "node-0")
	testutil.RequireNoError(t, err)
	defer directory.Close()
	suffix := &wire.Suffix{Partition: 7, Entries: []*wire.Entry{{Number: 3, Index: 10}, {Number: 4, Index: 11, Payload: []byte("write")}}}
	for range 2 {
		testutil.RequireNoError(t, directory.SaveSuffix(suffix))
	}
	previousStore := directory.GetIdentity().StoreID
	testutil.RequireNoError(t, directory.QuarantineStore())
	testutil.RequireNoError(t, directory.DeleteQuarantinedStore(previousStore))
	path := filepath.Join(directory.getSuffixDirectory(), DescribeSuffix(suffix).Name)
	testutil.RequireNoError(t, os.WriteFile(path+".tmp", nil, 0o600))

	files, err := directory.ListSuffixes()
	testutil.RequireNoError(t, err)
	if len(files) != 1 || files[0].Partition != 7 || files[0].FirstIndex != 10 || files[0].LastIndex != 11 || files[0].SizeBytes == 0 {
		t.Fatalf("the files are %v, expected one of partition 7 with the indexes 10 to 11", files)
	}
	if read, err := directory.ReadSuffix(files[0].Name); !proto.Equal(read, suffix) {
		t.Fatalf("the suffix is {%v} with error %v, expected {%v}", read, err, suffix)
	}
	for _, name := range []string{"", "../" + identityName, files[0].Name + "/../../" + identityName} {
		if err := directory.DeleteSuffix(name); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("the deletion of %q returned %v, expected %v", name, err, os.ErrNotExist)
		}
	}
	testutil.RequireNoError(t, os.Truncate(path, int64(files[0].SizeBytes)-1))
	if _, err := directory.ReadSuffix(files[0].Name); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("the read of a truncated file returned %v, expected a wrong checksum", err)
	}
	testutil.RequireNoError(t, directory.DeleteSuffix(files[0].Name))
}
