package trust

import (
	"cmp"
	"crypto/tls"
)

// Dialer is the TLS side of a client. A *Credential presents its certificate. A *Bundle presents
// none, unless it is a tablet's.
type Dialer interface {
	// OriginTLS accepts only origin nodes, at whatever address.
	OriginTLS() *tls.Config
	// APTLS accepts only the named access point, or any access point if the name is empty.
	APTLS(name string) *tls.Config
}

// baseTLS offers X25519 alone: the hybrid post-quantum exchange adds 2.3 kB to the handshake
// that a tablet makes every few seconds.
func baseTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}}
}

func (b *Bundle) clientTLS(host string) *tls.Config {
	config := baseTLS()
	config.RootCAs, config.ServerName = b.pool, host
	config.Certificates = b.shown
	return config
}

// OriginTLS implements Dialer.
func (b *Bundle) OriginTLS() *tls.Config {
	config := b.clientTLS(OriginHost)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return config
}

// APTLS implements Dialer.
func (b *Bundle) APTLS(name string) *tls.Config {
	if name == "" {
		return b.clientTLS(anyAPHost)
	}
	return b.clientTLS(apHost(name))
}

// OriginTLS implements Dialer.
func (c *Credential) OriginTLS() *tls.Config {
	config := c.present(c.Bundle.OriginTLS())
	config.ServerName = cmp.Or(c.NodeHost, OriginHost)
	return config
}

// APTLS implements Dialer.
func (c *Credential) APTLS(name string) *tls.Config { return c.present(c.Bundle.APTLS(name)) }

// ServerTLS serves with this credential. Clients may be anonymous, but a certificate that one
// presents must be from this cluster; see Peer.
func (c *Credential) ServerTLS() *tls.Config {
	config := c.present(baseTLS())
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, c.Bundle.pool
	return config
}

func (c *Credential) present(config *tls.Config) *tls.Config {
	config.Certificates = []tls.Certificate{c.pair}
	return config
}
