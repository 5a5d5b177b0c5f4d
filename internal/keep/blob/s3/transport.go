package s3

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// silenceLimit is how long a call may move no byte. No call has a limit on its whole time.
const silenceLimit = time.Minute

func newTransport(secure bool, limit time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.IdleConnTimeout = limit / 2 // An idle connection is silent too.
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, limit}, nil
	}
	return transport, nil
}

// watchedConn fails once neither direction has been used for a time.
type watchedConn struct {
	net.Conn
	limit time.Duration
}

func (c watchedConn) Read(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit)) // If it is closed, so says the read.
	return c.Conn.Read(b)
}

func (c watchedConn) Write(b []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.limit))
	return c.Conn.Write(b)
}
