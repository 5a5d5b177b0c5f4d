package ap

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// A share of the city's size and shape: about 67,000 chunks of 8,000 tracks. So that it fits any
// disk, only the chunks of some tracks have their full size.
const (
	cityTracks, fullTracks = 8000, 24
	cityBands, bandChunks  = 25, 44
	bandLanes              = 240
	fullChunk, smallChunk  = 3_000_000, 4096
)

// A cityShape has further tracks for the smaller rungs of ladders, and the share's number of lanes.
// Its catalogue may be some times the city's, with as many times the lanes.
type cityShape struct{ smallerTracks, cuts, times int32 }

// The shapes with ladders have as many spans as the table of the whole city's street rush. The crowded
// one has as many chunks as its fullest share.
var (
	oneRendition   = cityShape{cuts: 46, times: 1}
	usualLadders   = cityShape{smallerTracks: 10_000, cuts: 46, times: 1}
	crowdedLadders = cityShape{smallerTracks: 10_000, cuts: 90, times: 1}
	tenfold        = cityShape{cuts: 46, times: 10}
	tenfoldLadders = cityShape{smallerTracks: 100_000, cuts: 46, times: 10}
)

// A city is one real `roadside-ap` process with such a share.
type city struct {
	b           *testing.B
	origin      *testOrigin
	binary, dir string
	address     string
	record      *placement.Record
	share       *placement.Share
	tracks      []chunk.TrackID
	full        []chunk.ID // the full-size chunks that it holds
	content     []byte     // of each of them
	process     *exec.Cmd
}

func newCity(b *testing.B, shape cityShape) *city {
	o := newOrigin(b)
	o.calm.Store(true)
	c := &city{b: b, origin: o, dir: b.TempDir(), binary: buildAP(b, runtime.GOARCH), address: freeAddress(b)}
	require.NoError(b, o.issue(trust.RoleAP, "0").Save(filepath.Join(c.dir, "ap.pem")))
	share := c.publish(shape)
	c.share = share
	for id := range share.Chunks() {
		if share.Table().Entry(id.Track).Bytes == fullChunk {
			c.full = append(c.full, id)
		}
	}
	part := o.partOf(share, duty.Origin)
	c.record = o.record(1, part)
	c.start(nil, "--backhaul-mbps", "100000")
	b.Cleanup(c.kill)
	o.order(0, duty.Order{Record: *c.record, Active: part})
	require.Eventually(b, func() bool { return o.settled(0) }, 5*time.Minute, 100*time.Millisecond)
	b.Logf("filled %d chunks with a peak of %.1f MB resident", len(slices.Collect(share.Chunks())), c.peakMB())
	return c
}

func buildAP(b *testing.B, architecture string) string {
	return buildProgram(b, "roadside-ap", architecture)
}

// buildProgram builds for a kind of processor. $ROADSIDE_SOURCE may name another checkout, to compare with.
func buildProgram(b *testing.B, name, architecture string) (binary string) {
	binary = filepath.Join(b.TempDir(), name)
	build := exec.CommandContext(b.Context(), "go", "build", "-buildvcs=false", "-o", binary, "./cmd/"+name)
	build.Dir = cmp.Or(os.Getenv("ROADSIDE_SOURCE"), "../../..")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOARCH="+architecture)
	out, err := build.CombinedOutput()
	require.NoError(b, err, string(out))
	return binary
}

func freeAddress(b *testing.B) string {
	listener := listen(b)
	defer listener.Close()
	return listener.Addr().String()
}

func (c *city) publish(shape cityShape) *placement.Share {
	c.content = c.origin.publish("full", 1, 1, fullChunk).chunks[0]
	small := c.origin.publish("small", 1, 1, smallChunk).chunks[0]
	var bands []placement.Band
	var spans []placement.Span
	var cuts []placement.Cut
	for band := range int32(cityBands) {
		bands = append(bands, placement.Band{From: float32(band), Lanes: bandLanes * shape.times})
		spans = append(spans, placement.Span{End: (band + 1) * bandChunks, Level: 1})
	}
	for cut := range shape.cuts {
		cuts = append(cuts, placement.NewCut(cut*cityBands*bandLanes*shape.times/shape.cuts, 1))
	}
	var entries []placement.Entry
	for n := range cityTracks {
		content := small
		if n < int(fullTracks*shape.times) {
			content = c.content
		}
		one := []title.Chunk{{Hash: title.Sum(content), Size: int32(len(content)), Micros: 4e6}}
		m := title.Manifest{Name: strconv.Itoa(n), Tracks: []title.Track{{Playlist: "index.m3u8", Chunks: slices.Repeat(one, cityBands*bandChunks)}}}
		m.SetVersion(1)
		track := &m.Tracks[0]
		c.origin.list(track)
		c.tracks = append(c.tracks, track.ID)
		entries = append(entries, placement.Entry{Track: track.ID, Bytes: int64(len(content)), Spans: spans})
	}
	// The further tracks are filled and never looked at, so one track's hashes do for them all.
	for n := range chunk.TrackID(cityTracks * (shape.times - 1)) {
		id := chunk.TrackID(draw.Seed(1).Item(int(n)))
		c.origin.with(func() { c.origin.tracks[fmt.Sprint(id)] = c.origin.tracks[fmt.Sprint(c.tracks[cityTracks-1])] })
		entries = append(entries, placement.Entry{Track: id, Bytes: smallChunk, Spans: spans})
	}
	if shape.smallerTracks > 0 {
		smallerBands, smallerSpans := slices.Clone(bands), slices.Clone(spans)
		for i := range smallerBands {
			smallerBands[i].Rung, smallerSpans[i].Rung = 1, 1
		}
		bands = append(bands, smallerBands...)
		for n := range shape.smallerTracks {
			entries = append(entries, placement.Entry{Track: chunk.TrackID(n + 1), Bytes: smallChunk, Spans: smallerSpans})
		}
	}
	for i := range entries {
		entries[i].Spans = withLevels(entries[i].Spans, uint64(i))
	}
	slices.SortFunc(entries, func(a, b placement.Entry) int { return cmp.Compare(a.Track, b.Track) })
	table, err := placement.NewTable([][]placement.Band{bands}, entries)
	require.NoError(c.b, err)
	return placement.NewShare(table, cuts, nil)
}

// withLevels gives spans whose levels fall unevenly, so that a table compresses no better than a real one.
func withLevels(spans []placement.Span, seed uint64) []placement.Span {
	r := rand.New(rand.NewPCG(seed, 0))
	spans, level := slices.Clone(spans), 100+r.IntN(100)
	for i := range spans {
		level -= 1 + r.IntN(4)/3
		spans[i].Level = placement.Level(level)
	}
	return spans
}

// link gives the share on the table of a chain's link, which has two plans for every track.
func (c *city) link(number uint8) duty.Part {
	table := c.share.Table()
	entries := slices.Clone(table.Entries())
	for i := range entries {
		entries[i].Next, entries[i].Batch = withLevels(entries[i].Spans, uint64(len(entries)+i)), number
	}
	chained, err := placement.NewTable(slices.Repeat(table.Layers(), 2), entries)
	require.NoError(c.b, err)
	return c.origin.partOf(placement.NewShare(chained, c.share.Cuts(), nil), duty.Origin)
}

// followChain takes the access point through some links, and back to a table of one plan.
func (c *city) followChain() {
	active, serial := c.origin.partOf(c.share, duty.Origin), c.record.Number.Serial
	for _, pending := range []duty.Part{c.link(1), c.link(2), c.link(3), active} {
		c.origin.order(0, duty.Order{Record: *c.origin.record(serial, active), Active: active, Pending: pending})
		eventually(c.b, func() bool { return c.origin.settled(0) })
		active, serial = pending, serial+1
		c.origin.place(0, serial, active)
	}
	c.record = c.origin.record(serial, active)
}

// start starts the process afresh, and returns once it offers its copies.
func (c *city) start(env []string, flags ...string) {
	c.kill()
	args := []string{"--dir", c.dir, "--origin", c.origin.address, "--listen", c.address, "--log-level", "error"}
	c.process = exec.CommandContext(c.b.Context(), c.binary, append(args, flags...)...)
	c.process.Env, c.process.Stderr = append(os.Environ(), env...), os.Stderr
	filled := c.origin.report(0).Serving == c.record.Number
	require.NoError(c.b, c.process.Start())
	eventually(c.b, func() bool {
		client, err := c.dial()
		if err != nil {
			return false
		}
		defer client.Close()
		_, offer := (&visitor{Client: client, t: c.b, id: 1, record: c.record}).lookWith(film{id: c.full[0].Track}, nil)
		return !filled || offer.Placed.Has(c.full[0].Index)
	})
}

func (c *city) dial() (*apapi.Client, error) {
	return apapi.Dial(c.b.Context(), apapi.Config{Address: c.address, Trust: c.origin.authority.Bundle})
}

func (c *city) kill() {
	if c.process != nil {
		_, _ = c.process.Process.Signal(syscall.SIGKILL), c.process.Wait()
	}
}

// peakMB is the most that the process has had resident, its program included.
func (c *city) peakMB() float64 { return megabytes(c.b, c.process, "VmHWM:") }

func megabytes(b testing.TB, process *exec.Cmd, field string) float64 {
	_, rest, _ := strings.Cut(procFile(b, process, "status"), field)
	kB, err := strconv.ParseFloat(strings.Fields(rest)[0], 64)
	require.NoError(b, err)
	return kB * 1024 / 1e6
}

// cpuSeconds is the time that a process has run, in the kernel too.
func cpuSeconds(b *testing.B, process *exec.Cmd) (total float64) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", process.Process.Pid))
	require.NoError(b, err)
	for _, thread := range threads {
		text, err := os.ReadFile(thread)
		require.NoError(b, err)
		nanoseconds, err := strconv.ParseFloat(strings.Fields(string(text))[0], 64)
		require.NoError(b, err)
		total += nanoseconds / 1e9
	}
	return total
}

func procFile(b testing.TB, process *exec.Cmd, name string) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.Process.Pid, name))
	require.NoError(b, err)
	return string(text)
}
