// Package outside connects an origin node to an etcd that somebody else runs.
//
// Such an etcd may be put back from a snapshot, or started on an empty disk, beneath nodes that are running. All
// that reads it relies on one history, in which revisions only rise. It also answers a node that has lost
// its peers. So every call passes a Witness here, by the rules in majority.go.
package outside

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
)

// Prefix keeps the origin's keys apart from others'.
const Prefix = "roadside/"

// reconnecting tries again within a second. By gRPC's default, an outage would outlast its cause by up to two minutes.
var reconnecting = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second},
	MinConnectTimeout: 5 * time.Second,
}

// Dial makes a client of the origin's keys. It has no witness.
func Dial(config clientv3.Config, options ...grpc.DialOption) (*clientv3.Client, error) {
	config.Logger = zap.NewNop()
	// These let the client leave an etcd node that has gone silent.
	config.DialKeepAliveTime, config.DialKeepAliveTimeout = 10*time.Second, 3*time.Second
	config.DialOptions = slices.Concat(config.DialOptions, options, []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(tellWhyUnreached, passOverLoneMembers(len(config.Endpoints))), grpc.WithConnectParams(reconnecting),
	})
	etcd, err := clientv3.New(config)
	if err != nil {
		return nil, fmt.Errorf("etcd at %v: %w", config.Endpoints, err)
	}
	etcd.KV = namespace.NewKV(etcd.KV, Prefix)
	etcd.Watcher = namespace.NewWatcher(etcd.Watcher, Prefix)
	etcd.Lease = namespace.NewLease(etcd.Lease, Prefix)
	return etcd, nil
}

// tellWhyUnreached keeps the reason why a call found no connection in its time. etcd's client would give only the context's error.
func tellWhyUnreached(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := invoke(ctx, method, request, reply, conn, options...)
	if status.Code(err) == codes.DeadlineExceeded && conn.GetState() == connectivity.TransientFailure {
		return fmt.Errorf("%w: %s", context.DeadlineExceeded, status.Convert(err).Message())
	}
	return err
}

// passOverLoneMembers has a member that is cut off from the others refuse a call, where it would sit on it.
// It has then done nothing, so the call is made again, which takes it to the next member.
func passOverLoneMembers(members int) grpc.UnaryClientInterceptor {
	// Calls take the members in turn, so others that run beside this one may bring it to the same member again.
	const triesEach = 8
	return func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		ctx = clientv3.WithRequireLeader(ctx)
		for tries := 1; ; tries++ {
			err := invoke(ctx, method, request, reply, conn, options...)
			if tries > (members-1)*triesEach || !errors.Is(rpctypes.Error(err), rpctypes.ErrNoLeader) {
				return err
			}
		}
	}
}
