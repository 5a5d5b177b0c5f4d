package wire

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
)

// ErrHungUp is the cause of a Linger that the client has ended.
var ErrHungUp = errors.New("the client has hung up")

// Linger lets a request's connection stay open while it is idle, for a handler that wants to see the client leave. It
// gives a context that ends with the connection, the same for all its requests, or nil if Serve has not taken the request.
func Linger(r *http.Request) context.Context {
	c, isOurs := r.Context().Value(connKey{}).(*conn)
	if !isOurs {
		return nil
	}
	life := new(lifetime)
	life.Context, life.end = context.WithCancelCause(context.Background())
	c.lingers.CompareAndSwap(nil, life)
	life = c.lingers.Load()
	if c.closed.Load() {
		life.end(net.ErrClosed)
	}
	return life.Context
}

type lifetime struct {
	context.Context //nolint:containedctx // It is the connection's.
	end             context.CancelCauseFunc
}

// noteFailure takes the error of a read or a write.
func (c *conn) noteFailure(err error) {
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		c.hungUp.Store(true)
	}
}

func (c *conn) endLinger() {
	c.closed.Store(true)
	life := c.lingers.Load()
	switch {
	case life == nil:
	case c.hungUp.Load():
		life.end(ErrHungUp)
	default:
		life.end(net.ErrClosed)
	}
}
