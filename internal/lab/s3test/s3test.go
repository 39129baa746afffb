// Package s3test runs a real S3 server for tests: SeaweedFS, on this machine's loopback address.
package s3test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

// Bucket is the URL of the server's one bucket.
const Bucket = "s3://picket"

const warmUp = 17 * time.Second

const (
	accessKey, secretKey, region = "tester", "tester-secret", "us-east-1"
	identities                   = `{"identities": [{"name": "tester", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
)

// Start runs the program that $PICKET_TEST_WEED names until the test ends, or skips the test if that is unset.
// It points the environment, and so every process that the test starts, at that server alone.
func Start(t *testing.T) *os.Process {
	weed := os.Getenv("PICKET_TEST_WEED")
	if weed == "" {
		t.Skip("set PICKET_TEST_WEED to SeaweedFS's program weed")
	}
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	require.NoError(t, os.WriteFile(config, []byte(identities), 0o600))
	args := []string{
		"server", "-s3", "-dir=" + dir, "-s3.config=" + config, "-ip=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.preStopSeconds=0", "-s3.port.iceberg=0",
	}
	services := []string{"s3", "master", "volume", "filer"}
	port, err := cluster.FreeBasePort(2 * len(services))
	require.NoError(t, err)
	for i, service := range services {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
	}
	for _, service := range []string{"s3", "filer"} {
		args = append(args, fmt.Sprintf("-%s.localSocket=%s.sock", service, service))
	}
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir = dir
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // it has been killed

	address := fmt.Sprint("127.0.0.1:", port)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_REGION": region,
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return client.MakeBucket(t.Context(), "picket", minio.MakeBucketOptions{}) == nil
	}, 2*time.Minute, 200*time.Millisecond, "the S3 server takes a bucket")
	// For its first 15 s the server may hold any write back, although it takes some.
	time.Sleep(warmUp)
	return server.Process
}
