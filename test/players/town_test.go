package players_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/media/drmtest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/tablet"
)

func TestMain(m *testing.M) { os.Exit(cluster.Main(m)) }

const chunkSeconds = 4

// heights tell the rungs apart on a screen.
var heights = []int{144, 108, 72, 54}

// A form is a way to package the film. Its pictures are tiny, so that dozens can be decoded at once,
// and padded to 6, 3, 1.5 and 0.75 Mbps.
type form struct {
	name string
	// rung gives the further arguments for one rung's playlist.
	rung                  func(rung int) string
	separateSound, single bool
	// key, if set, puts the film under cbcs, and gives the number of a rung's key.
	key func(rung byte) byte
}

var (
	plainTS = form{name: "ts", rung: func(int) string { return "" }}
	oneRung = form{name: "single", single: true, rung: plainTS.rung}
	// Each rung has its own init section.
	fragmented = form{name: "fmp4", separateSound: true, rung: func(rung int) string {
		return fmt.Sprintf("-hls_segment_type fmp4 -hls_fmp4_init_filename init%d.mp4", rung)
	}}
	// Video files are cut like this.
	asCut   = form{name: "cut", rung: fragmented.rung}
	oneKey  = form{name: "cbcs", separateSound: true, rung: fragmented.rung, key: func(byte) byte { return 0 }}
	ownKeys = form{name: "cbcs-keys", separateSound: true, rung: fragmented.rung, key: func(rung byte) byte { return rung }}
	// Each rung has its own key.
	encrypted = form{name: "encrypted", rung: func(rung int) string {
		return fmt.Sprintf("-hls_enc 1 -hls_enc_key 0123456789abcde%d -hls_enc_iv 0123456789abcde%[1]d", rung)
	}}
	unaligned = form{name: "unaligned", rung: func(rung int) string {
		return fmt.Sprintf("-force_key_frames expr:gte(t,n_forced*%g) -hls_time %[1]g", 3+0.5*float64(rung))
	}}
)

func ffmpeg(t testing.TB, dir, arguments string) {
	command := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+arguments)...)
	command.Dir = dir
	out, err := command.CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func (f form) make(t testing.TB, dir string, seconds int) {
	require.NoError(t, os.MkdirAll(dir, 0o700))
	const picture, sound = "-f lavfi -i testsrc=size=%dx%d:rate=10", "-f lavfi -i sine=sample_rate=48000"
	common := fmt.Sprintf("-t %d -c:a aac -b:a 32k -hls_time %d -hls_playlist_type vod", seconds, chunkSeconds)
	top, group, inChunks := "#EXTM3U\n", "", sound
	if f.separateSound {
		ffmpeg(t, dir, fmt.Sprintf("%s %s %s sound.m3u8", sound, common, f.rung(len(heights))))
		top += `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="Sound",DEFAULT=YES,URI="sound.m3u8"` + "\n"
		group, inChunks = `,AUDIO="sound"`, ""
	}
	for rung, height := range heights {
		const overhead = 0.975 // of MPEG-TS
		width, bits := height*16/9, 6_000_000>>rung
		coding := fmt.Sprintf("-c:v libx264 -preset ultrafast -pix_fmt yuv420p -x264-params nal-hrd=cbr -b:v %.0f -maxrate %.0[1]f -bufsize %.0[1]f "+
			"-g 1000 -force_key_frames expr:gte(t,n_forced*%d)", float64(bits)*overhead-48_000, chunkSeconds)
		ffmpeg(t, dir, fmt.Sprintf(picture+" %s %s %s %s rung%d-.m3u8", width, height, inChunks, common, coding, f.rung(rung), rung))
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"avc1.42c01f,mp4a.40.2\"%s\nrung%d-.m3u8\n", bits, width, height, group, rung)
		if f.single {
			break
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(top), 0o600))
	if f.key == nil {
		return
	}
	for rung, playlist := range []string{"rung0-.m3u8", "rung1-.m3u8", "rung2-.m3u8", "rung3-.m3u8", "sound.m3u8"} {
		drmtest.Protection{Scheme: "cbcs", Key: f.key(byte(rung)), IV: byte(rung), Formats: []string{hls.ClearKey}}.Apply(t, dir, playlist)
	}
}

// town is a real origin and access points, and nginx with the same packages.
type town struct {
	*drill.Drill
	nginx *url.URL
	// used counts the access points that rides have taken for themselves.
	used atomic.Int32
}

// startTown publishes each form as so many titles: ts0, ts1 and so on.
func startTown(t testing.TB, aps int, storageGB float64, seconds int, titles map[*form]int) *town {
	config, films := citygen.Town(), t.TempDir()
	config.APs, config.Titles, config.Chunks, config.ChunkBytes = aps, 1, 2, 3_000_000
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	for i := range city.APs {
		city.APs[i].StorageGB = storageGB
	}
	publishAll := func(ctx context.Context, c *cluster.Cluster) error {
		for f, count := range titles {
			dir := filepath.Join(films, f.name)
			f.make(t, dir, seconds)
			for n := range count {
				p, err := publish.ReadHLS(ctx, fmt.Sprint(f.name, n), dir, nil)
				require.NoError(t, err)
				_, err = publish.Send(ctx, c.Operator, p, 1, nil)
				require.NoError(t, err)
			}
		}
		return nil
	}
	d := startDrill(t, city, live, publishAll)
	return &town{Drill: d, nginx: startNginx(t, films)}
}

func startDrill(t testing.TB, city *scenario.City, live *scenario.Live, publishAll func(context.Context, *cluster.Cluster) error) *drill.Drill {
	licences := httptest.NewServer(http.HandlerFunc(drmtest.ServeLicence))
	t.Cleanup(licences.Close)
	config := cluster.Config{Dir: t.TempDir(), City: city, Origins: 1, LicenceServer: licences.URL}
	d, err := drill.Start(t.Context(), drill.Options{Config: config, Live: live, Publish: publishAll})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
	types { application/vnd.apple.mpegurl m3u8; video/mp2t ts; video/mp4 mp4 m4s; }
	server { listen %s; root %s; add_header Access-Control-Allow-Origin *; }
}
`

func startNginx(t testing.TB, root string) *url.URL {
	dir := t.TempDir()
	listener, err := wire.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	require.NoError(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfiguration, address, root), 0o600))
	command := exec.CommandContext(t.Context(), "nginx", "-p", dir, "-e", "stderr", "-c", "nginx.conf")
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start(), "this test needs nginx")
	t.Cleanup(func() { _ = command.Wait() }) // It was told to stop.
	require.Eventually(t, func() bool {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		return err == nil && conn.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	return &url.URL{Scheme: "http", Host: address}
}

// The links charge an answer's bytes as they are read, which they do only at a scale below a real chunk's.
// So an answer that is given up costs no more than has come of it, whatever the protocol.
const linkScale = shape.Scale(200_000)

// vehicle has the links that its passengers share.
type vehicle struct {
	modem, radio *shape.Pipe
	cellular     *shape.Link
	trip         scenario.Vehicle
	// setOff starts the road's clock, once.
	setOff func()
}

func everything(*http.Request) bool { return true }

func (v *vehicle) overCellular(next http.RoundTripper) http.RoundTripper {
	return v.cellular.Transport(next, everything)
}

// newVehicle sets off now.
func newVehicle(t testing.TB, r *road) *vehicle {
	v := parkedVehicle(t, r)
	v.setOff()
	return v
}

func parkedVehicle(t testing.TB, r *road) *vehicle {
	physics := tablet.DefaultPhysics()
	v := &vehicle{
		modem: shape.NewModem(linkScale, scenario.BytesPerSecond(r.mbps)),
		radio: shape.NewRadio(linkScale, scenario.BytesPerSecond(physics.RadioLinkMbps)),
	}
	v.cellular = shape.NewLink(t.Context(), shape.Config{Scale: linkScale, RTT: time.Duration(physics.CellularRTTMs) * time.Millisecond, Down: []*shape.Pipe{v.modem}})
	v.setOff = sync.OnceFunc(func() { v.follow(r) })
	return v
}

// follow has the cellular link do what the road says, from now.
func (v *vehicle) follow(r *road) {
	now := time.Now()
	var outages []shape.Outage
	for _, tunnel := range r.tunnels {
		outages = append(outages, shape.Outage{From: now.Add(tunnel.from), Until: now.Add(tunnel.until)})
	}
	for second, mbps := range r.trace {
		const deadMbps = 0.05
		at := time.Duration(second) * s
		if mbps < deadMbps {
			outages = append(outages, shape.Outage{From: now.Add(at), Until: now.Add(at + s)})
			continue
		}
		time.AfterFunc(at, func() { v.modem.SetRate(scenario.BytesPerSecond(mbps)) })
	}
	v.cellular.SetOutages(map[string][]shape.Outage{shape.Everywhere: outages})
	if r.fallAt > 0 {
		time.AfterFunc(r.fallAt, func() { v.modem.SetRate(scenario.BytesPerSecond(r.fallTo)) })
	}
}

const apsPerRide = 2

// passAccessPoints puts a vehicle in range for 8 s of every 24.
func (town *town) passAccessPoints(v *vehicle, after, length time.Duration) {
	first, zero := town.used.Add(apsPerRide)-apsPerRide, float32(time.Since(town.Zero).Seconds())
	for n := range int32(length.Seconds()/24) + 1 {
		enter := zero + float32(after.Seconds()) + 24*float32(n)
		v.trip.Contacts = append(v.trip.Contacts, scenario.Contact{AP: first + n%apsPerRide, Enter: enter, Leave: enter + 8})
	}
}

// direct gives the URL of a title on nginx, behind the vehicle's cellular link.
func (town *town) direct(t testing.TB, v *vehicle, f *form) string {
	proxy := httputil.NewSingleHostReverseProxy(town.nginx)
	proxy.Transport = v.overCellular(&http.Transport{DialContext: v.cellular.Dial})
	proxy.FlushInterval = -1
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(logged(t, proxy))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL + "/" + f.name + "/index.m3u8"
}

// logged shows a player's requests, if asked to.
func logged(t testing.TB, next http.Handler) http.Handler {
	if !*verbose {
		return next
	}
	zero := time.Now()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked := time.Since(zero)
		defer func() {
			t.Logf("%6.2f to %6.2f request %s, given up: %t", asked.Seconds(), time.Since(zero).Seconds(), path.Base(r.URL.Path), r.Context().Err() != nil)
		}()
		next.ServeHTTP(w, r)
	})
}

// throughTablet starts a tablet in the vehicle, and gives its address.
func (town *town) throughTablet(t testing.TB, v *vehicle, r *road) string {
	ctx := t.Context()
	config := town.TabletConfig(ctx, &v.trip)
	config.Cellular = tablet.Link{Dial: v.cellular.Dial, Wrap: v.overCellular}
	config.Spool, config.Shared, config.History = t.TempDir(), nil, nil
	replay, _ := config.Locator.(tablet.Replay)
	join, shared := replay.Join, shape.NewLink(ctx, shape.Config{Scale: linkScale, Down: []*shape.Pipe{v.radio}})
	replay.Join = func(ctx context.Context, ap int32) (string, tablet.Link, error) {
		address, link, err := join(ctx, ap)
		wrap := func(next http.RoundTripper) http.RoundTripper {
			return shared.Transport(link.Wrap(next), cluster.IsChunk)
		}
		return address, tablet.Link{Dial: link.Dial, Wrap: wrap}, err
	}
	config.Locator = replay
	if *verbose {
		zero := time.Now()
		config.Observer.Handed = func(h tablet.Handover) { t.Logf("%6.2f handed %s %d", h.At.Sub(zero).Seconds(), h.Track, h.Chunk) }
		config.Observer.Transfer = func(x tablet.Transfer) {
			t.Logf("%6.2f to %6.2f %s %s %d, %d bytes", x.First.Sub(zero).Seconds(), x.Last.Sub(zero).Seconds(), x.Source, x.Track, x.Chunk, x.Bytes)
		}
	}
	listener, err := portkeep.Listen(ctx, "127.0.0.1:0")
	require.NoError(t, err)
	address, stopped := listener.Addr().String(), make(chan error, 1)
	go func() { stopped <- runTablet(ctx, t, config, listener, r.restartAt) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	return "http://" + address
}

// runTablet serves players until ctx ends. If restartAt is above 0, the tablet is gone for 2 s then, as under its unit.
func runTablet(ctx context.Context, t testing.TB, config tablet.Config, listener *portkeep.Port, restartAt time.Duration) error {
	if restartAt > 0 {
		first, cancel := context.WithTimeout(ctx, restartAt)
		defer cancel()
		err := runTablet(first, t, config, listener, 0)
		if err != nil {
			return err
		}
		time.Sleep(2 * time.Second)
		listener, err = portkeep.Listen(ctx, listener.Addr().String())
		if err != nil {
			return err
		}
	}
	defer listener.Leave()
	device, err := tablet.New(config)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return device.Run(ctx) })
	group.Go(func() error { return wire.PlayerLimits().Serve(ctx, listener, nil, logged(t, device.Handler())) })
	return group.Wait()
}
