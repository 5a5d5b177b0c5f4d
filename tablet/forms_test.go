package tablet

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

// A form is a way in which a film is encoded, and put together from parts.
type form struct {
	name string
	hevc bool
	// parts has the encoder's parameters for each. They are joined with no new encoding.
	parts []string
	// setsOnce has each part give its parameter sets only at its start.
	setsOnce bool
}

const formChunks, formChunkFrames = 8, 20

var forms = []form{
	{name: "H.264", parts: []string{"crf=14"}},
	{name: "H.264, interlaced", parts: []string{"crf=14:tff=1:aud=1"}},
	{name: "H.264, joined", parts: []string{"crf=12", "crf=18:ref=1:weightp=0"}},
	{name: "H.264, joined and interlaced", parts: []string{"crf=12:tff=1", "crf=18:tff=1"}},
	{name: "H.264, joined, with SEI in each frame", parts: []string{"crf=12:" + timingSEI, "crf=18:cabac=0:aud=1:" + timingSEI, "crf=12:" + timingSEI}},
	{name: "H.264, joined, with sets once", parts: []string{"crf=12", "crf=18"}, setsOnce: true},
	{name: "HEVC", hevc: true, parts: []string{"crf=14"}},
	{name: "HEVC, joined, with SEI in each frame", hevc: true, parts: []string{"crf=12:hash=1", "crf=16:hash=1:aud=1:signhide=0:ctu=16:temporal-layers=1"}},
	{name: "HEVC, joined, with sets once", hevc: true, parts: []string{"crf=12", "crf=16:cbqpoffs=6"}, setsOnce: true},
}

const timingSEI = "nal-hrd=vbr:vbv-maxrate=4000:vbv-bufsize=4000"

// pack makes a package of so many renditions. A chunk has two groups of pictures, and parts meet both between chunks and within one.
func (f form) pack(t *testing.T, container string, renditions int) (dir string) {
	dir, top := t.TempDir(), "#EXTM3U\n"
	kind, encoder, tag := "h264", "libx264 -x264-params keyint=10:scenecut=0:", "avc1"
	if f.hevc {
		kind, encoder, tag = "hevc", "libx265 -x265-params keyint=10:scenecut=0:open-gop=0:log-level=none:pools=none:", "hev1"
	}
	if f.setsOnce {
		encoder = strings.Replace(encoder, " ", " -flags +global_header -bsf:v dump_extra=freq=k ", 1)
	}
	for rung, size := range []string{"256x144", "192x108"}[:renditions] {
		var stream []byte
		for i, seconds := range [][]int{{16}, {5, 11}, {4, 7, 5}}[len(f.parts)-1] {
			// Raw streams have no timestamps, so frames are not reordered where parts are joined.
			parameters := f.parts[i] + map[bool]string{true: ":bframes=0"}[len(f.parts) > 1]
			part := map[bool]string{true: "part." + kind, false: "part.mp4"}[len(f.parts) > 1]
			ffmpeg(t, dir, fmt.Sprintf("-y -f lavfi -i testsrc2=s=%s:r=10:d=%d,noise=alls=16:allf=t,hue=h=%d -preset veryfast -pix_fmt yuv420p -c:v %s%s %s", size, seconds, 90*i, encoder, parameters, part))
			b, err := os.ReadFile(filepath.Join(dir, part))
			require.NoError(t, err)
			if f.setsOnce {
				b = withoutRepeatedSets(b, f.hevc)
			}
			stream = append(stream, b...)
		}
		require.NoError(t, os.WriteFile(filepath.Join(dir, "whole"), stream, 0o600))
		input := map[bool]string{true: "-r 10 -f " + kind + " -i whole -bsf:v setts=pts=DTS", false: "-i whole"}[len(f.parts) > 1]
		if container == "fmp4" {
			input += " -tag:v " + tag
		}
		ffmpeg(t, dir, fmt.Sprintf("%s -c copy -hls_time 2 -hls_playlist_type vod -hls_segment_type %s -hls_fmp4_init_filename init%d.mp4 r%[3]d-.m3u8", input, container, rung))
		top += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%s\nr%d-.m3u8\n", 900_000>>rung, size, rung)
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(top), 0o600))
	return dir
}

func withoutRepeatedSets(stream []byte, hevc bool) (out []byte) {
	startCode, seen := []byte{0, 0, 1}, map[byte]bool{}
	for _, unit := range bytes.Split(stream, startCode)[1:] {
		isSet := !hevc && slices.Contains([]byte{7, 8}, unit[0]&0x1f) || hevc && slices.Contains([]byte{32, 33, 34}, unit[0]>>1)
		if !isSet || !seen[unit[0]] {
			out = slices.Concat(out, []byte{0}, startCode, bytes.TrimRight(unit, "\x00"))
		}
		seen[unit[0]] = true
	}
	return out
}

// decoders gives the ffmpeg on PATH, and the newest if "make test" names it.
func decoders() []string {
	if folder := os.Getenv("NEWEST_FFMPEG"); folder != "" {
		return []string{"ffmpeg", filepath.Join(folder, "ffmpeg")}
	}
	return []string{"ffmpeg"}
}

// pictureSums gives the hash of each frame of a stream, which must decode with no complaint.
func pictureSums(t *testing.T, decoder string, stream []byte) []string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "stream")
	require.NoError(t, os.WriteFile(file, stream, 0o600))
	var complaints strings.Builder
	command := exec.CommandContext(t.Context(), decoder, "-v", "error", "-threads", "1", "-i", file, "-noautoscale", "-fps_mode", "passthrough", "-enc_time_base", "1:90000", "-f", "framemd5", "-")
	command.Stderr = &complaints
	out, err := command.Output()
	require.NoError(t, err, complaints.String())
	require.Empty(t, complaints.String())
	return regexp.MustCompile(`(?m)[0-9a-f]{32}$`).FindAllString(string(out), -1)
}

// ownSums gives those of a published track, played straight through.
func (w *world) ownSums(decoder string, m *title.Manifest, track int) (sums []string) {
	own, err := mix.OpenOriginal(m, track)
	require.NoError(w, err)
	var stream []byte
	segments := own.Media().Segments
	for i, s := range segments {
		if len(stream) == 0 {
			_, stream = own.Init(s)
		}
		b, err := w.town.cluster.Operator.Chunk(w.Context(), m.Tracks[track].Chunks[i])
		require.NoError(w, err)
		if stream = slices.Concat(stream, b); i+1 == len(segments) || segments[i+1].Init != s.Init {
			sums, stream = append(sums, pictureSums(w.T, decoder, stream)...), nil
		}
	}
	require.Len(w, sums, formChunks*formChunkFrames)
	return sums
}

// withheldChunks is a cellular link that never brings some chunks.
type withheldChunks struct {
	http.RoundTripper
	hashes map[string]bool
}

func (l withheldChunks) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.hashes[path.Base(r.URL.Path)] {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return l.RoundTripper.RoundTrip(r)
}

// playZigzag reads "film" as a player does, on a link that lacks some chunks in all but the smallest rung, and some in the largest.
func (w *world) playZigzag(m *title.Manifest, ladder title.Ladder) (stream []byte, rungs []int) {
	hashes := map[string]bool{}
	for index, best := range [formChunks]int{0, 0, 2, 0, 1, 0, 2, 0} {
		for _, r := range ladder[:min(best, len(ladder)-1)] {
			hashes[m.Tracks[r.Track].Chunks[index].Hash.String()] = true
		}
	}
	r := w.rider(withCellular(w), func(c *Config) {
		c.Cellular.Wrap = func(next http.RoundTripper) http.RoundTripper { return withheldChunks{next, hashes} }
		c.Observer.Handed = func(h Handover) { rungs = append(rungs, h.Rung) }
	})
	playlist := w.call(http.MethodGet, w.call(http.MethodGet, r.address()+TitlePath("film"), "").follow(w.T)[0], "")
	addresses := playlist.follow(w.T)
	if section := regexp.MustCompile(`#EXT-X-MAP:URI="(.*)"`).FindStringSubmatch(playlist.body); section != nil {
		addresses = slices.Insert(addresses, 0, playlist.beside(section[1]))
	}
	for _, address := range addresses {
		got := w.call(http.MethodGet, address, "")
		require.Equal(w, http.StatusOK, got.StatusCode, got.body)
		require.NoError(w, got.err)
		stream = append(stream, got.body...)
		time.Sleep(time.Second)
	}
	r.halt()
	return stream, rungs
}

func (f form) check(t *testing.T, container string, renditions int) {
	dir := f.pack(t, container, renditions)
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		origin := w.town.cluster.Operator
		result, err := publish.Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), publish.Item{Name: "film", Source: filepath.Join(dir, "index.m3u8")})
		require.NoError(t, err)
		m, err := origin.Manifest(t.Context(), result.Manifest)
		require.NoError(t, err)
		ladder := mix.Ladders(m)[0]
		stream, rungs := w.playZigzag(m, ladder)
		for _, decoder := range decoders() {
			var want []string
			own := map[int][]string{}
			for index, rung := range rungs {
				if own[rung] == nil {
					own[rung] = w.ownSums(decoder, m, ladder[rung].Track)
				}
				want = append(want, own[rung][index*formChunkFrames:][:formChunkFrames]...)
			}
			require.Equal(t, want, pictureSums(t, decoder, stream), "%s, in the rungs %v", decoder, rungs)
		}
		if f.setsOnce {
			require.Len(t, ladder, 1)
			require.Equal(t, title.LackMixing, result.NoLastResort)
			return
		}
		require.Len(t, rungs, formChunks)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(rungs))), renditions+1, "each rung plays: %v", rungs)
		require.Greater(t, len(slices.Compact(slices.Clone(rungs))), 4, "the rung falls and rises: %v", rungs)
	})
}

func checkForms(t *testing.T, container string, renditions int) {
	for _, f := range forms {
		if !f.setsOnce || container == "fmp4" { // MPEG-TS is given its sets again as it is packaged.
			t.Run(f.name, func(t *testing.T) { f.check(t, container, renditions) })
		}
	}
}

func TestOneRenditionInMPEGTSPlaysFrameForFrame(t *testing.T) { checkForms(t, "mpegts", 1) }
func TestALadderInMPEGTSPlaysFrameForFrame(t *testing.T)      { checkForms(t, "mpegts", 2) }
func TestOneRenditionInFMP4PlaysFrameForFrame(t *testing.T)   { checkForms(t, "fmp4", 1) }
func TestALadderInFMP4PlaysFrameForFrame(t *testing.T)        { checkForms(t, "fmp4", 2) }

// hideAsLastResort leaves a package of two renditions with one, and no findings.
func hideAsLastResort(film *publish.Package) {
	film.EndWithLastResort()
	top := &film.Manifest.File(film.Manifest.Entry).Parts[0]
	top.Inline, film.Manifest.Findings = top.Inline[:bytes.LastIndex(top.Inline, []byte("#EXT-X-STREAM-INF"))], nil
}

func TestALadderThatReleaseSixMixedWronglyIsParted(t *testing.T) {
	dir := form{parts: []string{"crf=12", "crf=18"}, setsOnce: true}.pack(t, "fmp4", 2)
	for name, asItWas := range map[string]func(*publish.Package){"two renditions": func(*publish.Package) {}, "a last resort": hideAsLastResort} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newTown(t)
				film, err := publish.ReadHLS(t.Context(), "film", dir, nil)
				require.NoError(t, err)
				publish.DeclareLadder(film.Manifest)
				asItWas(film)
				film.Manifest.SetsFollowed = false
				w.publish(film)
				time.Sleep(10 * time.Second)
				stream, _ := w.playZigzag(film.Manifest, film.Manifest.Ladders()[0][:1])
				require.Equal(t, w.ownSums("ffmpeg", film.Manifest, 0), pictureSums(t, "ffmpeg", stream))
			})
		})
	}
}
