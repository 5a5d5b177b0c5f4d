package outside

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"
)

// session is one client under a witness. etcd can't get other data without a new connection, so after each of
// those it is verified before any answer counts. The revision of every ordered answer is compared with the mark too.
type session struct {
	*Witness
	etcd  *clientv3.Client
	poll  *poll
	end   context.CancelCauseFunc
	ended func() error
	// connections counts those that have been made, and verified is that count as of the last verification.
	connections, verified atomic.Int64
	// unnoted is when a write last ended that no majority may have noted. A repeat of its command would find it done.
	unnoted atomic.Pointer[time.Time]
	// inspected is the era in which the node is known to belong, and served the last that is known to have served.
	inspected, served atomic.Uint32
	// failing is set while the checks get no answer.
	failing atomic.Bool
}

func (s *session) options() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithStatsHandler(s), grpc.WithChainUnaryInterceptor(s.call), grpc.WithChainStreamInterceptor(s.stream)}
}

type headed interface {
	GetHeader() *etcdserverpb.ResponseHeader
}

func (s *session) call(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	// Authentication is a call within a call, and has nothing of the origin's.
	_, authenticating := request.(*etcdserverpb.AuthenticateRequest)
	if authenticating || ctx.Value(checking{}) != nil {
		return invoke(ctx, method, request, reply, conn, options...)
	}
	err := s.await(ctx, s.mayCall)
	if err != nil {
		return err
	}
	seen := s.marks.get()
	err = invoke(ctx, method, request, reply, conn, options...)
	if err != nil {
		if writes(request, true) {
			s.unnoted.Store(new(time.Now()))
		}
		return err
	}
	revision := reply.(headed).GetHeader().GetRevision()
	if ordered(request) && revision < seen.Revision {
		s.end(fmt.Errorf("%w: it is at revision %d, and was at %d", errWentBack, revision, seen.Revision))
	}
	err = s.accept(ctx, revision)
	outcome, _ := reply.(*etcdserverpb.TxnResponse)
	if seen.Era == 0 || !writes(request, outcome.GetSucceeded()) { // Nothing is acknowledged before the cluster is founded.
		return err
	}
	if ctx.Value(beating{}) != nil { // Nobody is told of it, and its failure on slow disks would hold up reads.
		revision = 0
	}
	if err == nil {
		err = s.awaitNoted(ctx, revision)
	}
	if err != nil {
		s.unnoted.Store(new(time.Now()))
	}
	return err
}

// accept returns nil if an answer is of the session's history, and notes its revision before anybody can act on it.
func (s *session) accept(ctx context.Context, revision int64) error {
	err := s.awaitVerified(ctx)
	// Nothing is noted before the cluster has an era, so until then each answer may be the one that shows it.
	if err == nil && s.marks.get().Era == 0 {
		_, err = s.check(ctx)
	}
	if err == nil {
		s.marks.raise(progress{Era: s.marks.get().Era, Revision: revision})
	}
	return err
}

// writes reports whether a request changes a key, given whether its conditions hold. A refusal's own note is no change.
func writes(request any, held bool) bool {
	switch r := request.(type) {
	case *etcdserverpb.PutRequest, *etcdserverpb.DeleteRangeRequest:
		return true
	case *etcdserverpb.TxnRequest:
		return held && slices.ContainsFunc(r.Success, func(op *etcdserverpb.RequestOp) bool { return op.GetRequestRange() == nil })
	}
	return false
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
	return v.session.accept(v.Context(), message.(headed).GetHeader().GetRevision())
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
