package ap

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
)

const (
	floodConnections = 3000
	// floodStreams is what a client sends before it has heard the server's limit.
	floodStreams = 250
	// honestEvery is how many of the flood's connections come between two visits of a tablet.
	honestEvery = 50
)

// BenchmarkFlood opens connections with a tablet's credential, and reads nothing from them. An honest
// tablet comes from the same address meanwhile. Run it with -benchtime 1x.
func BenchmarkFlood(b *testing.B) {
	c := newCity(b, oneRendition)
	id := c.full[0]
	for _, kind := range []struct {
		name, method, path string
		streams            int
	}{
		{"silent", "", "", 0},
		{"chunks", http.MethodGet, fmt.Sprint(apapi.PathChunks, id.Track, "/", id.Index), floodStreams},
		{"blobs", http.MethodGet, apapi.PathBlobs + c.origin.store(originapi.PathBlobs, make([]byte, 400_000)).String(), floodStreams},
		{"bodies", http.MethodPost, apapi.PathHello, floodStreams},
	} {
		b.Run(kind.name, func(b *testing.B) {
			c.start(nil)
			b.ReportMetric(c.peakMB(), "start-MB")
			frames := streamFrames(b, kind.method, kind.path, kind.streams)
			for b.Loop() {
				b.ReportMetric(100*c.flood(b, frames), "%honest-served")
			}
			b.ReportMetric(c.peakMB(), "peak-MB")
		})
	}
}

func (c *city) flood(b *testing.B, frames []byte) (served float64) {
	config := c.origin.authority.Bundle.APTLS("")
	config.NextProtos = []string{http2.NextProtoTLS}
	for i := range floodConnections {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Second}, "tcp", c.address, config)
		if err == nil {
			b.Cleanup(func() { conn.NetConn().Close() })
			_, _ = conn.Write(frames) // The access point may have hung up.
		}
		if i%honestEvery == 0 && c.greet(b) == nil {
			served += float64(honestEvery) / floodConnections
		}
	}
	return served
}

func (c *city) greet(b *testing.B) error {
	client, err := c.dial()
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.Hello(b.Context(), apapi.Hello{Tablet: 1})
	return err
}

func streamFrames(b *testing.B, method, path string, streams int) []byte {
	var frames, block bytes.Buffer
	frames.WriteString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(&frames, nil), hpack.NewEncoder(&block)
	require.NoError(b, framer.WriteSettings())
	for i := range uint32(streams) {
		block.Reset()
		for name, value := range map[string]string{":method": method, ":scheme": "https", ":authority": "a", ":path": path} {
			require.NoError(b, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		headers := http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: method == http.MethodGet}
		require.NoError(b, framer.WriteHeaders(headers))
	}
	return frames.Bytes()
}
