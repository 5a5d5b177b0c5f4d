package outside_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"velmora.example/roadside.git/internal/keep/origin/outside"
)

// member takes transactions as one of etcd's does.
type member struct {
	etcdserverpb.UnimplementedKVServer
	cutOff bool
	asked  chan struct{}
}

func (m *member) Txn(ctx context.Context, _ *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if !m.cutOff {
		return &etcdserverpb.TxnResponse{Header: &etcdserverpb.ResponseHeader{}}, nil
	}
	select {
	case m.asked <- struct{}{}:
	default:
	}
	if len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)) > 0 {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func serve(t *testing.T, m *member) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	etcdserverpb.RegisterKVServer(server, m)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func TestAMemberThatIsCutOffFailsNoCall(t *testing.T) {
	t.Parallel()
	lone := &member{cutOff: true, asked: make(chan struct{}, 3)}
	sound := serve(t, &member{})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	both, err := outside.Dial(clientv3.Config{Endpoints: []string{sound, serve(t, lone)}})
	require.NoError(t, err)
	defer both.Close()
	write := func() error {
		_, err := both.Txn(ctx).Then(clientv3.OpPut("key", "")).Commit()
		return err
	}
	for write() != nil { // The sound member's connection may not be up yet.
		require.NoError(t, ctx.Err())
	}
	for len(lone.asked) > 0 {
		<-lone.asked
	}
	for len(lone.asked) < cap(lone.asked) {
		require.NoError(t, write())
	}
}

func TestAClientKeepsTryingAnEtcdThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		refuse := grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			tries.Add(1)
			return nil, net.ErrClosed
		})
		etcd, err := outside.Dial(clientv3.Config{Endpoints: []string{"127.0.0.1:1"}}, refuse)
		require.NoError(t, err)
		defer etcd.Close()
		etcd.ActiveConnection().Connect()
		time.Sleep(5 * time.Minute)
		before := tries.Load()
		time.Sleep(5 * time.Second)
		require.GreaterOrEqual(t, tries.Load(), before+3)
	})
}
