package ap

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
)

const (
	// A minute of film is played in its own time, so that what a tablet does between chunks counts too.
	filmChunks, chunkTime = 15, 4 * time.Second
	idleTime              = 10 * time.Second
	// nobody is on a link of the benchmark's own network namespace, and never answers.
	nobody = "192.0.2.1:7410"
)

// BenchmarkRouterTablet measures the processor time of real roadside-tablet processes. bench/router.sh runs it.
func BenchmarkRouterTablet(b *testing.B) {
	enterNamespace(b)
	o := newOrigin(b)
	o.calm.Store(true)
	whole, lacking := o.publishPlayable("whole", filmChunks), o.publishPlayable("lacking", filmChunks+1)
	c := newSiteWith(b, o, whole, lacking)
	defer shapeRadio(b, c.address)()
	binary := buildProgram(b, "roadside-tablet", runtime.GOARCH)

	browser, mpv := http.Header{"User-Agent": {"Mozilla/5.0"}}, http.Header{"Icy-Metadata": {"1"}}
	for _, player := range []struct {
		name   string
		film   film
		header http.Header
	}{{"tablet", whole, browser}, {"tablet_mpv", whole, mpv}, {"tablet_lacking", lacking, browser}} {
		b.Run(player.name, func(b *testing.B) {
			o.release(player.film)
			process, address := startTablet(b, o, binary, c.address)
			before := cpuSeconds(b, process)
			playFilm(b, player.film, address, player.header)
			b.ReportMetric((cpuSeconds(b, process)-before)*1e9/(filmChunks*fullChunk), player.name+"_ms_per_mb")
			b.ReportMetric(megabytes(b, process, "VmHWM:"), player.name+"_peak_mb")
		})
	}
	shell(b, "ip link add wifi type veth peer name air; ip address add 192.0.2.2/24 dev wifi; ip link set wifi up; ip link set air up")
	for _, place := range []struct {
		name, gateway string
		isAwaited     bool
	}{{"tablet_idle", c.address, false}, {"tablet_away", nobody, false}, {"tablet_seeking", nobody, true}} {
		b.Run(place.name, func(b *testing.B) {
			process, address := startTablet(b, o, binary, place.gateway)
			if place.isAwaited {
				go keepOpening(b.Context(), address)
			}
			time.Sleep(settling)
			before := cpuSeconds(b, process)
			time.Sleep(idleTime)
			b.ReportMetric((cpuSeconds(b, process)-before)*1000/idleTime.Seconds(), place.name+"_ms_per_s")
		})
	}
}

// keepOpening is a passenger who waits for a title.
func keepOpening(ctx context.Context, address string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/titles/whole/index.m3u8", nil)
	for err == nil {
		var response *http.Response
		response, err = http.DefaultClient.Do(request)
		if err == nil {
			err = response.Body.Close()
		}
	}
}

func segmentName(index int) string { return fmt.Sprintf("%02d.ts", index) }

// publishPlayable publishes a film with the files that a player asks for. Nobody has its chunks beyond filmChunks, so a
// tablet goes on looking for those, as it does for most of a view in a city.
func (o *testOrigin) publishPlayable(name string, chunks int) film {
	f := o.publish(name, 1, chunks, fullChunk)
	for _, missing := range f.chunks[filmChunks:] {
		o.with(func() { delete(o.objects, originapi.PathChunks+title.Sum(missing).String()) })
	}
	f.chunks = f.chunks[:filmChunks]
	playlist := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"
	var files []title.File
	for i := range chunks {
		playlist += "#EXTINF:4,\n" + segmentName(i) + "\n"
		files = append(files, title.File{Path: segmentName(i), Parts: []title.Part{{Index: int32(i)}}})
	}
	entry := title.File{Path: f.manifest.Entry, Parts: []title.Part{{Inline: []byte(playlist + "#EXT-X-ENDLIST\n")}}}
	f.manifest.Files = slices.Concat(files, []title.File{entry})
	return f
}

// release makes a film the live title.
func (o *testOrigin) release(f film) {
	encoded, err := f.manifest.Encode()
	require.NoError(o.t, err)
	digest := o.store(originapi.PathBlobs, encoded)
	o.live.Store(&originapi.Lookup{Name: f.manifest.Name, State: originapi.Live, Version: 1, Manifest: digest, Tracks: []chunk.TrackID{f.id}})
}

// newSiteWith starts a real access point that holds some films.
func newSiteWith(b *testing.B, o *testOrigin, films ...film) *city {
	c := &city{b: b, origin: o, dir: b.TempDir(), binary: buildAP(b, runtime.GOARCH), address: freeAddress(b), full: []chunk.ID{films[0].chunk(0)}}
	require.NoError(b, o.issue(trust.RoleAP, "0").Save(filepath.Join(c.dir, "ap.pem")))
	part := o.part(duty.Origin, films...)
	c.record = o.record(1, part)
	c.start(nil, "--backhaul-mbps", "100000")
	b.Cleanup(c.kill)
	o.place(0, 1, part)
	return c
}

// startTablet starts one with an empty spool and no cellular, and returns once it listens.
func startTablet(b *testing.B, o *testOrigin, binary, gateway string) (process *exec.Cmd, address string) {
	dir, address := b.TempDir(), freeAddress(b)
	credential := filepath.Join(dir, trust.TabletFile)
	require.NoError(b, o.issue(trust.RoleTablet, "seat").Save(credential))
	process = exec.CommandContext(b.Context(), binary,
		"--bundle", credential, "--gateway", gateway, "--listen", address, "--spool", filepath.Join(dir, "spool"), "--log-level", "error")
	process.Stderr = os.Stderr
	out, err := process.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, process.Start())
	b.Cleanup(func() { _ = process.Wait() }) // The context's end has killed it.
	line, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(b, err)
	require.Contains(b, line, address)
	return process, address
}

// playFilm asks for each chunk a chunk's time before it is due, and checks its bytes.
func playFilm(b *testing.B, f film, address string, player http.Header) {
	get := func(url string) (body []byte, from string) {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, url, nil)
		require.NoError(b, err)
		request.Header = player
		response, err := http.DefaultClient.Do(request)
		require.NoError(b, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(b, err)
		require.Equal(b, http.StatusOK, response.StatusCode, "%.200s", body)
		return body, response.Request.URL.String()
	}
	_, playlist := get("http://" + address + "/titles/" + f.manifest.Name + "/index.m3u8")
	view, began := strings.TrimSuffix(playlist, f.manifest.Entry), time.Now()
	for i, want := range f.manifest.Tracks[0].Chunks[:filmChunks] {
		time.Sleep(time.Until(began.Add(time.Duration(i-1) * chunkTime)))
		body, _ := get(view + segmentName(i))
		require.NoError(b, want.Verify(body))
	}
}
