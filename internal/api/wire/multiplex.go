package wire

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/api/multiplex"
)

// multiplex has a server prefer multiplex.Protocol. Such connections close once ctx has ended and they are idle.
func (l Limits) multiplex(ctx context.Context, server *http.Server) {
	server.Protocols = new(http.Protocols)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.TLSConfig = preferring(multiplex.Protocol, server.TLSConfig)
	serve := func(_ *http.Server, secure *tls.Conn, handler http.Handler) {
		secure.NetConn().(*conn).describeCaller(true, false) //nolint:forcetypeassert // The listener makes no other.
		calls := callsOf(secure, handler, l.Alive)
		defer context.AfterFunc(ctx, calls.Drain)()
		calls.Serve(withConn(context.Background(), secure))
	}
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){multiplex.Protocol: serve}
}

// callsOf keeps its large values off the stack that waits for the connection's next frame. Go halves that stack, to
// 8 kB, only if less than 3.2 kB of it are in use. That is 4 MB in a jam.
//
//go:noinline
func callsOf(secure *tls.Conn, handler http.Handler, alive func()) *multiplex.Server {
	state, address := secure.ConnectionState(), secure.RemoteAddr().String()
	var aside func() net.Conn
	if has, ok := secure.NetConn().(*conn).Conn.(interface{ Aside() net.Conn }); ok { //nolint:forcetypeassert // The listener makes no other.
		aside = has.Aside
	}
	return &multiplex.Server{Conn: secure, Alive: alive, Aside: aside, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.TLS, r.RemoteAddr = &state, address
		handler.ServeHTTP(w, r)
	})}
}

// preferring gives a copy of a config that puts a protocol first, also once it has been renewed.
func preferring(protocol string, config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = slices.Concat([]string{protocol}, config.NextProtos)
	renewed := config.GetConfigForClient
	if renewed != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			next, err := renewed(hello)
			return preferring(protocol, next), err
		}
	}
	return config
}
