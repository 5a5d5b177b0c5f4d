package blobtest

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob/s3"
)

// Bucket is the name of the bucket that Seaweed makes.
const Bucket = "roadside"

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}]}`

// starts is how often SeaweedFS may exit as it starts. Another test may take one of its ports before it does.
const starts = 3

// Seaweed runs SeaweedFS on loopback until the test ends, and returns a bucket in it.
func Seaweed(t *testing.T) (config s3.Config, client *minio.Client) {
	for i := 0; i < starts && client == nil; i++ {
		config, client = startSeaweed(t)
	}
	require.NotNil(t, client, "SeaweedFS keeps exiting")
	return config, client
}

// startSeaweed gives no client if SeaweedFS exits.
func startSeaweed(t *testing.T) (s3.Config, *minio.Client) {
	weed, err := exec.LookPath("weed")
	require.NoError(t, err, "this test needs SeaweedFS: make test installs it")
	// Unix sockets need a short path.
	dir, err := os.MkdirTemp("", "weed")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"-logtostderr", "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=20", "-volume.minFreeSpace=0",
		"-filer.localSocket=" + dir + "/filer.sock", "-s3.localSocket=" + dir + "/s3.sock",
	}
	var address string
	var held []net.Listener
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		held, address = append(held, listener), listener.Addr().String()
		args = append(args, "-"+flag+"="+strings.TrimPrefix(address, "127.0.0.1:"))
	}
	for _, listener := range held {
		require.NoError(t, listener.Close())
	}
	server := exec.Command(weed, args...)
	server.Dir, server.Stderr = dir, t.Output()
	require.NoError(t, server.Start())
	running, exited := context.WithCancel(context.Background())
	go func() {
		_ = server.Wait() // Its log has the cause.
		exited()
	}()
	t.Cleanup(func() {
		_ = server.Process.Kill() // It may have exited.
		<-running.Done()
	})

	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4("key", "secret", ""), MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // It may exist from the last try.
		_, err := client.PutObject(t.Context(), Bucket, "probe", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		// For its first 15 s it makes one volume only, and fails uploads in bursts. Then it makes the rest.
		_, warming := os.Stat(filepath.Join(dir, Bucket+"_2.dat"))
		return err == nil && warming == nil || running.Err() != nil
	}, 90*time.Second, 100*time.Millisecond, "SeaweedFS did not start")
	if running.Err() != nil {
		return s3.Config{}, nil
	}
	return s3.Config{URL: "http://" + address + "/" + Bucket, AccessKey: "key", SecretKey: "secret"}, client
}
