package trust

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"
)

// Dialer is the TLS side of a client. A *Credential presents its certificate. A *Bundle presents
// none, unless it is a tablet's. A configuration follows the keys as they are rotated, so its
// VerifyConnection is the only check of the server: add to it, and never replace it.
type Dialer interface {
	// OriginTLS accepts only origin nodes, at whatever address.
	OriginTLS() *tls.Config
	// APTLS accepts only the named access point, or any access point if the name is empty.
	APTLS(name string) *tls.Config
	// Hear is Bundle.Hear, for what a server says after the handshake.
	Hear(step Step)
}

// baseTLS offers X25519 alone: the hybrid post-quantum exchange adds 2.3 kB to the handshake
// that a tablet makes every few seconds.
func baseTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256}}
}

// uncheckedTLS leaves out the library's check of the server, which takes a fixed set of roots.
func uncheckedTLS(host string) *tls.Config {
	config := baseTLS()
	config.ServerName, config.InsecureSkipVerify = host, true
	config.VerifyConnection = func(tls.ConnectionState) error { return nil }
	config.GetClientCertificate = new(Bundle).certificateFor
	return config
}

func (b *Bundle) clientTLS(host string) *tls.Config {
	config := uncheckedTLS(host)
	config.Time = time.Now
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return b.checkServer(state.PeerCertificates, host, config.Time())
	}
	config.GetClientCertificate = b.certificateFor
	return config
}

// checkServer needs a chain that is not empty, as a server's never is.
func (b *Bundle) checkServer(chain []*x509.Certificate, host string, now time.Time) error {
	b.Hear(StepOf(chain[0]))
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: b.keys().pool, DNSName: host, CurrentTime: now})
	if err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// certificateFor shows none from an authority that the server has retired, so that the client gets in
// as a stranger, which is enough to renew it.
func (b *Bundle) certificateFor(server *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	if b.shown == nil || server.SupportsCertificate(b.shown.Load()) != nil {
		return new(tls.Certificate), nil
	}
	return b.shown.Load(), nil
}

// OriginTLS implements Dialer.
func (b *Bundle) OriginTLS() *tls.Config {
	config := b.clientTLS(OriginHost)
	config.ClientSessionCache = sessions{tls.NewLRUClientSessionCache(1), b}
	return config
}

// sessions resumes none from before the last step or renewal, since a session keeps its certificates.
type sessions struct {
	cache  tls.ClientSessionCache
	bundle *Bundle
}

func (s sessions) Get(key string) (*tls.ClientSessionState, bool) {
	return s.cache.Get(s.bundle.position().String() + key)
}

func (s sessions) Put(key string, session *tls.ClientSessionState) {
	s.cache.Put(s.bundle.position().String()+key, session)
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
	config := c.AsBundle().OriginTLS()
	config.ServerName = c.originHost()
	return config
}

// APTLS implements Dialer.
func (c *Credential) APTLS(name string) *tls.Config { return c.AsBundle().APTLS(name) }

// Hear implements Dialer.
func (c *Credential) Hear(step Step) { c.Bundle.Hear(step) }

// Unchecked is a Dialer that shows nothing, and accepts any server. It is only for fetching the steps of
// a rotation, which carry their own proof.
type Unchecked struct{}

// OriginTLS implements Dialer.
func (Unchecked) OriginTLS() *tls.Config { return uncheckedTLS(OriginHost) }

// APTLS implements Dialer.
func (Unchecked) APTLS(string) *tls.Config { return uncheckedTLS(anyAPHost) }

// Hear implements Dialer.
func (Unchecked) Hear(Step) {}

// ServerTLS serves with this credential, as it is renewed. Clients may be anonymous, but a certificate
// that one presents must be from this cluster; see Peer.
func (c *Credential) ServerTLS() *tls.Config {
	holder := c.AsBundle()
	first := holder.position()
	config := c.serverTLS()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if holder.position() == first {
			return nil, nil
		}
		renewed := c.serverTLS()
		renewed.NextProtos = []string{"h2", "http/1.1"} // net/http adds them only to the first.
		return renewed, nil
	}
	return config
}

func (c *Credential) serverTLS() *tls.Config {
	config := baseTLS()
	config.Certificates = []tls.Certificate{*c.pair.Load()}
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, c.Bundle.keys().pool
	return config
}

// Retired reports whether a connection's client was let in by an authority that has been retired since.
func (b *Bundle) Retired(state *tls.ConnectionState) bool {
	if state == nil || len(state.VerifiedChains) == 0 {
		return false
	}
	chain := state.VerifiedChains[0]
	return !slices.ContainsFunc(b.keys().accepted, func(g generation) bool { return g.root.Equal(chain[len(chain)-1]) })
}
