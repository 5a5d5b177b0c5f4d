package outside

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestACallThatFindsNoConnectionSaysWhy(t *testing.T) {
	t.Parallel()
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	credential, err := authority.Issue(trust.RoleOrigin, "etcd", "127.0.0.1")
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(credential.ServerTLS())))
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	defer server.Stop()

	etcd, err := Dial(clientv3.Config{Endpoints: []string{"https://" + listener.Addr().String()}, TLS: &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}})
	require.NoError(t, err)
	defer etcd.Close()
	etcd.ActiveConnection().Connect()
	require.Eventually(t, func() bool { return etcd.ActiveConnection().GetState() == connectivity.TransientFailure }, time.Minute, time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = etcd.Get(ctx, "key")
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "unknown authority")
}
