package start

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

const (
	// A film has so many chunks, of which only the first have bytes.
	filmChunks, storedChunks = 1111, 4
	rungs, fullChunk         = 4, 3_000_000
	mbps                     = 1e6 / 8
	// The benchmark has a network namespace of its own, in which nobody answers at the gateway.
	tabletAddress, gateway = "127.0.0.1:7420", "127.0.0.1:7410"
	starts                 = 5
)

// BenchmarkStart gives the medians of some starts of a new tablet, and of as many cold downloads of the smallest chunk.
func BenchmarkStart(b *testing.B) {
	program := os.Getenv("ROADSIDE_TABLET")
	if program == "" {
		b.Log("this benchmark is run by bench/start.sh")
		return
	}
	for name, megabits := range map[string]float64{"24Mbps": 24, "2Mbps": 2} {
		b.Run(name, func(b *testing.B) {
			o := newOrigin(b, delayline.Conditions{Rate: megabits * mbps, RoundTrip: 60 * time.Millisecond, Queue: 500 * time.Millisecond})
			cold := median(o.download)
			start := median(func() time.Duration { return o.start(program) })
			b.ReportMetric(cold, "cold-ms")
			b.ReportMetric(start, "start-ms")
			b.ReportMetric(start/cold, "start/cold")
		})
	}
}

func median(measure func() time.Duration) (milliseconds float64) {
	var times []time.Duration
	for range starts {
		times = append(times, measure())
	}
	slices.Sort(times)
	return float64(times[starts/2].Milliseconds())
}

// An origin is a stand-in that has one film, beyond a cellular link.
type origin struct {
	b         *testing.B
	authority *trust.Authority
	address   string
	objects   map[string][]byte
	manifest  title.Hash
	smallest  title.Chunk
}

func newOrigin(b *testing.B, link delayline.Conditions) *origin {
	authority, err := trust.NewAuthority()
	require.NoError(b, err)
	credential, err := authority.Issue(trust.RoleOrigin, "node")
	require.NoError(b, err)
	line, err := delayline.Open(b.Context(), 0, link)
	require.NoError(b, err)
	b.Cleanup(func() { _ = line.Close() })
	listener, err := wire.Listen(b.Context(), line.Near.String()+":0")
	require.NoError(b, err)

	o := &origin{b: b, authority: authority, address: line.Across(listener.Addr().String()), objects: map[string][]byte{}}
	o.publish()
	mux := http.NewServeMux()
	mux.HandleFunc(originapi.PathLookup, o.serveLookup)
	mux.HandleFunc(originapi.PathBlobs+"{hash}", o.serveObject)
	mux.HandleFunc(originapi.PathChunks+"{hash}", o.serveObject)
	go func() { _ = wire.Serve(b.Context(), listener, credential.ServerTLS(), mux) }()
	return o
}

func (o *origin) store(data []byte) title.Hash {
	o.objects[title.Sum(data).String()] = data
	return title.Sum(data)
}

// publish gives the later chunks sizes that vary, as a real film's do, since an outline has those.
func (o *origin) publish() {
	film, err := publish.SyntheticLadder("film", 1, filmChunks, []int{800, 400, 200, 100}, 4)
	require.NoError(o.b, err)
	noise := rand.NewChaCha8([32]byte{})
	for rung, track := range film.Manifest.Tracks {
		size := int32(fullChunk) >> rung
		for i := range track.Chunks {
			track.Chunks[i].Size = size/2 + rand.New(noise).Int32N(size)
		}
		for i := range storedChunks {
			data := make([]byte, size)
			_, _ = noise.Read(data)
			track.Chunks[i].Hash, track.Chunks[i].Size = o.store(data), size
		}
	}
	film.Manifest.SetVersion(1)
	encoded, err := film.Manifest.Encode()
	require.NoError(o.b, err)
	o.manifest = o.store(encoded)
	o.smallest = film.Manifest.Tracks[rungs-1].Chunks[0]
	outline, err := title.Outline(encoded)
	require.NoError(o.b, err)
	o.b.ReportMetric(float64(len(encoded))/1000, "manifest-kB")
	o.b.ReportMetric(float64(len(outline))/1000, "outline-kB")
}

func (o *origin) serveLookup(w http.ResponseWriter, r *http.Request) {
	lookup := originapi.Lookup{Name: r.FormValue("name"), Nonce: r.FormValue("nonce"), State: originapi.Unknown}
	if lookup.Name == "film" {
		lookup.State, lookup.Version, lookup.Manifest = originapi.Live, 1, o.manifest
	}
	signed, _ := lookup.Sign(o.authority)
	if lookup.State != originapi.Live || !r.URL.Query().Has(originapi.ParameterOutline) {
		_, _ = w.Write(signed)
		return
	}
	outline, _ := title.Outline(o.objects[o.manifest.String()])
	originapi.ServeWithOutline(w, r, signed, bytes.NewReader(outline))
}

// serveObject makes each outline anew, as a node does for a title that it has not been asked for lately.
func (o *origin) serveObject(w http.ResponseWriter, r *http.Request) {
	data := o.objects[r.PathValue("hash")]
	if r.URL.Query().Has(originapi.ParameterOutline) {
		data, _ = title.Outline(data)
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
}

func (o *origin) download() time.Duration {
	client := originapi.New([]string{o.address}, o.authority.Bundle, originapi.Options{})
	defer client.Close()
	began := time.Now()
	body, err := client.OpenChunk(o.b.Context(), o.smallest, 0, originapi.Grounds{})
	require.NoError(o.b, err)
	defer body.Close()
	data, err := io.ReadAll(body)
	require.NoError(o.b, err)
	require.NoError(o.b, o.smallest.Verify(data))
	return time.Since(began)
}

// start asks as a player does: for the title, its one variant, and the first chunk.
func (o *origin) start(program string) time.Duration {
	defer o.runTablet(program)()
	began := time.Now()
	_, top := o.get("/titles/film/index.m3u8")
	o.get(top + "?mixed=0")
	first, _ := o.get(top + "?mixed=0.0")
	took := time.Since(began)
	require.Contains(o.b, o.objects, title.Sum(first).String())
	return took
}

func (o *origin) get(path string) (body []byte, from string) {
	request, err := http.NewRequestWithContext(o.b.Context(), http.MethodGet, "http://"+tabletAddress+path, nil)
	require.NoError(o.b, err)
	request.Header.Set("User-Agent", "Mozilla/5.0")
	response, err := http.DefaultClient.Do(request)
	require.NoError(o.b, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(o.b, err)
	require.Equal(o.b, http.StatusOK, response.StatusCode, "%.200s", body)
	return body, response.Request.URL.Path
}

func (o *origin) runTablet(program string) (stop func()) {
	dir := o.b.TempDir()
	credential, err := o.authority.Issue(trust.RoleTablet, "seat")
	require.NoError(o.b, err)
	bundle := filepath.Join(dir, trust.TabletFile)
	require.NoError(o.b, credential.Save(bundle))
	process := exec.CommandContext(o.b.Context(), program,
		"--bundle", bundle, "--gateway", gateway, "--origin", o.address, "--listen", tabletAddress, "--spool", filepath.Join(dir, "spool"))
	out, err := process.StdoutPipe()
	require.NoError(o.b, err)
	require.NoError(o.b, process.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	require.NoError(o.b, err)
	return func() {
		_ = process.Process.Kill()
		_ = process.Wait()
		http.DefaultClient.CloseIdleConnections()
		time.Sleep(time.Second) // The link's queue drains.
	}
}
