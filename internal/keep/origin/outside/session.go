package outside

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"
)

// session is one client under a witness. etcd can't get other data without a new connection, so after each of
// those it is compared with the mark before any answer counts. So is the revision of every ordered answer.
type session struct {
	*Witness
	etcd  *clientv3.Client
	end   context.CancelCauseFunc
	ended func() error
	// connections counts those that have been made, and checked is that count as of the last comparison.
	connections, checked atomic.Int64
}

// checking marks the context of a comparison's own calls.
type checking struct{}

func (s *session) options() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithStatsHandler(s), grpc.WithChainUnaryInterceptor(s.call), grpc.WithChainStreamInterceptor(s.stream)}
}

// check compares etcd with the mark, and ends the session if its history is another.
func (s *session) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, checking{}, true), callWait)
	defer cancel()
	connections := s.connections.Load()
	err := s.compare(ctx, s.etcd)
	if err == nil {
		s.checked.Store(connections)
	} else if errors.Is(err, errWentBack) || errors.Is(err, errNewEra) {
		s.end(err)
	}
	return err
}

// vouch returns nil if all that has come so far is of the session's history.
func (s *session) vouch(ctx context.Context) error {
	// Nothing is noted before the cluster has an era, so until then each answer may be the one that shows it.
	if s.ended() == nil && (s.checked.Load() != s.connections.Load() || s.mark().Era == 0) {
		return s.check(ctx)
	}
	return s.ended()
}

func (s *session) beat(ctx context.Context) error {
	err := s.check(ctx)
	seen := s.mark()
	if err != nil || seen.Era == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callWait)
	defer cancel()
	key := keyBeats + s.node
	notBehind := clientv3.Compare(clientv3.Version(key), ">", seen.Beats-1)
	answer, err := s.etcd.Txn(ctx).If(notBehind).Then(clientv3.OpPut(key, strconv.FormatUint(seen.Folder, 16)), clientv3.OpGet(key)).Commit()
	if err == nil && answer.Succeeded {
		s.raise(seen.Era, answer.Responses[1].GetResponseRange().Kvs[0].Version, 0)
	}
	return errors.Join(err, s.file.Sync())
}

type answer interface {
	GetHeader() *etcdserverpb.ResponseHeader
}

func (s *session) call(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	// Authentication is a call within a call, and has nothing of the origin's.
	_, authenticating := request.(*etcdserverpb.AuthenticateRequest)
	if authenticating || ctx.Value(checking{}) != nil {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	err := s.vouch(ctx)
	if err != nil {
		return err
	}
	seen := s.mark()
	err = invoke(ctx, method, request, reply, conn, options...)
	if err != nil {
		return err
	}
	revision := reply.(answer).GetHeader().GetRevision()
	if ordered(request) && revision < seen.Revision {
		s.end(fmt.Errorf("%w: it is at revision %d, and was at %d", errWentBack, revision, seen.Revision))
	}
	return s.accept(ctx, revision)
}

// accept vouches for an answer, and notes its revision before anybody can act on it.
func (s *session) accept(ctx context.Context, revision int64) error {
	err := s.vouch(ctx)
	if err == nil {
		s.raise(s.mark().Era, 0, revision)
	}
	return err
}

// ordered reports whether a request's answer comes after every earlier one. A member that lags may answer the others.
func ordered(request any) bool {
	switch r := request.(type) {
	case *etcdserverpb.PutRequest, *etcdserverpb.DeleteRangeRequest:
		return true
	case *etcdserverpb.RangeRequest:
		return !r.Serializable
	case *etcdserverpb.TxnRequest:
		return slices.ContainsFunc(slices.Concat(r.Success, r.Failure), func(op *etcdserverpb.RequestOp) bool {
			return !op.GetRequestRange().GetSerializable()
		})
	}
	return false
}

func (s *session) stream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	return vouchedStream{stream, s}, err
}

type vouchedStream struct {
	grpc.ClientStream
	session *session
}

func (v vouchedStream) RecvMsg(message any) error {
	err := v.ClientStream.RecvMsg(message)
	if err != nil {
		return err
	}
	return v.session.accept(v.Context(), message.(answer).GetHeader().GetRevision())
}

// TagConn implements stats.Handler, and is called before a new connection is used.
func (s *session) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	s.connections.Add(1)
	return ctx
}

// HandleConn implements stats.Handler.
func (*session) HandleConn(context.Context, stats.ConnStats) {}

// TagRPC implements stats.Handler.
func (*session) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

// HandleRPC implements stats.Handler.
func (*session) HandleRPC(context.Context, stats.RPCStats) {}
