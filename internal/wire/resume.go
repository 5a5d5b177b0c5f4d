package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
)

// Resume has a transport from NewTransport keep a TLS session for each of the last few addresses
// that it called. crypto/tls keeps them by server name, which all access points share.
func Resume(t *http.Transport, addresses int) {
	sessions := tls.NewLRUClientSessionCache(addresses)
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := t.TLSClientConfig.Clone()
		config.ClientSessionCache = sessionOf{sessions, address}
		secure := tls.Client(conn, config)
		ctx, cancel := context.WithTimeout(ctx, t.TLSHandshakeTimeout)
		defer cancel()
		if err := secure.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(err, conn.Close())
		}
		return secure, nil
	}
}

// sessionOf is one address's place in a cache.
type sessionOf struct {
	cache   tls.ClientSessionCache
	address string
}

func (s sessionOf) Get(string) (*tls.ClientSessionState, bool) { return s.cache.Get(s.address) }

func (s sessionOf) Put(_ string, state *tls.ClientSessionState) { s.cache.Put(s.address, state) }
