package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"
)

// shutdownGrace is how long requests in progress get to finish.
const shutdownGrace = 2 * time.Second

// Listen opens a TCP port, and says so plainly if it is taken.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("the port of %s is taken: stop the program that uses it, or choose another: %w", address, syscall.EADDRINUSE)
	}
	return listener, err
}

// Serve answers HTTP/1.1 and HTTP/2 until ctx ends, gives requests in progress a moment to
// finish, and returns nil. A nil config serves plain HTTP, for a player on the same machine.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		TLSConfig:         config,
		ReadHeaderTimeout: 20 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		// Vehicles leave range in mid-handshake all day long.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	listener = keepDescriptors(listener)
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
