package apapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
)

// A carrier takes a contact's requests.
type carrier interface {
	http.RoundTripper
	// Ping makes the access point say something.
	Ping() error
	// Err is nil for as long as the connection can be used.
	Err() error
}

// frameBytes lets a whole piece of a chunk travel in one HTTP/2 frame.
const frameBytes = 64 << 10

// http2Carrier reaches an access point that has yet to be upgraded, or a web server that stands in for one.
type http2Carrier struct {
	*http.ClientConn
	address string
}

func overHTTP2(ctx context.Context, secure *tls.Conn, address string) (carrier, error) {
	t := &http.Transport{DisableCompression: true, Protocols: new(http.Protocols)}
	t.Protocols.SetHTTP2(true)
	t.DialTLSContext = func(context.Context, string, string) (net.Conn, error) { return secure, nil }
	// Our headers seldom repeat, so tables of them would only take up the access point's memory.
	t.HTTP2 = &http.HTTP2Config{MaxReadFrameSize: frameBytes, MaxEncoderHeaderTableSize: 1, MaxDecoderHeaderTableSize: 1}
	conn, err := t.NewClientConn(ctx, "https", address)
	return http2Carrier{conn, address}, err
}

func (c http2Carrier) Ping() error {
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, wire.URLOf(c.address)+PathAlive, nil)
	if err != nil {
		return err
	}
	resp, err := c.RoundTrip(r)
	if err != nil {
		return err
	}
	return resp.Body.Close()
}
