package backup_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob"

	"github.com/dilworth-freight/keelson/internal/testing/testutil"
	"github.com/dilworth-freight/keelson/test/harness"
)

// startSeaweedFS runs an S3-compatible server on loopback, with the credentials of TestMain.
func startSeaweedFS(t *testing.T) objectStore {
	binaryPath, err := exec.LookPath("weed")
	harness.RequireFeature(t, "the executable weed of SeaweedFS", err)
	directory := t.TempDir()
	configPath := filepath.Join(directory, "s3.json")
	testutil.RequireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil,
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`,
		accessKeyID, secretKey), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.config=" + configPath,
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-master.telemetry=false", "-s3.port.iceberg=0",
	}
	var listeners []net.Listener
	for _, flagName := range []string{
		"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc",
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
		listeners = append(listeners, listener)
		arguments = append(arguments, fmt.Sprintf("-%s=%d", flagName, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		testutil.RequireNoError(t, listener.Close())
	}
	server := exec.CommandContext(t.Context(), binaryPath, arguments...)
	server.Dir = directory
	testutil.RequireNoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	url := fmt.Sprintf("s3://backups/keelson?region=us-east-1&endpoint=http://%s", listeners[0].Addr())
	bucket, err := blob.OpenBucket(t.Context(), url+"&use_path_style=true&response_checksum_validation=when_required")
	testutil.RequireNoError(t, err)
	var service *s3.Client
	testutil.RequireEqual(t, bucket.As(&service), true)
	testutil.WaitUntil(t, timeout, "SeaweedFS stores an object", func() bool {
		_, _ = service.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new("backups")})
		return bucket.WriteAll(t.Context(), "probe", make([]byte, 1<<20), nil) == nil
	})
	return objectStore{url, blob.PrefixedBucket(bucket, "keelson/")}
}

func TestS3RestoreAfterLossOfCluster(t *testing.T) {
	checkRestoreAfterLossOfCluster(t, startSeaweedFS(t))
}

func TestS3DamageIsNamedAndRefused(t *testing.T) {
	checkDamageIsNamedAndRefused(t, startSeaweedFS(t))
}

func TestS3OrdersClaimsAndDeletesBackupsOfLostCluster(t *testing.T) {
	store := startSeaweedFS(t)
	// SeaweedFS takes seconds for each contended object.
	checkOneOfConcurrentClaimsIsStored(t, store.url, 2)
	checkDeleteRemovesBackupsOfLostCluster(t, store)
}
