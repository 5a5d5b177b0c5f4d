package wire

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// DialFunc opens a connection. Drills pass one that shapes the link.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// NewTransport makes an HTTP/1.1 transport that ignores proxy settings. A nil dial uses the network
// as it is. Set ForceAttemptHTTP2 on the result to share one connection between requests.
func NewTransport(config *tls.Config, dial DialFunc) *http.Transport {
	if dial == nil {
		dial = (&net.Dialer{Timeout: 5 * time.Second}).DialContext
	}
	return &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: 10 * time.Second,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
}
