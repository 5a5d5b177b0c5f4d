package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/link"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// shutdownGrace is how long requests in progress get to finish.
	shutdownGrace = 2 * time.Second
	// headerWait covers a handshake, or a request's headers, on a link that loses many packets.
	headerWait = 20 * time.Second
	// idleWait is longer than our clients keep a connection, so that it is they who close it.
	idleWait = 2 * time.Minute
	// longestSweep is the most time between two looks for stalled clients. Each look reads every seat.
	longestSweep = 2 * time.Second
)

// Listen opens a TCP port, and says so plainly if it is taken.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	if n := Substituted(); n != nil {
		return n.Listen(address)
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("the port of %s is taken: stop the program that uses it, or choose another: %w", address, syscall.EADDRINUSE)
	}
	return listener, err
}

// Serve serves within ServerLimits.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, handler http.Handler) error {
	return ServerLimits().Serve(ctx, listener, config, handler)
}

// Serve answers HTTP/1.1 and HTTP/2 until ctx ends, gives requests in progress a moment to
// finish, and returns nil. A nil config serves plain HTTP, for a player on the same machine.
func (l Limits) Serve(ctx context.Context, listener net.Listener, config *tls.Config, handler http.Handler) error {
	connections := newRoom(int64(l.Connections), l.shedding("connection"))
	requests := newRoom(l.Memory, l.shedding("request"))
	var hadTurn func() bool
	if l.Claim != nil && l.turnstile == nil {
		l.turnstile = newTurnstile()
		stop, err := l.turnstile.start() //nolint:contextcheck // It outlasts the requests that end after ctx.
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		defer stop()
		listener, hadTurn = l.newLobby(listener, connections)
	}
	if l.Lanes != nil && config != nil {
		listener = link.Listen(listener, *l.Lanes)
	}
	listener = seatedListener{Listener: listener, room: connections, stall: l.Stall, full: l.Full, hadTurn: hadTurn}
	if l.Claim != nil || l.Handshakes != nil {
		config = l.gateHandshakes(config)
	}
	// There is no IdleTimeout, since sweep closes idle connections. With one, net/http keeps each HTTP/2
	// connection that ended in mid-request in memory for that long.
	server := &http.Server{
		Handler:           l.seatRequests(requests, logPanics(handler)),
		ConnContext:       withConn,
		TLSConfig:         config,
		ReadHeaderTimeout: headerWait,
		MaxHeaderBytes:    16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          streamsPerConnection,
			MaxReadFrameSize:              16 << 10, // the least allowed: each connection keeps a buffer for one
			MaxReceiveBufferPerConnection: l.Window,
			MaxReceiveBufferPerStream:     l.Window,
		},
		// Vehicles leave range in mid-handshake all day long.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	if l.Alive != nil {
		l.multiplex(ctx, server)
	}
	sweeping, stopSweeping := context.WithCancel(ctx)
	defer stopSweeping()
	go l.sweep(sweeping, connections, requests)
	failed := make(chan error, 1)
	go func() {
		if config == nil {
			failed <- server.Serve(listener)
		} else {
			failed <- server.ServeTLS(listener, "", "")
		}
	}()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close() // Its only error is that Shutdown closed the listener already.
	}
	if err := <-failed; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// logPanics keeps a handler's bug from being lost among the failed handshakes in the debug log.
func logPanics(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			if cause != any(http.ErrAbortHandler) {
				slog.Error("a request panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}()
		next.ServeHTTP(w, r)
	})
}

// sweep hangs up on clients that are idle or have stalled, until ctx ends.
func (l Limits) sweep(ctx context.Context, connections, requests *room) {
	for pause.For(ctx, pause.Chore(min(l.Stall/4, longestSweep))) {
		// A connection that looks idle may be waiting for its client to read the end of an answer.
		for _, idle := range connections.waitingOver(max(idleWait, l.Stall)) {
			if idle.conn.lingers.Load() == nil {
				idle.conn.Close()
			}
		}
		for _, stalled := range requests.waitingOver(l.Stall) {
			l.shed("stalled")
			stalled.conn.Close()
		}
	}
}

func (l Limits) shed(what string) {
	if l.Shed != nil {
		l.Shed(what)
	}
}

// shedding gives what a room calls for each seat that it refuses or frees.
func (l Limits) shedding(what string) func(*seat) {
	return func(s *seat) {
		l.shed(what)
		l.turnAway(s.conn)
	}
}

func (l Limits) turnAway(c *conn) {
	if l.TurnedAway != nil && !c.noAP.Load() && !c.dawdles() {
		l.TurnedAway(c.seat.host)
	}
}

// Paths of the checks that Health adds.
const (
	PathHealth = "/healthz"
	PathReady  = "/readyz"
)

// Health adds a check that the process answers, and one that gives 503 with the reason for as
// long as ready returns an error.
func Health(mux *http.ServeMux, ready func(context.Context) error) {
	mux.Handle("GET "+PathHealth, Query(JSON, func(*http.Request) (string, error) { return "ok", nil }))
	mux.Handle("GET "+PathReady, Query(JSON, func(r *http.Request) (string, error) {
		if err := ready(r.Context()); err != nil {
			return "", Errorf(http.StatusServiceUnavailable, "not ready: %v", err)
		}
		return "ready", nil
	}))
}
