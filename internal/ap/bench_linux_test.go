package ap

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/netns"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/serve"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

const (
	radioBytes = 150e6 / 8
	// carried is the number of viewers whose chunks just fill the radio.
	carried      = radioBytes / (fullChunk / 4)
	overloadTime = 30 * time.Second
	servePasses  = 8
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

// load is a crowd of tablets, and what they saw. Each asks for a chunk every 4 s, due in 1 s to latest,
// and joins anew every 5 to 40 s.
type load struct {
	viewers int
	latest  float32
	// relayShare of the requests are for chunks that the access point lacks.
	relayShare float64
	record     *placement.Record

	whole, bytes, relayed, withdrawn, failed atomic.Int64

	mu       sync.Mutex
	verdicts []time.Duration
}

func (c *city) overload(b *testing.B, viewers int, latest float32) {
	c.measure(b, &load{viewers: viewers, latest: latest}, func(context.Context) {})
}

// measure puts the access point under a load, and calls meanwhile with a context that ends with it.
func (c *city) measure(b *testing.B, l *load, meanwhile func(context.Context)) {
	c.start(nil)
	defer shapeLoopback(b, c.address, radioBytes/scenario.Payload)()
	l.record = c.record
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), overloadTime)
		var crowd sync.WaitGroup
		for id := range uint64(l.viewers) {
			crowd.Go(func() {
				for rng := rand.New(rand.NewPCG(id, 1)); ctx.Err() == nil; {
					c.contact(ctx, l, serve.Tablet(id+1), rng)
				}
			})
		}
		meanwhile(ctx)
		crowd.Wait()
		cancel()
	}
	slices.Sort(l.verdicts)
	capacity := radioBytes * overloadTime.Seconds() * float64(b.N)
	b.ReportMetric(100*float64(l.bytes.Load())/capacity, "%radio")
	b.ReportMetric(100*float64(l.whole.Load())/capacity, "%radio-in-time")
	b.ReportMetric(l.verdicts[len(l.verdicts)*99/100].Seconds()*1000, "verdict-p99-ms")
	b.ReportMetric(float64(len(l.verdicts)), "requests")
	b.ReportMetric(float64(l.relayed.Load()), "relayed")
	b.ReportMetric(float64(l.withdrawn.Load()), "withdrawn")
	b.ReportMetric(float64(l.failed.Load()), "failed")
	b.ReportMetric(cpuSeconds(b, c.process)/overloadTime.Seconds()/float64(b.N), "cores")
	b.ReportMetric(megabytes(b, c.process, "RssFile:"), "program-MB")
	b.ReportMetric(c.peakMB(), "peak-MB")
}

func (c *city) contact(ctx context.Context, l *load, tablet serve.Tablet, rng *rand.Rand) {
	client, err := c.dial()
	if err != nil {
		l.failed.Add(1)
		return
	}
	defer client.Close()
	leave := time.Now().Add(seconds(5 + 35*rng.Float64()))
	ctx, cancel := context.WithDeadline(ctx, leave)
	defer cancel()
	// A look at any track makes the access point fetch its hashes, as in a real crowd.
	hello := apapi.Hello{Tablet: tablet, Record: l.record, Looks: []serve.Look{{Track: c.tracks[rng.IntN(len(c.tracks))], Stay: 20}}}
	if _, err := client.Hello(ctx, hello); err != nil && ctx.Err() == nil {
		l.failed.Add(1)
	}
	var gets sync.WaitGroup
	defer gets.Wait()
	for wait := seconds(4 * rng.Float64()); pause.For(ctx, wait); wait = 4 * time.Second {
		r := serve.Request{
			Chunk: c.full[rng.IntN(len(c.full))], Within: 1 + (l.latest-1)*rng.Float32(), Stay: float32(time.Until(leave).Seconds()), Worth: rng.Float32(),
		}
		if l.relayShare > 0 && rng.Float64() < l.relayShare {
			r.Chunk, r.Relay = chunk.ID{Track: c.tracks[rng.IntN(fullTracks)], Index: rng.Int32N(cityBands * bandChunks)}, true
		}
		gets.Go(func() { l.get(ctx, client, apapi.Ask{Tablet: tablet, Record: l.record, Request: r, Size: fullChunk}) })
	}
}

func (l *load) get(ctx context.Context, client *apapi.Client, ask apapi.Ask) {
	asked := time.Now()
	delivery, err := client.Chunk(ctx, ask)
	if _, refused := apapi.Refused(err); err != nil && !refused {
		if ctx.Err() == nil {
			l.failed.Add(1)
		}
		return
	}
	l.mu.Lock()
	l.verdicts = append(l.verdicts, time.Since(asked))
	l.mu.Unlock()
	if err != nil {
		return
	}
	defer delivery.Close()
	n, err := io.Copy(io.Discard, delivery)
	l.bytes.Add(n)
	if ask.Request.Relay && err == nil {
		l.relayed.Add(1)
	}
	if _, withdrawn := apapi.Refused(err); withdrawn {
		l.withdrawn.Add(1)
	} else if err == nil && time.Since(asked) <= seconds(float64(ask.Request.Within)) {
		l.whole.Add(n)
	}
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

// nginx serves the same chunks as static files, in one process and with the same cipher.
const nginxConfig = `user root;
daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
	access_log off; sendfile on; keepalive_requests 1000000; output_buffers 2 256k; http2_chunk_size 64k;
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	server {
		listen %s ssl http2; root .; ssl_protocols TLSv1.3; ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
		ssl_certificate ap.pem; ssl_certificate_key ap.pem;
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
