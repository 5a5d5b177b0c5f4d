package member

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"velmora.example/roadside.git/internal/api/wire"
)

// etcd keeps no connection whose other machine has stopped acknowledging, as after a partition, or behind a firewall
// that has forgotten it. The kernel ends it, so a node that is paused or slow, and whose machine answers, keeps its own.
// etcd 3.7 means to have such a limit, fails to apply it, and lets nobody set its dialer.

// linkSilence is how long a connection's bytes may go untaken, or its probes unanswered. A partition
// that outlasts it and one heartbeat is followed by a comparison of clocks.
const linkSilence = 5 * time.Second

// snapshotSilence is longer, since a database is taken only as fast as the receiver's disk writes it.
const snapshotSilence = wire.DefaultStall

// streamBegins is what etcd logs before it first asks a peer for a stream.
const streamBegins = "started stream reader with remote peer"

// limitSilence sets the limit for each request that a server makes from now on.
func limitSilence(server *etcdserver.EtcdServer) error {
	for _, path := range [][]string{{"r", "transport", "streamRt"}, {"r", "transport", "pipelineRt"}, {"peerRt"}} {
		transport, err := private[*http.Transport](server, path...)
		if err != nil {
			return err
		}
		sender := transport
		if network := wire.Substituted(); network != nil {
			sender = transport.Clone()
			sender.DialContext = network.Dial
		}
		transport.RegisterProtocol("https", silenceLimiter{sender}) // No other change is safe while it is in use.
	}
	return nil
}

// silenceLimiter is offered each of a transport's requests. It hands it back with a hook on its connection.
type silenceLimiter struct{ transport *http.Transport }

type hookedKey struct{}

func (l silenceLimiter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Context().Value(hookedKey{}) != nil {
		return nil, http.ErrSkipAltProtocol
	}
	silence := linkSilence
	if r.URL.Path == rafthttp.RaftSnapshotPrefix {
		silence = snapshotSilence
	}
	hook := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if secure, ok := got.Conn.(*tls.Conn); ok {
			wire.ProbeAndGiveUpAfter(secure.NetConn(), silence)
		}
	}}
	ctx := context.WithValue(r.Context(), hookedKey{}, true)
	return l.transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(ctx, hook)))
}

// streamHold is a part of etcd's logger, and writes nothing. It holds back the first
// streams, which etcd asks for while it starts, and which may last for its whole run.
type streamHold struct {
	zapcore.Core
	limited <-chan struct{}
}

func holdStreams(limited <-chan struct{}) zap.Option {
	hold := streamHold{Core: zapcore.NewNopCore(), limited: limited}
	return zap.WrapCore(func(core zapcore.Core) zapcore.Core { return zapcore.NewTee(core, hold) })
}

func (streamHold) Enabled(level zapcore.Level) bool    { return level == zapcore.InfoLevel }
func (h streamHold) With([]zapcore.Field) zapcore.Core { return h }

func (h streamHold) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Message == streamBegins {
		<-h.limited
	}
	return checked
}
