package wire

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/link"
)

// DialFunc opens a connection. Drills pass one that shapes the link.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// NewTransport makes an HTTP/1.1 transport that ignores proxy settings, and whose connections are package link's. A nil dial uses the network
// as it is. Set ForceAttemptHTTP2 on the result to share one connection between requests.
func NewTransport(config *tls.Config, dial DialFunc) *http.Transport {
	if dial == nil {
		dial = Dialer(&net.Dialer{Timeout: 5 * time.Second})
	}
	return &http.Transport{
		DialContext:         link.Dialer(dial),
		TLSClientConfig:     link.Offer(config),
		TLSHandshakeTimeout: 10 * time.Second,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
}

// SetBody gives a request a body of several parts, without copying them, that can be sent again
// on a fresh connection. Each sending reads from what open returns.
func SetBody(req *http.Request, parts net.Buffers, open func(*net.Buffers) io.Reader) {
	for _, part := range parts {
		req.ContentLength += int64(len(part))
	}
	if req.ContentLength == 0 {
		return
	}
	body := func() io.ReadCloser { return io.NopCloser(open(new(slices.Clone(parts)))) }
	req.Body, req.GetBody = body(), func() (io.ReadCloser, error) { return body(), nil }
}
