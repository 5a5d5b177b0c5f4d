package ap

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/netns"
)

const (
	radioMbps  = 150
	radioBytes = radioMbps * 1e6 / 8
	// carried is the number of viewers whose chunks just fill the radio.
	carried     = radioBytes / (fullChunk / 4)
	servePasses = 8
)

// BenchmarkCity measures one access point process. Run it with -benchtime 1x, and no tests. It needs nginx.
func BenchmarkCity(b *testing.B) {
	enterNamespace(b)
	c := newCity(b, oneRendition)
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			c.start(nil)
		}
		b.ReportMetric(c.peakMB(), "peak-MB")
	})
	b.Run("full-load", func(b *testing.B) { c.overload(b, carried, 8) })
	b.Run("overload/near", func(b *testing.B) { c.overload(b, 10*carried, 8) })
	b.Run("overload/far", func(b *testing.B) { c.overload(b, 10*carried, 300) })
	for _, protocol := range []string{"http1", "http2"} {
		b.Run(protocol+"/roadside", func(b *testing.B) {
			c.start([]string{"GOMAXPROCS=1"}, "--radio-ap-mbps", "1e5", "--radio-link-mbps", "2000") // Far below its guess, a link counts as crawling.
			b.ReportMetric(c.saturate(b, c.process, c.address, protocol, 1), "first-read-Gbps/core")
			b.ReportMetric(c.saturate(b, c.process, c.address, protocol, servePasses), "Gbps/core")
			b.ReportMetric(c.peakMB(), "peak-MB")
		})
		b.Run(protocol+"/nginx", func(b *testing.B) {
			nginx, address := c.nginx(b)
			b.ReportMetric(c.saturate(b, nginx, address, protocol, servePasses), "Gbps/core")
		})
	}
}

func enterNamespace(b *testing.B) {
	require.Equal(b, "^$", flag.Lookup("test.run").Value.String(), "the process starts again in a network namespace, which tests don't expect")
	require.NoError(b, netns.Enter())
	shell(b, "ip link set lo up")
}

// BenchmarkLadders measures the memory that larger tables and smaller chunks take. Run it as BenchmarkCity.
func BenchmarkLadders(b *testing.B) {
	enterNamespace(b)
	for i, name := range []string{"one-rendition", "usual", "crowded", "tenfold", "tenfold-ladders"} {
		b.Run(name, func(b *testing.B) {
			c := newCity(b, []cityShape{oneRendition, usualLadders, crowdedLadders, tenfold, tenfoldLadders}[i])
			b.Run("chain", func(b *testing.B) {
				c.start(nil)
				for b.Loop() {
					c.followChain()
				}
				b.ReportMetric(c.peakMB(), "peak-MB")
			})
			b.Run("overload", func(b *testing.B) { c.overload(b, 10*carried, 300) })
			b.Run("together", func(b *testing.B) {
				links := 0.0
				c.measure(b, &load{viewers: 10 * carried, latest: 300, relayShare: 0.2}, func(ctx context.Context) {
					for ctx.Err() == nil {
						c.followChain()
						links += 4
					}
				})
				b.ReportMetric(links, "links")
			})
		})
	}
}

func (c *city) overload(b *testing.B, viewers int, latest float32) {
	c.measure(b, &load{viewers: viewers, latest: latest}, func(context.Context) {})
}

// measure puts the access point under a load, and calls meanwhile with a context that ends with it.
func (c *city) measure(b *testing.B, l *load, meanwhile func(context.Context)) {
	c.start(nil)
	defer shapeRadio(b, c.address)()
	var seen outcome
	for b.Loop() {
		seen = l.run(b, c, c.process, meanwhile)
	}
	b.ReportMetric(100*seen.mbps/radioMbps, "%radio")
	b.ReportMetric(100*seen.inTimeMbps/radioMbps, "%radio-in-time")
	b.ReportMetric(seen.verdictP99, "verdict-p99-ms")
	b.ReportMetric(seen.requests, "requests")
	b.ReportMetric(seen.relayed, "relayed")
	b.ReportMetric(seen.withdrawn, "withdrawn")
	b.ReportMetric(seen.failed, "failed")
	b.ReportMetric(seen.cores, "cores")
	b.ReportMetric(megabytes(b, c.process, "RssFile:"), "program-MB")
	b.ReportMetric(c.peakMB(), "peak-MB")
}

// saturate fetches every full-size chunk some times, over eight connections, and gives the
// gigabits that the server sent for each second that it ran.
func (c *city) saturate(b *testing.B, server *exec.Cmd, address, protocol string, passes int) float64 {
	const connections = 8
	before := cpuSeconds(b, server)
	var clients errgroup.Group
	for n := range connections {
		transport := wire.NewTransport(c.origin.authority.Bundle.APTLS(""), nil)
		transport.ForceAttemptHTTP2, transport.HTTP2 = protocol == "http2", &http.HTTP2Config{MaxReadFrameSize: largestPiece}
		clients.Go(func() (err error) {
			defer transport.CloseIdleConnections()
			whole := make([]byte, fullChunk)
			for ; n < passes*len(c.full) && err == nil; n += connections {
				id := c.full[n%len(c.full)]
				err = fetchInto(b.Context(), whole, transport, fmt.Sprint("https://", address, apapi.PathChunks, id.Track, "/", id.Index))
			}
			return err
		})
	}
	require.NoError(b, clients.Wait())
	return float64(passes*len(c.full)) * fullChunk * 8 / 1e9 / (cpuSeconds(b, server) - before)
}

// fetchInto reads as a tablet does, straight into the chunk's buffer. With small reads, an HTTP/2
// client sends two window updates for each, and the server spends its time on those.
func fetchInto(ctx context.Context, whole []byte, transport http.RoundTripper, url string) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := transport.RoundTrip(r)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	// A client that has waited for a core looks like a crawling link, and is refused while others are served.
	if resp.StatusCode == http.StatusServiceUnavailable && pause.For(ctx, 10*time.Millisecond) {
		return fetchInto(ctx, whole, transport, url)
	}
	if n, err := io.ReadFull(resp.Body, whole); err != nil {
		return fmt.Errorf("%s: status %d after %d bytes: %w", url, resp.StatusCode, n, err)
	}
	return nil
}

// nginx serves the same chunks as static files, in one process and with the same cipher. Its Roadside-Answer is empty.
const nginxConfig = `user root;
daemon off; master_process off; pid nginx.pid; error_log stderr crit; events { worker_connections 2000; }
http {
	access_log off; sendfile on; keepalive_requests 1000000; output_buffers 2 256k; http2_chunk_size 64k;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	server {
		listen %s ssl http2; root .; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		ssl_certificate ap.pem; ssl_certificate_key ap.pem; add_header Roadside-Answer oA;
		location = /v1/alive { return 204; }
	}
}`

func (c *city) nginx(b *testing.B) (process *exec.Cmd, address string) {
	dir, address := b.TempDir(), freeAddress(b)
	for _, id := range c.full {
		path := filepath.Join(dir, fmt.Sprint(apapi.PathChunks, id.Track, "/", id.Index))
		require.NoError(b, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(b, os.WriteFile(path, c.content, 0o600))
	}
	require.NoError(b, c.origin.issue(trust.RoleAP, "nginx").Save(filepath.Join(dir, "ap.pem")))
	require.NoError(b, os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, address), 0o600))
	process = exec.CommandContext(b.Context(), "nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	process.Stderr = os.Stderr
	require.NoError(b, process.Start())
	b.Cleanup(func() { _ = process.Wait() })
	eventually(b, func() bool {
		conn, err := new(net.Dialer).DialContext(b.Context(), "tcp", address)
		return err == nil && conn.Close() == nil
	})
	return process, address
}
